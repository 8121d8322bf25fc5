package dev.cenotaph.postgres.attach;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.graph.Traverser;
import dev.cenotaph.postgres.catalog.Format;
import dev.cenotaph.postgres.catalog.Schema;
import dev.cenotaph.postgres.catalog.Sql;
import dev.cenotaph.postgres.fence.Retention;
import dev.cenotaph.postgres.model.ForeignKey;
import dev.cenotaph.postgres.model.Link;
import dev.cenotaph.postgres.model.PersonalTable;
import dev.cenotaph.postgres.model.PostgresConfig;
import dev.cenotaph.postgres.model.Rule;
import java.sql.SQLException;
import java.util.List;
import java.util.regex.Pattern;

/** Refuses a change of the rules for keeping rows that would let rows go unmeant. */
final class KeepCheck {
  /** PostgreSQL reads a bare number as seconds, and "m" as minutes. ISO 8601 leaves no doubt. */
  private static final Pattern WITH_UNITS =
      Pattern.compile("(?i)P[0-9A-Z.]+|(\\s*[0-9.]++\\s*+(?!m\\b)[a-z]++,?)+\\s*");

  private KeepCheck() {}

  static void require(Sql sql, Change change) throws SQLException {
    for (PersonalTable table : change.schema().tables) {
      PostgresConfig.Keep keep = table.keep();
      Schema.Entry was = change.was(table);
      if (keep != null) {
        checkArgument(
            WITH_UNITS.matcher(keep.period()).matches(),
            "%s is kept for \"%s\". Spell out the unit of each number, as in \"6 months\"",
            table.name,
            keep.period());
      } else if (was != null
          && was.rule().listed().keep() != null
          && change.format() == Format.CURRENT) {
        requireNoKeptRow(sql, change, table);
      }
    }
  }

  /** Only a rule asks about holds, for its own table and for those that its rows refer to. */
  private static void requireNoKeptRow(Sql sql, Change change, PersonalTable dropped)
      throws SQLException {
    Schema schema = change.schema();
    Traverser<PersonalTable> upwards =
        Traverser.forGraph(
            table ->
                schema.foreignKeys.stream()
                    .filter(key -> key.child() == table)
                    .map(ForeignKey::parent)
                    .toList());
    for (PersonalTable table : upwards.breadthFirst(dropped)) {
      Schema.Entry was = change.was(table);
      if (was == null || (table != dropped && Retention.of(schema).mayKeep(table))) {
        continue;
      }
      List<String> stamps = was.rule().links().stream().map(Rule.Choice::stamp).toList();
      List<Link> stamped =
          table.links.stream().filter(link -> stamps.contains(link.stamp().name())).toList();
      checkArgument(
          !sql.holdsPlain(
              "SELECT EXISTS (SELECT FROM %s t WHERE %s)"
                  .formatted(table.name, Retention.mayBeHeld(stamped, "t"))),
          "%s has kept rows of erased subjects, which may be under a legal hold, so the \"keep\" of %s cannot be dropped yet."
              + " Shorten it to \"1 second\" and attach, which lets go of all that are not held. Drop it once no erasure lists the table",
          table.name,
          dropped.name);
    }
  }
}
