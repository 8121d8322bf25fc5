package dev.cenotaph.postgres.attach;

import dev.cenotaph.postgres.catalog.Repairs;
import dev.cenotaph.postgres.catalog.Schema;
import dev.cenotaph.postgres.catalog.Sql;
import dev.cenotaph.postgres.fence.FenceScript;
import dev.cenotaph.postgres.fence.SharedScripts;
import dev.cenotaph.postgres.model.Quote;
import dev.cenotaph.postgres.online.Step;
import dev.cenotaph.postgres.upgrade.Upgrade;
import java.sql.SQLException;
import java.util.List;

/**
 * Upgrades a database of format 4. Its rows have their stamps, so one short transaction takes the
 * older fence off, and puts this release's in its place with the same rules. An ordinary attach of
 * the file follows.
 */
final class Refit {
  private Refit() {}

  static Plan plan(Sql sql, Change change) throws SQLException {
    Upgrade.requireSameNames(sql);
    Schema inForce = Schema.read(sql);

    String script =
        Switch.TAKE_OFF
            + Preparing.UNDO
            + Trial.END
            + Sql.resource("upgrade/drop-old-code.sql")
            + Switch.fromFormat(change.format())
            + Sql.resource("upgrade/carry-over.sql")
            + Quote.join(inForce.tables, "", table -> new FenceScript(inForce, table).columns())
            + Quote.join(
                inForce.tables,
                "",
                table -> Switch.tidy(inForce, table, List.of("cenotaph_"), List.of()))
            + FenceScript.enforce(inForce)
            + SharedScripts.privileges()
            + Repairs.NOTE
            + ";\n";

    return new Plan(
        List.of(EventTriggers.require()),
        List.of(Step.locked("Replacing the fence", change.lockedTables(sql), script)),
        List.of(),
        false);
  }
}
