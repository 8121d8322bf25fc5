package dev.cenotaph.postgres;

import com.google.common.collect.SetMultimap;
import com.google.common.collect.TreeMultimap;
import java.sql.SQLException;

/** Finds live subjects whose ids a column takes for a target's, such as 42 for 0042. */
final class Spellings {
  private static final String FIND =
      """
      SELECT w.n, found.* FROM w, LATERAL (
        SELECT DISTINCT %s FROM %s t WHERE %s AND %s AND %1$s <> w.subject AND %s LIMIT 16) found""";

  private Spellings() {}

  /** By each target's place in the list. */
  static SetMultimap<Integer, String> find(Sql sql, Schema schema, Targets targets)
      throws SQLException {
    SetMultimap<Integer, String> found = TreeMultimap.create();
    for (PersonalTable table : schema.tables) {
      for (Link.Direct link : table.directLinks()) {
        ValueType type = link.type();
        if (type.isText() && !type.caseBlind()) {
          continue;
        }
        // An integer or a UUID prints in one way only, so most ids need no look at the table.
        boolean printsOneWay = !type.isText() && !type.name().equals("numeric");
        targets.query(
            sql,
            FIND.formatted(
                link.subject("t"),
                table.name,
                printsOneWay ? Targets.id(type) + "::text <> w.subject" : "true",
                OwnedRows.sameValue(link, "t"),
                new Claims().current(link, "t")),
            row -> found.put(row.getInt(1), row.getString(2)));
      }
    }
    return found;
  }
}
