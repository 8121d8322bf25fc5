package dev.cenotaph.postgres.attach;

import static com.google.common.base.Preconditions.checkArgument;

import dev.cenotaph.postgres.catalog.Schema;
import dev.cenotaph.postgres.catalog.Sql;
import dev.cenotaph.postgres.fence.FenceScript;
import dev.cenotaph.postgres.fence.SharedScripts;
import dev.cenotaph.postgres.model.Anonymized;
import dev.cenotaph.postgres.model.Column;
import dev.cenotaph.postgres.model.Link;
import dev.cenotaph.postgres.model.PersonalTable;
import dev.cenotaph.postgres.model.Quote;
import dev.cenotaph.postgres.model.Rule;
import dev.cenotaph.postgres.online.NewIndex;
import dev.cenotaph.postgres.online.Step;
import dev.cenotaph.postgres.rules.MadeColumns;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The steps that make one table ready for its rule, less those that have been taken. */
final class Preparation {
  private static final String IS_PROVEN =
      "SELECT EXISTS (SELECT FROM pg_constraint WHERE conrelid = ?::bigint AND conname = ? AND convalidated)";

  private final Sql sql;
  private final Change change;
  private final PersonalTable table;
  private final FenceScript fence;
  private final List<String> missing = new ArrayList<>();
  private final BackFill backFill;

  Preparation(Sql sql, Change change, PersonalTable table) throws SQLException {
    this.sql = sql;
    this.change = change;
    this.table = table;
    fence = new FenceScript(change.schema(), table);
    backFill = new BackFill(change, table);
    Map<String, Column> stored = Schema.storedColumns(sql, table.oid);
    for (Column column : fenceColumns(table)) {
      Column own = stored.get(column.name());
      checkArgument(
          own == null || own.type().equals(column.type()),
          "%s has its own %s",
          table.name,
          column.name());
      if (own == null) {
        missing.add(column.name());
      }
    }
    if (!missing.isEmpty() && !change.accepts(table)) {
      RowCopies.requireNone(sql, change.schema(), table);
    }
  }

  /** In the order in which they are added. */
  static List<Column> fenceColumns(PersonalTable table) {
    return Stream.of(
            table.subjectLinks().stream().map(Link.Subject::generation),
            table.links.stream().map(Link::stamp),
            Stream.of(Rule.ANONYMIZED).filter(column -> table.marksRows()),
            Stream.of(Rule.MOVED).filter(column -> table.flagsMoves()))
        .flatMap(columns -> columns)
        .toList();
  }

  static List<NewIndex> indexes(Schema schema, PersonalTable table) {
    return new FenceScript(schema, table)
        .indexes().stream()
            .map(index -> new NewIndex(index.table(), index.unique(), index.definition()))
            .toList();
  }

  RowCheck rows() throws SQLException {
    return new RowCheck(
        sql, change, table, missing, unproven(sql, change.schema(), table).isEmpty());
  }

  /** The same for the rows as they will be once an unfinished attach has been taken back. */
  RowCheck rowsAfterUndo() throws SQLException {
    List<String> added = Preparing.added(sql, table);
    return added.isEmpty()
        ? rows()
        : new RowCheck(
            sql, change, table, Stream.concat(missing.stream(), added.stream()).toList(), false);
  }

  String note() {
    return Preparing.note(table, missing);
  }

  List<Step> columns() {
    return missing.isEmpty()
        ? List.of()
        : List.of(
            Step.locked(
                "Adding columns to " + table.name, List.of(table.name), note() + fence.columns()));
  }

  /** While apps write. */
  List<Step> steps() throws SQLException {
    return steps(!missing.isEmpty() || change.was(table) == null || Preparing.has(sql, table));
  }

  /** With the fence off and no writer, so no trigger is needed. */
  List<Step> stepsUnderLocks() throws SQLException {
    return steps(false);
  }

  private List<Step> steps(boolean needsTriggers) throws SQLException {
    List<Step> steps = new ArrayList<>(columns());
    List<NewIndex> indexes = new ArrayList<>(indexes(change.schema(), table));
    boolean fills = !table.joins().isEmpty() && !unproven(sql, change.schema(), table).isEmpty();
    for (Link.Join link : table.joins()) {
      if (fills && link instanceof Link.Referrer) {
        NewIndex.ifMissing(sql, link.target(), link.targetColumns()).ifPresent(indexes::add);
      }
    }
    steps.addAll(NewIndex.steps(sql, indexes));
    if (needsTriggers) {
      steps.addAll(triggers());
    }
    if (fills) {
      steps.add(backFill.step());
    }
    steps.addAll(anonymizeFurther());
    return steps;
  }

  /** A row's parents are followed before it has a stamp that their change could outdate. */
  private List<Step> triggers() {
    List<Step> steps = new ArrayList<>();
    for (Link.Join link : table.joins()) {
      String target = link.target().name;
      steps.add(
          Step.locked(
              "Following the owners of " + target + " for " + table.name,
              List.of(target),
              note() + fence.following(link) + SharedScripts.privileges()));
    }
    steps.add(
        Step.locked(
            "Stamping new writes to " + table.name,
            List.of(table.name),
            note() + fence.stamping() + SharedScripts.privileges()));
    return steps;
  }

  /**
   * No stamp leads to an anonymized row, so it loses the rule's new columns here. Where the mark
   * does not show which rows those are, {@link RowCheck} has made sure that none has a value, so a
   * row that has one loses the mark.
   */
  private List<Step> anonymizeFurther() throws SQLException {
    Schema.Entry was = change.was(table);
    if (was == null
        || table.anonymized().isEmpty()
        || was.rule().listed().equals(table.rule.listed())) {
      return List.of();
    }
    Step rewriting;
    if (Anonymized.isMarked(was.rule())) {
      if (Anonymized.addedSince(was.rule(), table).isEmpty()) {
        return List.of();
      }
      rewriting =
          BackFill.rewriting(
              "Clearing more columns in the anonymized rows of " + table.name,
              table,
              MadeColumns.of(sql, table).anonymizing(),
              Anonymized.undone(table));
    } else if (Anonymized.isMarked(table.rule)) {
      rewriting = unmarking(table);
    } else {
      return List.of();
    }
    // Sweeps stop while it is noted, so none anonymizes a row behind this by the earlier rule.
    return List.of(Step.plain("Holding back sweeps of " + table.name, note()), rewriting);
  }

  static Step unmarking(PersonalTable table) {
    return BackFill.rewriting(
        "Unmarking the rows of " + table.name + " that are not anonymized",
        table,
        Rule.ANONYMIZED.sql() + " = false",
        Anonymized.undone(table));
  }

  /** The server reads each table, and stops no write meanwhile. */
  static List<Step> validations(Sql sql, Schema schema) throws SQLException {
    List<Step> steps = new ArrayList<>();
    for (PersonalTable table : schema.tables) {
      List<String> checks = unproven(sql, schema, table);
      if (!checks.isEmpty()) {
        steps.add(
            Step.plain(
                "Proving that every row of " + table.name + " can be erased",
                "ALTER TABLE %s %s;"
                    .formatted(
                        table.name,
                        Quote.list(checks, name -> "VALIDATE CONSTRAINT " + Quote.name(name)))));
      }
    }
    return steps;
  }

  private static List<String> unproven(Sql sql, Schema schema, PersonalTable table)
      throws SQLException {
    List<String> names = new ArrayList<>();
    for (FenceScript.Check check : new FenceScript(schema, table).checks()) {
      if (!sql.holds(IS_PROVEN, table.oid, check.name())) {
        names.add(check.name());
      }
    }
    return names;
  }
}
