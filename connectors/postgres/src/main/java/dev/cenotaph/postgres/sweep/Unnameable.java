package dev.cenotaph.postgres.sweep;

import dev.cenotaph.postgres.catalog.Schema;
import dev.cenotaph.postgres.catalog.Sql;
import dev.cenotaph.postgres.model.PersonalTable;
import dev.cenotaph.postgres.model.Quote;
import java.sql.SQLException;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/** The tables with rows that no plain request would erase, because their subject is no valid id. */
public final class Unnameable {
  public static final String INVALID_ID =
      "has rows whose subject is no valid id (1 to 128 printable ASCII characters, with no space),"
          + " so a request must name it as \"invalid:\" and its URL encoding; correct those ids";

  private Set<String> lastPass = Set.of();
  private Set<String> thisPass = new TreeSet<>();

  /** Each such table and its problem. It may read all of every table. */
  public static Map<String, String> search(Sql sql, Schema schema) throws SQLException {
    Map<String, String> found = new LinkedHashMap<>();
    for (PersonalTable table : schema.tables) {
      String invalid =
          Quote.any(
              table.subjectLinks().stream().filter(link -> link.type().isText()).toList(),
              link -> link.subject("t") + " !~ '^[!-~]{1,128}$'");
      if (sql.holds("SELECT EXISTS (SELECT FROM %s t WHERE %s)".formatted(table.name, invalid))) {
        found.put(table.name, INVALID_ID);
      }
    }
    return found;
  }

  public synchronized void foundIn(String table) {
    thisPass.add(table);
  }

  public synchronized void passEnded() {
    lastPass = thisPass;
    thisPass = new TreeSet<>();
  }

  /** As far as the patrol has seen. */
  public synchronized Set<String> tables() {
    Set<String> all = new TreeSet<>(thisPass);
    all.addAll(lastPass);
    return all;
  }
}
