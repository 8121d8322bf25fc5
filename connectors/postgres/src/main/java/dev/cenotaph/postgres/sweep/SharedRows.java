package dev.cenotaph.postgres.sweep;

import dev.cenotaph.participant.Target;
import dev.cenotaph.postgres.catalog.Schema;
import dev.cenotaph.postgres.catalog.Sql;
import dev.cenotaph.postgres.fence.Retention;
import dev.cenotaph.postgres.model.Link;
import dev.cenotaph.postgres.model.PersonalTable;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;

/** Finds the erased subjects who are still part of rows that a live owner can see. */
final class SharedRows {
  private static final String ANY = "SELECT w.n FROM w, LATERAL (%s LIMIT 1) found";

  private SharedRows() {}

  static boolean canExist(Schema schema) {
    return schema.tables.stream().anyMatch(table -> canExist(schema, table));
  }

  /** The same by the rules alone, whatever the foreign keys are. It is true at least as often. */
  static boolean rulesAllow(Schema schema) {
    return schema.tables.stream().anyMatch(SharedRows::rulesAllow);
  }

  static boolean rulesAllow(PersonalTable table) {
    return table.listedLinks().size() > 1 || !Shares.links(table).isEmpty();
  }

  static boolean canExist(Schema schema, PersonalTable table) {
    return table.listedLinks().size() > 1
        || Shares.links(table).stream().anyMatch(schema::mayShare);
  }

  /** Until their keys are {@code recorded}, any key that they share with a live subject counts. */
  static List<Target> owners(Sql sql, Schema schema, Targets targets, boolean recorded)
      throws SQLException {
    Claims claims = Claims.sparingUndated();
    OwnedRows left = new OwnedRows(claims, OwnedRows.Scope.LEFT);
    Retention retention = new Retention(schema, claims, false);
    List<String> queries = new ArrayList<>();
    for (PersonalTable table : schema.tables) {
      String due = " AND NOT " + retention.kept(table, "t");
      for (Link link : table.links.size() > 1 ? table.links : List.<Link>of()) {
        queries.add(
            "SELECT %s AND %s%s"
                .formatted(
                    left.from(link, table.name),
                    claims.anyLive(table.linksOtherThan(link), "t"),
                    due));
      }
      for (Link.Via link : Shares.links(table)) {
        queries.add("SELECT " + Shares.from(claims, link) + due);
        if (!recorded) {
          queries.add(
              "SELECT FROM (%s) k WHERE %s"
                  .formatted(left.joinedKeys(link), claims.joinsLive(link, "k")));
        }
      }
    }
    sql.followIndexes();
    return queries.isEmpty()
        ? List.of()
        : targets.query(
            sql,
            ANY.formatted(String.join(" UNION ALL ", queries)),
            row -> targets.list().get(row.getInt(1)));
  }
}
