package dev.cenotaph.postgres.agent;

import dev.cenotaph.postgres.catalog.Sql;
import dev.cenotaph.postgres.fence.SharedScripts;
import dev.cenotaph.postgres.model.Quote;
import java.sql.SQLException;
import java.util.Map;

/**
 * A standby that is promoted with no checkpoint since it replayed the creation of an unlogged
 * sequence can be left with a file of zeros, as version 15.18 is. No statement can reset that, so
 * the fence's own are replaced. A promotion would have emptied them anyway.
 */
final class UnloggedSequences {
  private static final String ALL =
      """
      SELECT relname, seqmin FROM pg_class c JOIN pg_sequence ON seqrelid = c.oid
      WHERE relnamespace = 'cenotaph'::regnamespace AND relpersistence = 'u'""";
  private static final String REPLACE =
      "ALTER SEQUENCE cenotaph.%1$s RENAME TO %2$s; CREATE UNLOGGED SEQUENCE cenotaph.%1$s MINVALUE %3$s;";
  private static final String INTERNAL_ERROR = "XX000";

  private UnloggedSequences() {}

  /** Returns whether any was unreadable. */
  static boolean mend(Sql sql) throws SQLException {
    StringBuilder replace = new StringBuilder();
    StringBuilder drop = new StringBuilder();
    for (var sequence : sql.list(ALL, row -> Map.entry(row.getString(1), row.getLong(2)))) {
      String name = Quote.name(sequence.getKey());
      String aside = Quote.name("unreadable_" + sequence.getKey());
      if (!isReadable(sql, name)) {
        replace.append(REPLACE.formatted(name, aside, sequence.getValue()));
        drop.append("DROP SEQUENCE cenotaph." + aside + ";");
      }
    }
    if (!drop.isEmpty()) {
      // Functions that are written in SQL go on using the old ones until they are defined again.
      sql.script(
          "SET LOCAL cenotaph.changing = on;"
              + replace
              + SharedScripts.functions()
              + drop
              + SharedScripts.privileges());
    }
    return !drop.isEmpty();
  }

  private static boolean isReadable(Sql sql, String name) throws SQLException {
    try {
      return sql.aside(
          () ->
              !sql.texts("SELECT pg_sequence_last_value(?::regclass)", "cenotaph." + name)
                  .isEmpty());
    } catch (SQLException e) {
      if (INTERNAL_ERROR.equals(e.getSQLState())) {
        return false;
      }
      throw e;
    }
  }
}
