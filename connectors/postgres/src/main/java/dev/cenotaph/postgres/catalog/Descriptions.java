package dev.cenotaph.postgres.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import dev.cenotaph.core.Io;
import dev.cenotaph.postgres.model.PostgresConfig;
import dev.cenotaph.protocol.Json;
import java.util.Comparator;
import java.util.List;

/** The record of the files that have been attached, each as a hash of its rules. */
public final class Descriptions {
  private static final String NOTE_ATTACHED =
      """
      INSERT INTO cenotaph.description
      SELECT '%s', greatest(max(attached_at_ms) + 1, cenotaph.now_ms()) FROM cenotaph.description
      ON CONFLICT (digest) DO UPDATE SET attached_at_ms = excluded.attached_at_ms;
      """;

  private Descriptions() {}

  /** The statement by which attach records its file. */
  public static String noteAttached(PostgresConfig config) {
    return NOTE_ATTACHED.formatted(digest(config));
  }

  public static String digest(PostgresConfig config) {
    List<PostgresConfig.Listed> tables =
        config.tables().stream().sorted(Comparator.comparing(PostgresConfig.Listed::name)).toList();
    String json = Io.call(() -> Json.MAPPER.writeValueAsString(tables));
    return Hashing.sha256().hashString(json, UTF_8).toString();
  }
}
