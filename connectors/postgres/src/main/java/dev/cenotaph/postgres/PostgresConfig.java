package dev.cenotaph.postgres;

import static com.google.common.base.Preconditions.checkArgument;

import dev.cenotaph.protocol.Json;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.postgresql.Driver;

/**
 * A team's description of its database.
 *
 * @param url a JDBC URL for a superuser, straight to the primary and not through a pooler
 * @param accept tables and roles whose warnings the team has read and accepts
 * @param purgeByRewriting lets a purge rewrite the tables, which locks each one meanwhile
 */
public record PostgresConfig(
    String url, List<Listed> tables, @Nullable List<String> accept, boolean purgeByRewriting) {
  /** A table, named as in SQL, and the exact name of the column that holds its subject. */
  public record Listed(String name, String subject) {
    public Listed {
      checkArgument(name != null && subject != null, "a table needs a name and a subject");
    }
  }

  public PostgresConfig {
    // The driver would quote a bad URL, password and all: in its error, or in a log for the
    // slashes.
    checkArgument(
        url != null
            && url.matches("jdbc:postgresql:(//[^/?]*/)?[^/?]*(\\?.*)?")
            && Driver.parseURL(url, null) != null,
        "url must be like jdbc:postgresql://HOST:5432/DATABASE?user=NAME");
    checkArgument(
        tables != null && !tables.isEmpty() && tables.stream().allMatch(Objects::nonNull),
        "tables must list at least one table");
  }

  public static PostgresConfig read(Path file) {
    return Json.read(file, PostgresConfig.class);
  }

  boolean accepts(String object) {
    return accept != null && accept.contains(object);
  }
}
