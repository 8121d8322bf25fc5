package dev.cenotaph.postgres.attach;

import dev.cenotaph.postgres.catalog.Faults;
import dev.cenotaph.postgres.catalog.Schema;
import dev.cenotaph.postgres.catalog.Sql;
import dev.cenotaph.postgres.model.PersonalTable;
import dev.cenotaph.postgres.rules.TriggerRule;
import dev.cenotaph.postgres.rules.TriggerRule.Suspect;
import dev.cenotaph.protocol.v1.StoreFault;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;

/**
 * The faults for what breaks the {@link TriggerRule}. To change or drop a trigger takes away none
 * of its copies, so a column's fault stands until the column is listed, accepted or dropped.
 */
public final class Copies {
  private static final String NOTE =
      "INSERT INTO cenotaph.suspect VALUES (?, ?::name, ?) ON CONFLICT DO NOTHING";

  private static final String NOTED =
      """
      SELECT name, column_name::text, origin
      FROM cenotaph.suspect, format('%s.%I', ?::text, column_name) name
      WHERE attached = ? AND name NOT IN (TABLE cenotaph.accepted)""";

  private static final String IN_A_COLUMN =
      "may keep an erased value. List it in the rules, or in \"accept\" if it keeps none, and attach again. It was written by ";

  private static final String UNREADABLE =
      "cannot be read. Name it in \"accept\" if it copies no value that the rules erase, and attach again. It is run by ";

  private Copies() {}

  /** For the agent, which alone remembers them. */
  public static void note(Sql sql) throws SQLException {
    for (Suspect suspect : suspects(sql)) {
      if (!suspect.column().isEmpty()) {
        sql.run(NOTE, suspect.table().id, suspect.column(), suspect.origin());
      }
    }
  }

  public static StoreFault fault(Suspect suspect) {
    String problem = suspect.column().isEmpty() ? UNREADABLE : IN_A_COLUMN;
    return Faults.of(StoreFault.Kind.COPY, suspect.name(), problem + suspect.origin(), true);
  }

  /** It is empty if the rules cannot be read, which is a fault of its own. */
  public static List<Suspect> suspects(Sql sql) throws SQLException {
    List<Schema.Entry> entries = Schema.entries(sql);
    Schema schema;
    try {
      schema = new Schema(sql, entries);
      schema.tables.forEach(PersonalTable::blanked);
    } catch (IllegalArgumentException misfit) {
      return List.of();
    }
    List<Suspect> suspects =
        new ArrayList<>(
            new TriggerRule(sql, schema).suspects(sql.texts("TABLE cenotaph.accepted")));
    // A doctor can come before this release's agent.
    if (sql.holds("SELECT to_regclass('cenotaph.suspect') IS NOT NULL")) {
      for (PersonalTable table : schema.tables) {
        sql
            .list(
                NOTED,
                row -> new Suspect(row.getString(1), table, row.getString(2), row.getString(3)),
                table.name,
                table.id)
            .stream()
            .filter(noted -> table.has(noted.column()) && !isListed(table, noted.column()))
            .filter(noted -> suspects.stream().noneMatch(each -> each.name().equals(noted.name())))
            .forEach(suspects::add);
      }
    }
    return suspects;
  }

  private static boolean isListed(PersonalTable table, String column) {
    return table.nulled().contains(table.column(column))
        || table.blanked().contains(table.column(column));
  }
}
