package dev.cenotaph.launcher;

import static com.google.common.base.Preconditions.checkArgument;

import dev.cenotaph.protocol.Formats;
import dev.cenotaph.protocol.Json;
import dev.cenotaph.protocol.config.Webhook;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * {@code webhooks.json} in a cluster's folder, which an administrator edits, and from which the
 * authority nodes' configuration gets its endpoints.
 */
public record WebhooksFile(int format, List<Webhook> webhooks) {
  private static final int FORMAT = 1;

  public WebhooksFile {
    Formats.check(format, FORMAT);
    checkArgument(webhooks != null, "\"webhooks\" is required");
  }

  public static List<Webhook> read(Path dir) {
    return Files.exists(in(dir)) ? Json.read(in(dir), WebhooksFile.class).webhooks() : List.of();
  }

  /** Saves the endpoints, and puts them in the configuration of the folder's authority nodes. */
  public static void write(Path dir, List<Webhook> webhooks) throws IOException {
    List<Path> configs = ClusterEdits.configsIn(dir);
    Secrets.write(in(dir), new WebhooksFile(FORMAT, webhooks));
    ClusterEdits.editAuthority(configs, config -> config.withWebhooks(webhooks));
  }

  private static Path in(Path dir) {
    return dir.resolve("webhooks.json");
  }
}
