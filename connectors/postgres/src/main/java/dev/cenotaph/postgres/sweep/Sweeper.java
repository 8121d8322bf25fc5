package dev.cenotaph.postgres.sweep;

import dev.cenotaph.participant.Target;
import dev.cenotaph.postgres.catalog.Schema;
import dev.cenotaph.postgres.catalog.Sql;
import dev.cenotaph.postgres.catalog.Subscriptions;
import dev.cenotaph.postgres.catalog.Table;
import dev.cenotaph.postgres.fence.Retention;
import dev.cenotaph.postgres.model.Blanks;
import dev.cenotaph.postgres.model.Owners;
import dev.cenotaph.postgres.model.PersonalTable;
import dev.cenotaph.postgres.model.Template;
import dev.cenotaph.postgres.rules.TriggerRule;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;

/**
 * One batch of a sweep, inside the caller's transaction.
 *
 * <p>It locks a row before it changes it, and then looks again. It deletes only rows that nothing
 * refers to, so no foreign key's action ever reaches another row. It sends no statement to a table
 * in which it has found no row, because even that can fail.
 */
final class Sweeper {
  /** A row that someone else has locked waits for the next try, so that other subjects need not. */
  private static final String LOCK =
      """
      SELECT w.n, found.* FROM w, LATERAL (
        SELECT t.tableoid::bigint, t.ctid::text, ${owner}, ${loud} ${rows} AND ${condition}
        LIMIT w.room FOR UPDATE OF t SKIP LOCKED) found""";

  private static final String ANY = "SELECT FROM w, LATERAL (SELECT ${rows} LIMIT 1) found LIMIT 1";
  private static final String DELETE_UNLOCKED =
      """
      , gone AS (DELETE FROM ONLY ${table} t WHERE ctid = ANY (ARRAY(
          SELECT found.ctid FROM w, LATERAL (SELECT t.ctid ${rows} LIMIT w.room) found))
        RETURNING cenotaph_private.subject_of((${owners})[1]) AS subject)
      SELECT w.n, count(*) FROM gone JOIN w USING (subject) GROUP BY w.n""";

  private final Sql sql;
  private final Schema schema;
  private final Targets targets;
  private final int limit;
  private final Map<Long, Table> tables = new HashMap<>();
  private final Map<Target, Long> changed = new HashMap<>();
  private final Retention retention;

  /** The erased subjects whose rows refer to rows in a loop that this batch had to leave. */
  final Set<Target> inTheWay = new HashSet<>();

  /** Those that the database writes itself. A subscription's are swept by its publisher. */
  private final List<PersonalTable> own;

  /** A deferred trigger may then be waiting with the erased values. */
  private boolean clearedColumns;

  /** No subject may be among the targets twice. */
  Sweeper(Sql sql, Schema schema, Targets targets, int limit) throws SQLException {
    this.sql = sql;
    this.schema = schema;
    this.targets = targets;
    this.limit = limit;
    Table.all(sql, schema).forEach(table -> tables.put(table.oid(), table));
    retention = Retention.of(schema);
    own = Subscriptions.ownTables(sql, schema);
  }

  /**
   * Returns how many of each target's rows were deleted, anonymized or left to their other owners.
   *
   * @param resumed each target's last batch was full
   */
  Map<Target, Long> sweep(Sweeps.Reach reach, Predicate<PersonalTable> fits, boolean resumed)
      throws SQLException {
    sql.run(
        "SELECT set_config('cenotaph.harmless', ?::text[]::text, true), cenotaph_private.begin_sweep()",
        (Object) new TriggerRule(sql, schema).harmless());
    dropHistories(true);
    for (PersonalTable table : own) {
      if (fits.test(table)
          && (reach == Sweeps.Reach.ALL ? table.mayStay() : SharedRows.canExist(table))) {
        for (OwnedRows.Way way : ways(table)) {
          cut(way, reach);
        }
      }
    }
    if (reach == Sweeps.Reach.ALL) {
      dropHistories(false);
      deleteTheRest(resumed);
      dropHistories(clearedColumns);
      for (PersonalTable table : own) {
        blank(table);
      }
      for (Table part : tables.values()) {
        if (own.contains(part.root())) {
          Remnants.clear(sql, part);
        }
      }
      Credits.redeem(sql, open(this::room))
          .forEach((target, rows) -> changed.merge(target, rows, Long::sum));
    } else {
      Credits.add(sql, changed);
    }
    // A deferred trigger would run at the commit, after the checks and under another search path.
    sql.script("SET CONSTRAINTS ALL IMMEDIATE");
    return changed;
  }

  /** See copies_nothing in copies.sql. */
  private void dropHistories(boolean dropped) throws SQLException {
    sql.script("SET LOCAL cenotaph.clearing = '" + dropped + "'");
  }

  /** Throws if a target of which nothing more could be swept has rows that something holds back. */
  void requireUnblocked() throws SQLException {
    Targets stuck =
        Targets.of(targets.list().stream().filter(each -> room(each) == limit).toList());
    for (Blockers.Blocker blocker : Blockers.find(sql, schema, own, stuck, retention, "w.erased")) {
      throw new SQLException(blocker.why());
    }
    // Its publisher's marker has come, so nothing more will arrive for these.
    for (PersonalTable table : Subscriptions.fedTables(sql, schema)) {
      OwnedRows.followIndexes(sql, table);
      String left =
          OwnedRows.select(
              table.links,
              table.name,
              "1",
              "%s && w.erased AND NOT %s"
                  .formatted(Owners.of(table.links, "t"), Fates.kept(table, retention)));
      if (!stuck
          .query(sql, "SELECT FROM w, LATERAL (%s LIMIT 1) found".formatted(left), row -> true)
          .isEmpty()) {
        throw new SQLException(
            table.name
                + " has rows that its publisher's sweep has left, as after a dropped partition. If that does not pass, delete them as the agent's role");
      }
    }
  }

  /** Takes the subject out of the rows that stay. Two targets that share a row take turns. */
  private void cut(OwnedRows.Way way, Sweeps.Reach reach) throws SQLException {
    PersonalTable table = way.link().table();
    String going = "ARRAY[" + way.owner() + "]";
    String stays =
        reach == Sweeps.Reach.ALL
            ? Fates.stays(table, "t", going)
            : SharedRows.awaits(table, going);
    List<LockedRow> locked;
    List<LockedRow> distinct;
    do {
      locked = lockDue(way, stays, Fates.changes(table, going), this::room);
      distinct = LockedRow.distinct(locked);
      SweptKeys.record(sql, schema, distinct);
      Clearing.clear(sql, distinct);
      clearedColumns |= distinct.stream().anyMatch(LockedRow::loud);
      distinct.forEach(this::count);
    } while (distinct.size() < locked.size());
  }

  /** A row that only mentions the subject is its own owner's to blank. */
  private void blank(PersonalTable table) throws SQLException {
    if (table.blanked().isEmpty()) {
      return;
    }
    for (OwnedRows.Way way : ways(table)) {
      if (way.link().owns()) {
        String owed =
            "%s AND %s AND %s"
                .formatted(erased(way), Blanks.owed(table, "t"), retention.kept(table, "t"));
        List<LockedRow> locked = lock(way, owed, "true", this::room);
        Blanking.blank(sql, locked);
        locked.forEach(this::count);
      }
    }
  }

  private void deleteTheRest(boolean resumed) throws SQLException {
    for (SweepOrder.Step step : SweepOrder.of(schema)) {
      List<OwnedRows.Way> ways =
          step.tables().stream()
              .filter(table -> own.contains(table) && !table.anonymizes())
              .flatMap(table -> ways(table).stream())
              .filter(way -> way.link().owns())
              .toList();
      for (OwnedRows.Way way : ways) {
        PersonalTable table = way.link().table();
        if (resumed
            && table.links.size() == 1
            && !table.mayShare()
            && Blockers.none(schema, table)
            && SweptKeys.none(schema, table)) {
          deleteUnlocked(way);
        }
        delete(way);
      }
      if (step.cyclic()) {
        deleteLoops(ways);
      }
    }
  }

  private void delete(OwnedRows.Way way) throws SQLException {
    String free = Blockers.absent(schema, way.link().table());
    List<LockedRow> locked = lockDue(way, goes(way) + " AND " + free, "true", this::room);
    SweptKeys.record(sql, schema, locked);
    for (var part : LockedRow.byTable(locked).entrySet()) {
      String delete =
          "DELETE FROM ONLY %s t WHERE %s AND %s RETURNING t.ctid::text"
              .formatted(part.getKey().name(), LockedRow.AT_PLACES, free);
      Set<String> gone = new HashSet<>(sql.texts(delete, LockedRow.places(part.getValue())));
      part.getValue().stream().filter(row -> gone.contains(row.place())).forEach(this::count);
    }
  }

  /**
   * Locking doubles the work, and rows that nothing can share or refer to need no second look. A
   * subject's first batch locks them even so, in order not to wait for someone else's lock. A row
   * that is moved meanwhile gets another place, and is left.
   */
  private void deleteUnlocked(OwnedRows.Way way) throws SQLException {
    PersonalTable table = way.link().table();
    for (Table part : tables.values()) {
      if (part.root() != table) {
        continue;
      }
      Targets open = open(this::room);
      String rows =
          way.rows("ONLY " + part.name()) + " AND " + due(way) + " AND " + way.link().present("t");
      OwnedRows.followIndexes(sql, table);
      if (!open.query(sql, Template.of(ANY).with("rows", rows).sql(), row -> true).isEmpty()) {
        open.query(
            sql,
            Template.of(DELETE_UNLOCKED)
                .with("table", part.name())
                .with("rows", rows)
                .with("owners", Owners.of(table, "t"))
                .sql(),
            row -> changed.merge(open.list().get(row.getInt(1)), row.getLong(2), Long::sum));
      }
    }
  }

  /** What is left of a subject that still has room is a loop or a chain, which goes as a whole. */
  private void deleteLoops(List<OwnedRows.Way> ways) throws SQLException {
    List<LockedRow> rows = new ArrayList<>();
    for (OwnedRows.Way way : ways) {
      String free = Blockers.noStrayChild(schema, way.link().table());
      rows.addAll(lockDue(way, goes(way) + " AND " + free, "true", target -> Long.MAX_VALUE));
    }
    SweptKeys.record(sql, schema, rows);
    List<LockedRow> gone = CycleRemoval.delete(sql, schema, rows);
    gone.forEach(this::count);
    Set<String> goneIds = gone.stream().map(LockedRow::id).collect(Collectors.toSet());
    inTheWay.addAll(
        CycleRemoval.erasedReferrers(
            sql, schema, rows.stream().filter(row -> !goneIds.contains(row.id())).toList()));
  }

  private static String goes(OwnedRows.Way way) {
    return "NOT " + Fates.stays(way.link().table(), "t", "ARRAY[" + way.owner() + "]");
  }

  private List<OwnedRows.Way> ways(PersonalTable table) {
    return targets.byPlace() ? OwnedRows.waysByPlace(table.links) : OwnedRows.ways(table.links);
  }

  private List<LockedRow> lockDue(
      OwnedRows.Way way, String condition, String loud, ToLongFunction<Target> most)
      throws SQLException {
    return lock(way, due(way) + " AND " + condition, loud, most);
  }

  private List<LockedRow> lock(
      OwnedRows.Way way, String condition, String loud, ToLongFunction<Target> most)
      throws SQLException {
    PersonalTable table = way.link().table();
    Targets open = open(most);
    OwnedRows.followIndexes(sql, table);
    return open.query(
        sql,
        Template.of(LOCK)
            .with("owner", way.owner())
            .with("loud", loud)
            .with("rows", way.rows(table.name))
            .with("condition", condition)
            .sql(),
        row -> {
          Table part = tables.get(row.getLong(2));
          if (part == null) {
            throw new SQLException("A partition was added during the sweep");
          }
          return new LockedRow(
              part,
              row.getString(3),
              open.list().get(row.getInt(1)),
              row.getString(4),
              row.getBoolean(5));
        });
  }

  private String due(OwnedRows.Way way) {
    return erased(way) + " AND NOT " + Fates.kept(way.link().table(), retention);
  }

  /** That the row {@code t} is not a reopened subject's new one, and not in dispute. */
  private static String erased(OwnedRows.Way way) {
    return "%s <> w.reopened AND NOT %s"
        .formatted(way.owner(), Blockers.disputed(way.link().table()));
  }

  private Targets open(ToLongFunction<Target> most) {
    return targets.with(targets.list().stream().filter(each -> room(each) > 0).toList(), most);
  }

  private void count(LockedRow row) {
    changed.merge(row.target(), 1L, Long::sum);
  }

  private long room(Target target) {
    return limit - changed.getOrDefault(target, 0L);
  }
}
