package dev.cenotaph.postgres.sweep;

import dev.cenotaph.postgres.catalog.Schema;
import dev.cenotaph.postgres.catalog.Sql;
import dev.cenotaph.postgres.catalog.Table;
import dev.cenotaph.postgres.model.Owners;
import dev.cenotaph.postgres.model.PersonalTable;
import dev.cenotaph.postgres.model.Quote;
import dev.cenotaph.postgres.model.Template;
import java.sql.SQLException;
import java.util.List;

/**
 * Tells the judge which texts a sweep is about to delete or clear, where a trigger of the team's
 * will see them. See require_no_copy in tables.sql.
 */
final class GoingValues {
  private static final String GOING = "ARRAY[given.owner]";

  /** Bits 8 and 16 are DELETE and UPDATE. */
  private static final String TEXTS_THAT_A_TRIGGER_SEES =
      """
      SELECT attname FROM pg_attribute JOIN pg_type t ON t.oid = atttypid WHERE attrelid = ?::bigint AND attnum > 0 AND typcategory = 'S'
        AND EXISTS (SELECT FROM pg_trigger JOIN pg_proc p ON p.oid = tgfoid WHERE tgrelid = attrelid AND NOT tgisinternal
          AND tgtype & 24 <> 0 AND pronamespace::regnamespace::text NOT IN ('cenotaph_private', 'cenotaph_rules'))""";

  /** A text that a live row has in the same column, such as a kind, says nothing of the subject. */
  private static final String NOTE =
      """
      WITH live AS MATERIALIZED (
        SELECT * FROM (SELECT * FROM ONLY ${table} LIMIT 1000) t WHERE cenotaph_private.erased(${named}) = '{}')
      SELECT cenotaph_private.note_going(array_agg(v.value)) FROM unnest(?::text[]::tid[], ?::text[]) given (place, owner),
        LATERAL (SELECT * FROM ONLY ${table} t WHERE t.ctid = given.place OFFSET 0) t, unnest(ARRAY[${values}]) v (value)""";

  private GoingValues() {}

  /** The part's columns that a trigger could copy into a row that stays. */
  static List<String> watched(Sql sql, Schema schema, Table part) throws SQLException {
    return schema.tables.stream().anyMatch(PersonalTable::mayStay)
        ? sql.texts(TEXTS_THAT_A_TRIGGER_SEES, part.oid())
        : List.of();
  }

  static void note(Sql sql, Schema schema, List<LockedRow> all) throws SQLException {
    for (var part : LockedRow.byTable(all).entrySet()) {
      List<String> columns = watched(sql, schema, part.getKey());
      if (!columns.isEmpty()) {
        sql.run(
            Template.of(NOTE)
                .with("table", part.getKey().name())
                .with("named", Owners.of(part.getKey().root().links, "t"))
                .with("values", Quote.list(columns, name -> ifItGoes(part.getKey().root(), name)))
                .sql(),
            LockedRow.places(part.getValue()),
            LockedRow.owners(part.getValue()));
      }
    }
  }

  private static String ifItGoes(PersonalTable table, String name) {
    return "CASE WHEN (NOT %s OR %s) AND (%3$s IN (SELECT %3$s FROM live t)) IS NOT TRUE THEN %3$s END"
        .formatted(
            Fates.stays(table, "t", GOING),
            table.has(name) ? Fates.clears(table, table.column(name), "t", GOING) : "false",
            "pg_catalog.left(t." + Quote.name(name) + "::text COLLATE \"default\", 1000)");
  }
}
