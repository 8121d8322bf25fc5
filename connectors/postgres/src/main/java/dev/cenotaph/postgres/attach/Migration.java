package dev.cenotaph.postgres.attach;

import dev.cenotaph.postgres.catalog.Schema;
import dev.cenotaph.postgres.catalog.Sql;
import dev.cenotaph.postgres.model.PostgresConfig;
import dev.cenotaph.postgres.model.Quote;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Stream;

/**
 * What attach needs to know of a team's statements that ran with the fence off.
 *
 * @param untouched the oids of the tables and partitions that were whole before, and whose rows
 *     they left alone. Those need not be dated again.
 */
record Migration(Renames renames, List<String> untouched) {
  private static final String WHOLE =
      """
      SELECT coalesce(jsonb_object_agg(relation::oid, pg_relation_filenode(relation)), '{}')::text
      FROM cenotaph.member WHERE relation NOT IN (SELECT relation FROM cenotaph_private.damaged)""";

  /**
   * A change of type rewrites the table, and can change the values that generations are filed
   * under.
   */
  private static final String UNTOUCHED =
      """
      SELECT key FROM jsonb_each_text(?::jsonb) was
      JOIN cenotaph.member m ON m.relation = key::oid JOIN cenotaph.attached a USING (id)
      WHERE current_setting('track_counts')::boolean
        AND pg_stat_get_xact_tuples_inserted(key::oid) + pg_stat_get_xact_tuples_updated(key::oid) = 0
        AND (unstated <@ ARRAY[''::name] OR pg_relation_filenode(key::oid) IS NOT DISTINCT FROM value::oid)""";

  /** For an attach with no statements before it, of a database in this format. */
  static Migration none(Sql sql, int format) throws SQLException {
    return new Migration(new Renames(sql, format), List.of());
  }

  /** It leaves the fence off, and the tables locked. */
  static Migration run(Sql sql, PostgresConfig config, String statements) throws SQLException {
    sql.script(
        TableLocks.on(
            Stream.concat(
                Schema.presentNames(Schema.entries(sql)),
                config.tables().stream().map(PostgresConfig.Listed::name))));
    Renames renames = new Renames(sql, Attachment.FORMAT);
    String whole = sql.texts(WHOLE).get(0);
    sql.script(
        """
        SET LOCAL client_min_messages = warning; SET LOCAL cenotaph.changing = on;
        SELECT cenotaph_private.unguard_all()""");
    sql.run("SELECT cenotaph_private.use_teams_path()");
    // Inside a function, a COMMIT is an error, and cannot leave the tables unfenced.
    sql.script("DO " + Quote.body("BEGIN EXECUTE " + Quote.body(statements) + "; END"));
    sql.script("SET LOCAL search_path = pg_catalog, pg_temp");
    return new Migration(renames, sql.texts(UNTOUCHED, whole));
  }
}
