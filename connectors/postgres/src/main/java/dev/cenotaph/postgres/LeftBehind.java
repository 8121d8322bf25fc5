package dev.cenotaph.postgres;

import dev.cenotaph.protocol.v1.StoreFault;
import java.sql.SQLException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Rows that an erasure may have left in a joined table, because the join was not attached when it
 * swept, or the table has been restored since. It recorded no keys for them, so counting again
 * finds none, and would certify the table as clean. They have no owner, and cannot be told from
 * rows that never had one. So any such row is a fault until the team has deleted it or vouched for
 * the table.
 */
final class LeftBehind {
  private static final String PROBLEM =
      "has rows with no owner, which erasures may have left before it was restored or joined; delete"
          + " them, or if they are no erased subject's, name the table in \"accept\", and attach again";

  private static final String TABLES =
      "SELECT relation::text FROM cenotaph.left_behind JOIN cenotaph.attached ON id = attached";

  /** Format 1 let such keys cut their rows loose. */
  private static final String NULLED_ON_DELETE =
      """
      SELECT EXISTS (SELECT FROM pg_constraint
        WHERE conrelid = ?::bigint AND confrelid = ?::bigint AND confdeltype IN ('n', 'd'))""";

  private final Sql sql;
  private final int format;
  private final boolean anyErased;

  /** For an attach of a database in this format, which is 0 if it is not attached. */
  LeftBehind(Sql sql, int format) throws SQLException {
    this.sql = sql;
    this.format = format;
    anyErased =
        format > 0 && sql.holds("SELECT EXISTS (SELECT FROM cenotaph.fence WHERE generation > 1)");
  }

  static List<StoreFault> faults(Sql sql) throws SQLException {
    return sql.list(
        TABLES, row -> Faults.of(StoreFault.Kind.COPY, row.getString(1), PROBLEM, true));
  }

  /** It may read all of the table, so it is asked before attach takes its locks. */
  boolean mayBeIn(Schema schema, PersonalTable table, Schema.@Nullable Entry was)
      throws SQLException {
    if (!anyErased || table.viaLinks().isEmpty()) {
      return false;
    }
    boolean foundBefore =
        format > 1 && sql.holds("SELECT ? IN (TABLE cenotaph.left_behind)", table.id);
    for (Link.Via link : table.viaLinks()) {
      if (foundBefore
          || was == null
          || was.oid() != table.oid
          || !was.has(link)
          || lostItsKeys(link, was)) {
        boolean nulled =
            (format == 1 || foundBefore)
                && sql.holds(NULLED_ON_DELETE, table.oid, link.target().oid);
        if ((nulled || !schema.enforced(link)) && hasOwnerless(link, nulled, was)) {
          return true;
        }
      }
    }
    return false;
  }

  /** After such a change of type, the recorded keys may match no value. */
  static boolean lostItsKeys(Link.Via link, Schema.Entry was) {
    return link.columns().stream()
        .anyMatch(
            column -> {
              ValueType before = was.rule().types().get(column.name());
              return before != null && !ValueType.of(column).includes(before);
            });
  }

  private boolean hasOwnerless(Link.Via link, boolean evenIfNull, Schema.@Nullable Entry was)
      throws SQLException {
    PersonalTable table = link.table();
    boolean anonymized = was != null && was.rule().listed().anonymize() != null;
    return sql.holdsPlain(
        "SELECT EXISTS (SELECT FROM %s t WHERE %s AND %s AND %s)"
            .formatted(
                table.name,
                evenIfNull ? "true" : link.present("t"),
                Quote.all(table.links, this::leadsNowhere),
                anonymized && table.anonymizes()
                    ? unrecorded("key", "k.hash = " + KeyedHash.of(table.anonymizedKey("t")))
                    : "true"));
  }

  /** As {@link Claims#leadsNowhere}, but from the tables themselves, since no rule exists yet. */
  private String leadsNowhere(Link link) {
    if (!(link instanceof Link.Via via)) {
      return "NOT " + link.present("t");
    }
    return "NOT EXISTS (SELECT FROM %s j WHERE %s) AND %s AND %s"
        .formatted(
            via.target().name,
            Claims.on(via, "t", "j"),
            unrecorded("key", "NOT k.released AND " + via.files("k", "t")),
            format < 3 ? "true" : unrecorded("former", via.files("k", "t")));
  }

  private String unrecorded(String table, String condition) {
    return format < 2
        ? "true"
        : "NOT EXISTS (SELECT FROM cenotaph.%s k WHERE %s)".formatted(table, condition);
  }
}
