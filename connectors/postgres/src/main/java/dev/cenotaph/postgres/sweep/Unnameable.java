package dev.cenotaph.postgres.sweep;

import dev.cenotaph.postgres.catalog.ReservedIds;
import dev.cenotaph.postgres.catalog.Schema;
import dev.cenotaph.postgres.catalog.Sql;
import dev.cenotaph.postgres.model.Link;
import dev.cenotaph.postgres.model.PersonalTable;
import dev.cenotaph.postgres.model.Quote;
import java.sql.SQLException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The tables with rows that no plain request would erase: their subject is no valid id, or their
 * join leads to no row, as with the address that a customer has moved from.
 */
public final class Unnameable {
  public static final String INVALID_ID =
      "has rows whose subject is no valid id (1 to 128 printable ASCII characters, with no space),"
          + " so a request must name it as \"invalid:\" and its URL encoding, within that length; correct those ids";

  public static final String OWNERLESS =
      "has rows that join no owner's row, so no request can erase them; delete them or give them"
          + " an owner, or if they are no subject's, name the table in \"accept\" and attach again";

  private Map<String, String> lastPass = Map.of();
  private Map<String, String> thisPass = new TreeMap<>();

  /** Each such table and its problem. It may read all of every table. */
  public static Map<String, String> search(Sql sql, Schema schema) throws SQLException {
    Map<String, String> found = new LinkedHashMap<>();
    for (PersonalTable table : schema.tables) {
      String invalid =
          Quote.any(
              table.directLinks().stream().filter(link -> link.type().isText()).toList(),
              link -> link.subject("t") + " !~ '^[!-~]{1,128}$'");
      if (ReservedIds.anyIn(sql, table)) {
        found.put(table.name, ReservedIds.PROBLEM);
      } else if (sql.holds(
          "SELECT EXISTS (SELECT FROM %s t WHERE %s)".formatted(table.name, invalid))) {
        found.put(table.name, INVALID_ID);
      } else if (hasOwnerless(sql, schema, table, table.name)) {
        found.put(table.name, OWNERLESS);
      }
    }
    return found;
  }

  /** Whether these rows of the table include one whose key joins nothing. */
  public static boolean hasOwnerless(
      Sql sql, Schema schema, PersonalTable table, String rows, Object... values)
      throws SQLException {
    List<Link.Via> loose =
        table.viaLinks().stream().filter(link -> !schema.enforced(link)).toList();
    if (loose.isEmpty() || sql.holds("SELECT ? IN (TABLE cenotaph.accepted)", table.name)) {
      return false;
    }
    Claims claims = new Claims();
    return sql.holds(
        "SELECT count(*) > 0 FROM %s t WHERE %s AND %s"
                .formatted(
                    rows,
                    Quote.any(loose, link -> link.present("t")),
                    Quote.join(table.links, " AND ", link -> claims.leadsNowhere(link, "t")))
            + (table.anonymizes()
                ? " AND NOT EXISTS (SELECT FROM cenotaph.key k WHERE k.hash = %s)"
                    .formatted(KeyedHash.of(table.anonymizedKey("t")))
                : ""),
        values);
  }

  public synchronized void foundIn(String table, String problem) {
    thisPass.putIfAbsent(table, problem);
  }

  public synchronized void passEnded() {
    lastPass = thisPass;
    thisPass = new TreeMap<>();
  }

  /** Each table and its problem, as far as the patrol has seen. */
  public synchronized Map<String, String> tables() {
    Map<String, String> all = new TreeMap<>(thisPass);
    all.putAll(lastPass);
    return all;
  }
}
