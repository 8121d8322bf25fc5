package dev.cenotaph.postgres.catalog;

import java.io.IOException;
import java.sql.SQLException;
import java.util.LinkedHashMap;
import java.util.Map;

/** A live subject's rows that may be from before an erasure. See undated.sql. */
public final class UndatedRows {
  private static final String WAY_OUT =
      "As the agent's role, call cenotaph.rows_are_new or cenotaph.rows_are_old for each row of the"
          + " view cenotaph.undated. If a subject has both kinds, delete the old ones first";

  private static final String OF_SUBJECTS =
      """
      SELECT relation::text FROM cenotaph.undated, (SELECT ?::text[]) asked (subjects)
      WHERE subject = ANY (subjects) ORDER BY 1 LIMIT 1""";

  private static final String BY_TABLE =
      "SELECT relation::text, count(*) FROM cenotaph.undated GROUP BY 1 ORDER BY 1";

  private UndatedRows() {}

  /** Throws if any of these subjects has such rows. */
  public static void requireNone(Sql sql, String... subjects) throws SQLException, IOException {
    for (String table : sql.texts(OF_SUBJECTS, (Object) StoredIds.of(sql).stored(subjects))) {
      throw new IOException(
          "%s has rows that may be this subject's from before its erasure, or may be new. %s"
              .formatted(table, WAY_OUT));
    }
  }

  /** Each table that has such rows, and its problem. */
  public static Map<String, String> tables(Sql sql) throws SQLException {
    Map<String, String> problems = new LinkedHashMap<>();
    sql.list(BY_TABLE, row -> Map.entry(row.getString(1), row.getLong(2)))
        .forEach(
            table ->
                problems.put(
                    table.getKey(),
                    "has rows that may be from before an erasure, of subjects (%s) who were reopened. %s"
                        .formatted(table.getValue(), WAY_OUT)));
    return problems;
  }
}
