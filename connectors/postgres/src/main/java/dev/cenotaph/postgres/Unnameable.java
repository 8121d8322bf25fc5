package dev.cenotaph.postgres;

import com.google.common.collect.Sets;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** The tables with rows whose subject is no valid id, so that no request could ever erase them. */
final class Unnameable {
  static final String PROBLEM =
      "has rows whose subject is no valid id (1 to 128 printable ASCII characters, with no space),"
          + " so no request can erase them; correct those ids";

  private Set<String> lastPass = Set.of();
  private Set<String> thisPass = new TreeSet<>();

  /** Reads all of every table whose subject is a text. */
  static List<String> search(Sql sql, Schema schema) throws SQLException {
    List<String> found = new ArrayList<>();
    for (PersonalTable table : schema.tables) {
      String invalid =
          Quote.any(
              table.directLinks().stream().filter(link -> link.type().isText()).toList(),
              link -> link.subject("t") + " !~ '^[!-~]{1,128}$'");
      if (sql.holds("SELECT EXISTS (SELECT FROM %s t WHERE %s)".formatted(table.name, invalid))) {
        found.add(table.name);
      }
    }
    return found;
  }

  synchronized void foundIn(String table) {
    thisPass.add(table);
  }

  synchronized void passEnded() {
    lastPass = thisPass;
    thisPass = new TreeSet<>();
  }

  /** As far as the patrol has seen. */
  synchronized List<String> tables() {
    return List.copyOf(Sets.union(lastPass, thisPass));
  }
}
