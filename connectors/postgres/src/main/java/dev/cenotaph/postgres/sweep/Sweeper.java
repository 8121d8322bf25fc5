package dev.cenotaph.postgres.sweep;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import dev.cenotaph.participant.Target;
import dev.cenotaph.postgres.catalog.Schema;
import dev.cenotaph.postgres.catalog.Sql;
import dev.cenotaph.postgres.catalog.StoredIds;
import dev.cenotaph.postgres.catalog.Table;
import dev.cenotaph.postgres.fence.Retention;
import dev.cenotaph.postgres.model.Column;
import dev.cenotaph.postgres.model.Link;
import dev.cenotaph.postgres.model.PersonalTable;
import dev.cenotaph.postgres.model.Quote;
import dev.cenotaph.postgres.model.Rule;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * One batch of a sweep, inside the caller's transaction, once the join keys are recorded.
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
        SELECT t.tableoid::bigint, t.ctid::text, %s %s AND %s AND %s
        LIMIT w.room FOR UPDATE OF t SKIP LOCKED) found""";

  private static final String ANY = "SELECT FROM w, LATERAL (SELECT %s LIMIT 1) found LIMIT 1";

  private static final String DELETE =
      """
      , gone AS (DELETE FROM ONLY %s t WHERE ctid = ANY (ARRAY(
        SELECT found.ctid FROM w, LATERAL (SELECT t.ctid %s LIMIT w.room) found)) RETURNING %s AS subject)
      SELECT w.n, count(*) FROM gone JOIN w USING (subject) GROUP BY w.n""";

  /** Read in the snapshot that finds the rows, so a late sweep spares a reopened subject's. */
  private static final String NOT_REOPENED =
      """
      %s <> coalesce((SELECT f.generation FROM cenotaph.fence f
        WHERE f.subject = w.subject COLLATE "C" AND NOT f.erased), -1)""";

  private static final String NOTE_ANONYMIZED =
      """
      INSERT INTO cenotaph.key SELECT %s, c.subject, c.generation, %s, 0 FROM ONLY %s t, LATERAL (%s) c
      WHERE %s ON CONFLICT DO NOTHING""";

  /** Which of a subject's rows a batch deals with. */
  enum Reach {
    ALL,
    /** Those that have a live owner too. They are credited to the sweep that takes the rest. */
    SHARED
  }

  private final Sql sql;
  private final Schema schema;
  private final Targets targets;
  private final int limit;
  private final @Nullable KeyCursors cursors;
  private final boolean resumed;
  private final Map<Long, Table> tables = new HashMap<>();
  private final Map<Target, Long> changed = new HashMap<>();
  private final Claims claims = Claims.sparingUndated();
  private final OwnedRows left;
  private final Retention retention;

  /** No subject may be among the targets twice. With no cursors, it looks at their places. */
  Sweeper(Sql sql, Schema schema, Targets targets, int limit, @Nullable KeyCursors cursors)
      throws SQLException {
    this.sql = sql;
    this.schema = schema;
    this.targets = targets;
    this.limit = limit;
    this.cursors = cursors;
    resumed = cursors != null && targets.list().stream().allMatch(cursors::has);
    Table.all(sql, schema).forEach(table -> tables.put(table.oid(), table));
    left = new OwnedRows(claims, OwnedRows.Scope.LEFT, cursors == null);
    retention = new Retention(schema, claims, false);
  }

  /**
   * Returns how many of each target's rows were deleted, anonymized or left to their other owners.
   */
  Map<Target, Long> sweep(Reach reach) throws SQLException {
    sql.run(
        "SELECT cenotaph_private.begin_sweep(?)",
        (Object) StoredIds.of(sql).stored(targets.subjects()));
    for (PersonalTable table : schema.tables) {
      if (table.anonymizes() || table.links.size() > 1) {
        for (Link link : table.links) {
          cut(link, reach);
        }
      }
      for (Link.Via link : Shares.links(table)) {
        anonymizeShared(link);
      }
    }
    if (reach == Reach.ALL) {
      deleteTheRest();
    } else {
      CoOwners.credit(sql, changed);
    }
    // A deferred trigger would run at the commit, after the checks and under another search path.
    sql.script("SET CONSTRAINTS ALL IMMEDIATE");
    return changed;
  }

  private void deleteTheRest() throws SQLException {
    for (SweepOrder.Step step : SweepOrder.of(schema)) {
      List<Link> links =
          step.tables().stream()
              .filter(table -> !table.anonymizes())
              .flatMap(table -> table.links.stream())
              .toList();
      for (Link link : links) {
        delete(link);
      }
      if (step.cyclic()) {
        deleteLoops(links);
      }
    }
    CoOwners.redeem(sql, schema, open(this::room, targets.from()))
        .forEach((target, rows) -> changed.merge(target, rows, Long::sum));
  }

  /** Throws if a target of which nothing more could be swept has rows that others refer to. */
  void requireUnblocked() throws SQLException {
    Targets stuck =
        Targets.of(targets.list().stream().filter(each -> room(each) == limit).toList());
    for (Blockers.Blocker blocker : Blockers.find(sql, schema, stuck, left, claims, retention)) {
      throw new SQLException(blocker.why());
    }
  }

  /** Takes the subject out of the rows that stay. */
  private void cut(Link link, Reach reach) throws SQLException {
    PersonalTable table = link.table();
    String stays =
        switch (reach) {
          case ALL -> table.anonymizes() ? "true" : hasAnotherOwner(link);
          case SHARED -> claims.anyLive(table.linksOtherThan(link), "t");
        };
    List<String> changes = new ArrayList<>();
    if (link instanceof Link.Direct direct && direct.generation() != null) {
      changes.add(direct.generation().sql() + " = 1");
    }
    empty(
        table,
        lock("cut", link, stays, this::room),
        table.nulledWith(link),
        changes,
        claimsEndedWith(link));
  }

  /** The rows keep their key, which is still a live subject's. */
  private void anonymizeShared(Link.Via link) throws SQLException {
    PersonalTable table = link.table();
    String query = LOCK.formatted("''", Shares.from(claims, link), due(link), "true");
    List<LockedRow> rows =
        distinct(locked(open(this::room, targets.from()), query, new HashMap<>()));
    empty(table, rows, table.anonymized(), List.of(), Shares.of(claims, link, "t"));
    if (!resumed && KeptShares.areNoted(table) && retention.mayKeep(table)) {
      targets.run(sql, KeptShares.note(claims, link, retention.kept(table, "t")));
    }
  }

  /** Sets columns to null. {@code ended} is a query for the claims to {@code t} which that ends. */
  private void empty(
      PersonalTable table,
      List<LockedRow> locked,
      Collection<Column> nulled,
      List<String> more,
      String ended)
      throws SQLException {
    List<String> changes = new ArrayList<>(more);
    nulled.forEach(column -> changes.add(column.sql() + " = NULL"));
    for (var part : LockedRow.byTable(locked).entrySet()) {
      String name = part.getKey().name();
      List<LockedRow> rows = part.getValue();
      Object places =
          table.anonymizes() ? noteAnonymized(table, name, rows, ended) : LockedRow.places(rows);
      if (KeptShares.areNoted(table)) {
        sql.run(KeptShares.settle(table, name), places);
      }
      if (!changes.isEmpty()) {
        String update =
            "UPDATE ONLY %s t SET %s WHERE %s RETURNING %s"
                .formatted(
                    name,
                    String.join(", ", changes),
                    LockedRow.AT_PLACES,
                    Quote.all(nulled, column -> "num_nulls(" + column.in("t") + ") = 1"));
        List<Boolean> emptied = sql.list(update, row -> row.getBoolean(1), places);
        if (emptied.size() < rows.size() || emptied.contains(false)) {
          throw new SQLException(
              "A trigger on " + name + " keeps the columns that must be set to null");
        }
      }
      rows.forEach(this::count);
    }
  }

  /**
   * An erased owner whom the row names counts too. Deleting it now would leave that owner's own
   * sweep to report that no row was found.
   */
  private String hasAnotherOwner(Link link) {
    List<Link> others = link.table().linksOtherThan(link);
    String named =
        Quote.any(
            others,
            other ->
                other instanceof Link.Direct direct && !link.cutBy().isEmpty()
                    ? "(%s AND %s <> w.subject)".formatted(direct.present("t"), direct.subject("t"))
                    : "false");
    return "(%s OR %s)".formatted(claims.anyLive(others, "t"), named);
  }

  /** Files the rows under their erased owners, and returns their places. */
  private Object noteAnonymized(
      PersonalTable table, String name, List<LockedRow> rows, String ended) throws SQLException {
    Object places = LockedRow.places(rows);
    if (table.identity().contains(Rule.ROW_ID)) {
      String identify =
          "UPDATE ONLY %1$s t SET %2$s = coalesce(%2$s, gen_random_uuid()) WHERE %3$s RETURNING t.ctid::text";
      places =
          sql.texts(identify.formatted(name, Rule.ROW_ID.sql(), LockedRow.AT_PLACES), places)
              .toArray(String[]::new);
    }
    sql.run(
        NOTE_ANONYMIZED.formatted(
            KeyedHash.of(table.anonymizedKey("t")),
            Quote.text(table.anonymizedKind()),
            name,
            ended,
            LockedRow.AT_PLACES),
        places);
    return places;
  }

  /**
   * An owner who was erased earlier may still have a link that could not be cut. That claim ends
   * with the last owner's, or it would hide the anonymized row.
   */
  private String claimsEndedWith(Link link) {
    PersonalTable table = link.table();
    StringBuilder ended = new StringBuilder("(" + claims.of(link, "t") + ")");
    for (Link other : table.linksOtherThan(link)) {
      if (other.cutBy().isEmpty()) {
        ended.append(
            " UNION ALL SELECT * FROM (%s) c WHERE NOT %s"
                .formatted(claims.of(other, "t"), claims.anyLive(table.links, "t")));
      }
    }
    Shares.links(table)
        .forEach(via -> ended.append(" UNION ALL ").append(Shares.of(claims, via, "t")));
    return ended.toString();
  }

  private void delete(Link link) throws SQLException {
    PersonalTable table = link.table();
    if (cursors != null && resumed && table.simple() && schema.keysTo(table).isEmpty()) {
      deleteUnlocked((Link.Direct) link, cursors);
      return;
    }
    String free = ownerless(link) + " AND " + unreferred(link.table());
    // Finding a row by its only link has already shown that nobody else owns it.
    String found = table.links.size() == 1 ? unreferred(table) : free;
    for (var part : LockedRow.byTable(lock("delete", link, found, this::room)).entrySet()) {
      String delete =
          "DELETE FROM ONLY %s t WHERE %s AND %s RETURNING t.ctid::text"
              .formatted(part.getKey().name(), LockedRow.AT_PLACES, free);
      CoOwners others = new CoOwners(sql, claims, part.getValue());
      Set<String> gone = new HashSet<>(sql.texts(delete, LockedRow.places(part.getValue())));
      count(part.getValue().stream().filter(row -> gone.contains(row.place())).toList(), others);
    }
  }

  /**
   * Locking doubles the work, and rows that nothing can share or refer to need no second look. A
   * subject's first batch locks them even so, in order not to wait for someone else's lock.
   */
  private void deleteUnlocked(Link.Direct link, KeyCursors cursors) throws SQLException {
    for (Table part : tables.values()) {
      if (part.root() != link.table()) {
        continue;
      }
      String step = "unlocked " + part.oid();
      Targets open = unfinished(cursors, step, this::room);
      String rows = left.from(link, "ONLY " + part.name()) + " AND " + due(link);
      // A look passes the index entries of all the rows that are gone, so a second one is dear.
      if (open.list().stream().anyMatch(each -> cursors.at(each, step).equals(KeyCursors.BEGUN))
          || !open.query(sql, ANY.formatted(rows), row -> true).isEmpty()) {
        // A scan of a large table resumes where the last one ended, and an index starts afresh.
        sql.allowTableScans();
        open.query(
            sql,
            DELETE.formatted(part.name(), rows, link.subject("t")),
            row -> changed.merge(open.list().get(row.getInt(1)), row.getLong(2), Long::sum));
        sql.followIndexes();
      }
      for (Target target : open.list()) {
        cursors.move(target, step, room(target) > 0 ? KeyCursors.END : KeyCursors.BEGUN);
      }
    }
  }

  /** What is left of a subject that still has room is a loop or a chain, which goes as a whole. */
  private void deleteLoops(List<Link> links) throws SQLException {
    List<LockedRow> rows = new ArrayList<>();
    for (Link link : links) {
      rows.addAll(lock("loops", link, ownerless(link), target -> Long.MAX_VALUE));
    }
    CoOwners others = new CoOwners(sql, claims, rows);
    count(CycleRemoval.delete(sql, schema, rows), others);
  }

  /** That no live subject owns the row {@code t}. Someone may join it while it is being locked. */
  private String ownerless(Link link) {
    PersonalTable table = link.table();
    return "NOT "
        + claims.anyLive(link instanceof Link.Via ? table.links : table.linksOtherThan(link), "t");
  }

  private String unreferred(PersonalTable table) {
    return Quote.all(
        schema.keysTo(table),
        key ->
            "NOT EXISTS (SELECT FROM %s r WHERE %s OFFSET 0)"
                .formatted(key.from(), key.refers("r", "t")));
  }

  private List<LockedRow> lock(
      String purpose, Link link, String condition, ToLongFunction<Target> most)
      throws SQLException {
    String relation = link.table().name;
    if (cursors == null || !(link instanceof Link.Via via)) {
      String query = LOCK.formatted("''", left.from(link, relation), due(link), condition);
      return distinct(locked(open(most, targets.from()), query, new HashMap<>()));
    }
    String step = purpose + " " + link.table().id + " " + link.number();
    Targets open = unfinished(cursors, step, most);
    Map<Target, String> lastKeys = new HashMap<>();
    String query =
        LOCK.formatted(
            "encode(k.\" hash\", 'hex')", left.fromHints(via, relation), due(link), condition);
    List<LockedRow> rows = locked(open, query, lastKeys);
    Multiset<Target> found = HashMultiset.create(Lists.transform(rows, LockedRow::owner));
    for (Target target : open.list()) {
      boolean full = found.count(target) >= most.applyAsLong(target);
      cursors.move(target, step, full ? lastKeys.getOrDefault(target, "") : KeyCursors.END);
    }
    return distinct(rows);
  }

  private List<LockedRow> locked(Targets open, String query, Map<Target, String> lastKeys)
      throws SQLException {
    return open.query(
        sql,
        query,
        row -> {
          Table table = tables.get(row.getLong(2));
          if (table == null) {
            throw new SQLException("A partition was added during the sweep");
          }
          Target owner = open.list().get(row.getInt(1));
          lastKeys.put(owner, row.getString(4));
          return new LockedRow(table, row.getString(3), owner);
        });
  }

  /** Two erased owners of one row both find it. */
  private static List<LockedRow> distinct(List<LockedRow> rows) {
    Set<String> seen = new HashSet<>();
    return rows.stream().filter(row -> seen.add(row.id())).toList();
  }

  /** That the row {@code t} is neither kept nor a reopened subject's new one. */
  private String due(Link link) {
    String notKept = "NOT " + retention.kept(link.table(), "t");
    return link instanceof Link.Direct direct
        ? NOT_REOPENED.formatted(claims.generation(direct, "t")) + " AND " + notKept
        : notKept;
  }

  private Targets open(ToLongFunction<Target> most, Function<Target, String> from) {
    return new Targets(targets.list().stream().filter(each -> room(each) > 0).toList(), most, from);
  }

  private Targets unfinished(KeyCursors cursors, String step, ToLongFunction<Target> most) {
    Function<Target, String> at = target -> cursors.at(target, step);
    List<Target> open = open(most, at).list();
    return new Targets(
        open.stream().filter(each -> !at.apply(each).equals(KeyCursors.END)).toList(), most, at);
  }

  private void count(List<LockedRow> deleted, CoOwners others) throws SQLException {
    deleted.forEach(this::count);
    others.credit(deleted);
  }

  private void count(LockedRow row) {
    changed.merge(row.owner(), 1L, Long::sum);
  }

  private long room(Target target) {
    return limit - changed.getOrDefault(target, 0L);
  }
}
