package dev.cenotaph.postgres.sweep;

import dev.cenotaph.postgres.catalog.Schema;
import dev.cenotaph.postgres.catalog.Sql;
import dev.cenotaph.postgres.fence.Retention;
import dev.cenotaph.postgres.model.ForeignKey;
import dev.cenotaph.postgres.model.Link;
import dev.cenotaph.postgres.model.Owners;
import dev.cenotaph.postgres.model.PersonalTable;
import dev.cenotaph.postgres.model.Quote;
import dev.cenotaph.postgres.model.Reuse;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;

/**
 * What holds a row back. A join can stop a sweep, but never widens it: a row is left if another
 * refers to it, or if its stamp and its parent's or child's disagree.
 */
final class Blockers {
  private static final String COUNT =
      "SELECT sum(blocking) FROM w, LATERAL (%s OFFSET 0) t HAVING sum(blocking) > 0";
  private static final String HAS_PARTS =
      "SELECT relhassubclass FROM pg_class WHERE oid = ?::bigint";
  private static final String RESTAMP =
      "%s other owners than %s parents in %s, as after a move while a partition was detached."
          + " If the parents are right, run SELECT cenotaph.restamp(%s) as the agent's role";

  /** So many rows of a table stand in the way. */
  record Blocker(String table, long rows, String why) {}

  private Blockers() {}

  /** That the row {@code t} disagrees with one of its parents. */
  static String disputed(PersonalTable table) {
    return Quote.any(table.parentLinks(), link -> Owners.disagrees(link, "t"));
  }

  /** Whether no other table's row can hold back one of these. */
  static boolean none(Schema schema, PersonalTable table) {
    return schema.keysTo(table).isEmpty() && unguardedChildren(schema, table).isEmpty();
  }

  /** That no other row holds the row {@code t} back from being deleted. */
  static String absent(Schema schema, PersonalTable table) {
    return Quote.all(
            schema.keysTo(table),
            key ->
                "NOT EXISTS (SELECT FROM %s r WHERE %s OFFSET 0)"
                    .formatted(key.from(), key.refers("r", "t")))
        + " AND "
        + noStrayChild(schema, table);
  }

  /** That no child of the row {@code t} has missed a move to this owner, and would be left. */
  static String noStrayChild(Schema schema, PersonalTable table) {
    return Quote.all(
        unguardedChildren(schema, table),
        link -> "NOT EXISTS (SELECT " + strays(link) + " OFFSET 0)");
  }

  /** The links to the table whose keys are never reused, and that no foreign key guards. */
  private static List<Link.Join> unguardedChildren(Schema schema, PersonalTable table) {
    return schema.linksTo(table).stream()
        .filter(link -> link instanceof Link.Parent parent && parent.reuse() == Reuse.NEVER)
        .filter(link -> link.owns() && !schema.enforced(link))
        .toList();
  }

  private static String strays(Link.Join link) {
    return "FROM %s r WHERE %s AND %s"
        .formatted(
            link.table().name,
            link.foundBy("r", "t"),
            Owners.strays(link, "r", Owners.of(link.target(), "t")));
  }

  /** {@code going} is the SQL for an array of the subject's owners that count as erased. */
  static List<Blocker> find(
      Sql sql,
      Schema schema,
      List<PersonalTable> tables,
      Targets targets,
      Retention retention,
      String going)
      throws SQLException {
    List<Blocker> found = new ArrayList<>();
    for (PersonalTable table : tables) {
      OwnedRows.followIndexes(sql, table);
      String due =
          "%s && %s AND NOT %s".formatted(Owners.of(table, "t"), going, retention.kept(table, "t"));
      String deleted = due + " AND NOT " + Fates.stays(table, "t", going);
      for (Link.Parent link : table.parentLinks()) {
        for (long rows :
            count(sql, targets, table, "(" + Owners.disagrees(link, "t") + ")::integer", due)) {
          found.add(disagreement(link, rows));
        }
      }
      if (table.anonymizes()) {
        continue;
      }
      for (Link.Join link : unguardedChildren(schema, table)) {
        for (long rows :
            count(sql, targets, table, "(SELECT count(*) " + strays(link) + ")", deleted)) {
          found.add(disagreement(link, rows));
        }
      }
      for (ForeignKey key : schema.keysTo(table)) {
        String referrers =
            "(SELECT count(*) FROM %s r WHERE %s AND NOT %s)"
                .formatted(key.from(), key.refers("r", "t"), letsGo(key, going));
        for (long rows : count(sql, targets, table, referrers, deleted)) {
          found.add(new Blocker(key.childName(), rows, referred(key, rows)));
        }
      }
    }
    return found;
  }

  /**
   * Throws if the subject's export would have another's rows, or lack its own, for a missed move.
   */
  static void requireAgreement(Sql sql, Schema schema, Targets subject)
      throws SQLException, IOException {
    for (PersonalTable table : schema.tables) {
      for (Link.Parent link : table.parentLinks()) {
        if (link.owns() && link.reuse() == Reuse.NEVER && sql.holds(HAS_PARTS, table.oid)) {
          sql.followIndexes(true);
          List<Long> rows = new ArrayList<>();
          rows.addAll(
              count(sql, subject, table, "(" + Owners.disagrees(link, "t") + ")::integer", "true"));
          rows.addAll(
              count(sql, subject, link.target(), "(SELECT count(*) " + strays(link) + ")", "true"));
          if (!rows.isEmpty()) {
            throw new IOException(disagreement(link, rows.get(0)).why());
          }
        }
      }
    }
  }

  private static List<Long> count(
      Sql sql, Targets targets, PersonalTable table, String blocking, String condition)
      throws SQLException {
    String rows =
        OwnedRows.select(table.owningLinks(), table.name, blocking + " AS blocking", condition);
    return targets.query(sql, COUNT.formatted(rows), row -> row.getLong(1));
  }

  private static Blocker disagreement(Link.Join link, long rows) {
    String table = link.table().name;
    return new Blocker(
        table,
        rows,
        RESTAMP.formatted(
            rows + (rows == 1 ? " row of " + table + " has" : " rows of " + table + " have"),
            rows == 1 ? "its" : "their",
            link.target().name,
            Quote.text(table)));
  }

  private static String referred(ForeignKey key, long rows) {
    String why =
        "%s %s of %s that this erasure may not change %s to its rows in %s, by the constraint %s"
            .formatted(
                rows,
                rows == 1 ? "row" : "rows",
                key.childName(),
                rows == 1 ? "refers" : "refer",
                key.parent().name,
                key.name());
    PersonalTable child = key.child();
    return child != null && child.parentLinks().stream().anyMatch(key::backs)
        ? why
            + ". If they have missed a move, run SELECT cenotaph.restamp("
            + Quote.text(child.name)
            + ")"
        : why;
  }

  /** That this erasure or another deletes the referring row {@code r}, or sets its key to null. */
  private static String letsGo(ForeignKey key, String going) {
    PersonalTable child = key.child();
    if (child == null) {
      return "false";
    }
    String erased =
        "(%s || cenotaph_private.erased(%s))".formatted(going, Owners.of(child.links, "r"));
    return "(NOT %s OR %s)"
        .formatted(
            Fates.stays(child, "r", erased),
            Quote.any(
                child.nulled().stream().filter(c -> key.childColumns().contains(c.name())).toList(),
                column -> Fates.clears(child, column, "r", erased)));
  }
}
