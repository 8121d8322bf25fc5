package dev.cenotaph.postgres.attach;

import static com.google.common.base.Preconditions.checkArgument;

import dev.cenotaph.postgres.catalog.Schema;
import dev.cenotaph.postgres.catalog.Sql;
import dev.cenotaph.postgres.model.Link;
import dev.cenotaph.postgres.model.PersonalTable;
import dev.cenotaph.postgres.online.Pages;
import java.sql.SQLException;

/**
 * Stamps in a database that has no fence, as an upgrade that was given up leaves them. Nothing has
 * kept them right.
 */
final class StaleStamps {
  private StaleStamps() {}

  static void requireNone(Sql sql, Change change) throws SQLException {
    for (PersonalTable table : change.schema().tables) {
      var stored = Schema.storedColumns(sql, table.oid);
      for (Link link : table.links) {
        checkArgument(
            !stored.containsKey(link.stamp().name())
                || change.accepts(table)
                || Pages.anyRow(
                        sql, table.name + " t WHERE " + link.stamp().in("t") + " IS NOT NULL")
                    .isEmpty(),
            "%s has its own %s, with values that no fence has kept up to date. Drop that column. If it is right, name the table in \"accept\"",
            table.name,
            link.stamp().name());
      }
    }
  }
}
