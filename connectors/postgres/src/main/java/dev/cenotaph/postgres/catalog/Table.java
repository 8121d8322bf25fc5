package dev.cenotaph.postgres.catalog;

import dev.cenotaph.postgres.model.PersonalTable;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;

/**
 * A fenced table or partition that holds rows itself. Its name is quoted by the server.
 *
 * @param root the attached table that it is, or belongs to
 */
public record Table(long oid, String name, PersonalTable root) {
  private static final String ALL =
      """
      SELECT DISTINCT c.oid::bigint, c.oid::regclass::text, m.id
      FROM cenotaph.member m JOIN pg_class c ON c.oid = m.relation WHERE c.relkind <> 'p' ORDER BY 1""";

  /** Read anew for each use, because partitions come and go. */
  public static List<Table> all(Sql sql, Schema schema) throws SQLException {
    List<Table> tables = new ArrayList<>();
    sql.list(
        ALL,
        row -> {
          for (PersonalTable root : schema.tables) {
            if (root.id == row.getInt(3)) {
              tables.add(new Table(row.getLong(1), row.getString(2), root));
            }
          }
          return true;
        });
    return tables;
  }
}
