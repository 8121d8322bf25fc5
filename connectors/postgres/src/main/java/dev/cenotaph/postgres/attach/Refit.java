package dev.cenotaph.postgres.attach;

import static com.google.common.base.Preconditions.checkArgument;

import dev.cenotaph.postgres.catalog.Repairs;
import dev.cenotaph.postgres.catalog.Schema;
import dev.cenotaph.postgres.catalog.Sql;
import dev.cenotaph.postgres.fence.FenceScript;
import dev.cenotaph.postgres.fence.SharedScripts;
import dev.cenotaph.postgres.model.Anonymized;
import dev.cenotaph.postgres.model.Column;
import dev.cenotaph.postgres.model.PersonalTable;
import dev.cenotaph.postgres.model.Quote;
import dev.cenotaph.postgres.online.Pages;
import dev.cenotaph.postgres.online.Step;
import dev.cenotaph.postgres.sweep.LostOwners;
import dev.cenotaph.postgres.upgrade.Upgrade;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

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
        Upgrade.HOLD_THE_AGENT
            + Switch.TAKE_OFF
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

    List<Step> preparing = new ArrayList<>(List.of(EventTriggers.require()));
    for (PersonalTable table : inForce.tables) {
      settleMarks(sql, change, table).ifPresent(preparing::add);
      LostOwners lost = new LostOwners(sql, inForce, table);
      if (lost.canExist()) {
        preparing.add(
            new Step(
                "Looking for rows of " + table.name + " whose stamps lack an owner",
                "",
                session -> Pages.each(session, table, lost::restore)));
      }
    }
    return new Plan(
        preparing,
        List.of(Step.locked("Replacing the fence", change.lockedTables(sql), script)),
        List.of(),
        false);
  }

  /**
   * Format 4 could leave an erased value in a marked row. It also left the mark on rows that an
   * earlier rule had only cleared of a mention, so only the team can know whose a value is.
   */
  private static Optional<Step> settleMarks(Sql sql, Change change, PersonalTable table)
      throws SQLException {
    if (!Anonymized.canBeChecked(table)) {
      return Optional.empty();
    }
    String undone = Anonymized.undone(table);
    Optional<String> row = Pages.anyRow(sql, table.name + " t WHERE " + undone);
    checkArgument(
        row.isEmpty() || change.accepts(table),
        "%s has rows that are marked in cenotaph_anonymized, and still have %s, such as %s. An earlier erasure"
            + " may have left those. Set them to null. If they are no erased subject's, name the table in \"accept\"",
        table.name,
        Quote.list(table.anonymized(), Column::name),
        row.orElse(""));
    return row.map(any -> Preparation.unmarking(table));
  }
}
