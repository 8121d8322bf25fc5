package dev.cenotaph.postgres.sweep;

import dev.cenotaph.postgres.catalog.Schema;
import dev.cenotaph.postgres.catalog.Sql;
import dev.cenotaph.postgres.fence.Retention;
import dev.cenotaph.postgres.model.Column;
import dev.cenotaph.postgres.model.ForeignKey;
import dev.cenotaph.postgres.model.Link;
import dev.cenotaph.postgres.model.PersonalTable;
import dev.cenotaph.postgres.model.Quote;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** Finds the rows that an erasure may not change, and that refer to rows which it must delete. */
final class Blockers {
  /** So many rows stand in the way by one foreign key. */
  record Blocker(ForeignKey key, long rows) {
    String why() {
      return "%d %s of %s that this erasure may not change %s to its rows in %s, by the constraint %s"
          .formatted(
              rows,
              rows == 1 ? "row" : "rows",
              key.childName(),
              rows == 1 ? "refers" : "refer",
              key.parent().name,
              key.name());
    }
  }

  private Blockers() {}

  /** {@code claims} says who counts as erased. */
  static List<Blocker> find(
      Sql sql, Schema schema, Targets targets, OwnedRows owned, Claims claims, Retention retention)
      throws SQLException {
    List<Blocker> found = new ArrayList<>();
    for (ForeignKey key : schema.foreignKeys) {
      PersonalTable parent = key.parent();
      if (parent.anonymizes()) {
        continue;
      }
      String referrers =
          "(SELECT count(*) FROM %s r WHERE %s AND NOT %s) AS referrers"
              .formatted(key.from(), key.refers("r", "t"), letsGo(key, claims));
      String deleted =
          "NOT %s AND NOT %s"
              .formatted(claims.anyLive(parent.links, "t"), retention.kept(parent, "t"));
      found.addAll(
          targets.query(
              sql,
              "SELECT sum(referrers) FROM w, LATERAL (%s OFFSET 0) t HAVING sum(referrers) > 0"
                  .formatted(owned.select(parent, parent.name, link -> referrers, deleted)),
              row -> new Blocker(key, row.getLong(1))));
    }
    return found;
  }

  /** That the erasure deletes the referring row {@code r}, or sets its reference to null. */
  private static String letsGo(ForeignKey key, Claims claims) {
    PersonalTable child = key.child();
    if (child == null) {
      return "false";
    }
    List<Link> cutting =
        child.links.stream()
            .filter(
                link ->
                    !Collections.disjoint(
                        key.childColumns(),
                        child.nulledWith(link).stream().map(Column::name).toList()))
            .toList();
    String deleted =
        child.anonymizes()
            ? "false"
            : "NOT %s AND %s"
                .formatted(claims.anyLive(child.links, "r"), claims.anyPending(child, "r"));
    return "(%s OR %s)".formatted(deleted, Quote.any(cutting, link -> claims.pending(link, "r")));
  }
}
