package dev.cenotaph.postgres.attach;

import static com.google.common.base.Preconditions.checkArgument;

import dev.cenotaph.postgres.catalog.Format;
import dev.cenotaph.postgres.catalog.Sql;
import dev.cenotaph.postgres.online.Pages;
import java.sql.SQLException;
import java.util.List;

/**
 * A database that was made from a dump of an attached one's schema, as a new subscriber often is.
 */
final class SchemaOnlyCopy {
  private static final String STAMPED =
      """
      SELECT DISTINCT attrelid::regclass::text FROM pg_attribute JOIN pg_policy ON polrelid = attrelid AND polname = 'cenotaph_fence'
      WHERE attname ~ '^cenotaph_owner' AND attinhcount = 0""";

  private SchemaOnlyCopy() {}

  /**
   * Records its fenced tables as an unfinished first attach would have, so that they can be
   * detached.
   */
  static void adopt(Sql sql) throws SQLException {
    if (!Format.isSchemaOnly(sql)) {
      return;
    }
    List<String> tables = sql.texts(STAMPED);
    // A restore creates policies last, so one that is under way has none.
    checkArgument(!tables.isEmpty(), "The database is half restored. Finish that first");
    for (String table : tables) {
      checkArgument(
          Pages.anyRow(sql, table + " t").isEmpty(),
          "%s has rows, and the fence's own tables are empty. Restore the data of the schemas cenotaph and cenotaph_private, or empty that table",
          table);
      sql.run("INSERT INTO cenotaph.preparing VALUES (?::regclass, '0', '{}')", table);
    }
    sql.run("INSERT INTO cenotaph.state (format, attaching) VALUES (?, true)", Format.CURRENT);
  }
}
