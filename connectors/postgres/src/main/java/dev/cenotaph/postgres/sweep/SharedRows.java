package dev.cenotaph.postgres.sweep;

import dev.cenotaph.participant.Target;
import dev.cenotaph.postgres.catalog.Schema;
import dev.cenotaph.postgres.catalog.Sql;
import dev.cenotaph.postgres.catalog.Subscriptions;
import dev.cenotaph.postgres.fence.Retention;
import dev.cenotaph.postgres.fence.SharedRowGuard;
import dev.cenotaph.postgres.model.Owners;
import dev.cenotaph.postgres.model.PersonalTable;
import dev.cenotaph.postgres.model.Quote;
import java.sql.SQLException;
import java.util.LinkedHashSet;
import java.util.Set;

/**
 * Finds the erased subjects who are still part of rows that apps see: as one of several owners, or
 * by a reference.
 */
public final class SharedRows {
  private static final String ANY = "SELECT w.n FROM w, LATERAL (%s LIMIT 1) found";

  private SharedRows() {}

  public static boolean canExist(Schema schema) {
    return schema.tables.stream().anyMatch(SharedRows::canExist);
  }

  static boolean canExist(PersonalTable table) {
    return SharedRowGuard.guards(table);
  }

  /**
   * That apps see the row {@code t}, and that the erasure of these owners changes what they see.
   */
  static String awaits(PersonalTable table, String going) {
    // Reads fail by the stamp, even if the columns that it would clear are null already.
    String guarded =
        Quote.any(SharedRowGuard.clearing(table), link -> Fates.loses(link, "t", going));
    return "(%s OR %s) AND %s"
        .formatted(Fates.changes(table, going), guarded, Owners.shows(table, "t"));
  }

  /** Those of the targets that have such a row, which is not kept. */
  public static Set<Target> owners(Sql sql, Schema schema, Targets targets) throws SQLException {
    Retention retention = Retention.of(schema);
    Set<Target> found = new LinkedHashSet<>();
    for (PersonalTable table : Subscriptions.ownTables(sql, schema)) {
      if (canExist(table)) {
        String due = awaits(table, "w.erased") + " AND NOT " + Fates.kept(table, retention);
        OwnedRows.followIndexes(sql, table);
        found.addAll(
            targets.query(
                sql,
                ANY.formatted(OwnedRows.select(table.links, table.name, "1", due)),
                row -> targets.list().get(row.getInt(1))));
      }
    }
    return found;
  }
}
