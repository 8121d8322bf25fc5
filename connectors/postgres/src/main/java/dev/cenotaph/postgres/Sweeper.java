package dev.cenotaph.postgres;

import dev.cenotaph.participant.Target;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToLongFunction;

/**
 * One batch of a sweep, inside the caller's transaction, once the join keys are recorded.
 *
 * <p>It locks a row before it changes it, and then looks again. It deletes only rows that nothing
 * refers to, so no foreign key's action ever reaches another row. It sends no statement to a table
 * in which it has found no row, because even that can fail.
 */
final class Sweeper {
  /** What the team's own triggers expect. The agent still bypasses row-level security. */
  private static final String SWEEPING =
      "SET LOCAL cenotaph.sweeping = on; SET LOCAL row_security = on; SET LOCAL search_path TO DEFAULT";

  /** A row that someone else has locked waits for the next try, so that other subjects need not. */
  private static final String LOCK =
      """
      SELECT w.n, found.* FROM w, LATERAL (
        SELECT t.tableoid::bigint, t.ctid::text %s AND %s AND NOT %s AND %s
        LIMIT w.room FOR UPDATE OF t SKIP LOCKED) found""";

  /** Read in the snapshot that finds the rows, so a late sweep spares a reopened subject's. */
  private static final String NOT_REOPENED =
      """
      %s <> coalesce((SELECT f.generation FROM cenotaph.fence f
        WHERE f.subject = w.subject COLLATE "C" AND NOT f.erased), -1)""";

  private static final String NOTE_ANONYMIZED =
      """
      INSERT INTO cenotaph.key SELECT %s, c.subject, c.generation, %s, 0 FROM ONLY %s t, LATERAL (%s) c
      WHERE %s ON CONFLICT DO NOTHING""";

  private final Sql sql;
  private final Schema schema;
  private final Targets targets;
  private final int limit;
  private final Map<Long, Table> tables = new HashMap<>();
  private final Map<Target, Long> changed = new HashMap<>();
  private final Claims claims = new Claims();
  private final OwnedRows left;
  private final Retention retention;

  /** No subject may be among the targets twice. */
  Sweeper(Sql sql, Schema schema, Targets targets, int limit, boolean byPlace) throws SQLException {
    this.sql = sql;
    this.schema = schema;
    this.targets = targets;
    this.limit = limit;
    Table.all(sql, schema).forEach(table -> tables.put(table.oid(), table));
    left = new OwnedRows(claims, OwnedRows.Scope.LEFT, byPlace);
    retention = new Retention(schema, claims, false);
  }

  /**
   * Returns how many of each target's rows were deleted, anonymized or left to their other owners.
   */
  Map<Target, Long> sweep() throws SQLException {
    sql.script(SWEEPING);
    for (PersonalTable table : schema.tables) {
      if (table.anonymizes() || table.links.size() > 1) {
        for (Link link : table.links) {
          cut(link);
        }
      }
    }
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
    return changed;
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
  private void cut(Link link) throws SQLException {
    PersonalTable table = link.table();
    String stays = table.anonymizes() ? "true" : claims.anyLive(table.linksOtherThan(link), "t");
    List<String> changes = new ArrayList<>();
    table.nulledWith(link).forEach(column -> changes.add(column.sql() + " = NULL"));
    if (link instanceof Link.Direct direct && direct.generation() != null) {
      changes.add(direct.generation().sql() + " = 1");
    }
    for (var part : LockedRow.byTable(lock(link, stays, this::room)).entrySet()) {
      String name = part.getKey().name();
      List<LockedRow> rows = part.getValue();
      Object places =
          table.anonymizes() ? noteAnonymized(link, name, rows) : LockedRow.places(rows);
      if (!changes.isEmpty()) {
        String update =
            "UPDATE ONLY %s t SET %s WHERE %s RETURNING %s"
                .formatted(
                    name,
                    String.join(", ", changes),
                    LockedRow.AT_PLACES,
                    Quote.all(
                        table.nulledWith(link), column -> "num_nulls(" + column.in("t") + ") = 1"));
        List<Boolean> emptied = sql.list(update, row -> row.getBoolean(1), places);
        if (emptied.size() < rows.size() || emptied.contains(false)) {
          throw new SQLException(
              "A trigger on " + name + " keeps the columns that must be set to null");
        }
      }
      rows.forEach(this::count);
    }
  }

  /** Files the rows under their erased owners, and returns their places. */
  private Object noteAnonymized(Link link, String name, List<LockedRow> rows) throws SQLException {
    PersonalTable table = link.table();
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
            claimsEndedWith(link),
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
    return ended.toString();
  }

  private void delete(Link link) throws SQLException {
    String free = ownerless(link) + " AND " + unreferred(link.table());
    for (var part : LockedRow.byTable(lock(link, free, this::room)).entrySet()) {
      String delete =
          "DELETE FROM ONLY %s t WHERE %s AND %s RETURNING t.ctid::text"
              .formatted(part.getKey().name(), LockedRow.AT_PLACES, free);
      Set<String> gone = new HashSet<>(sql.texts(delete, LockedRow.places(part.getValue())));
      part.getValue().stream().filter(row -> gone.contains(row.place())).forEach(this::count);
    }
  }

  /** What is left of a subject that still has room is a loop or a chain, which goes as a whole. */
  private void deleteLoops(List<Link> links) throws SQLException {
    List<LockedRow> rows = new ArrayList<>();
    for (Link link : links) {
      rows.addAll(lock(link, ownerless(link), target -> Long.MAX_VALUE));
    }
    CycleRemoval.delete(sql, schema, rows).forEach(this::count);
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

  private List<LockedRow> lock(Link link, String condition, ToLongFunction<Target> most)
      throws SQLException {
    List<Target> open = targets.list().stream().filter(target -> room(target) > 0).toList();
    String query =
        LOCK.formatted(
            left.from(link, link.table().name),
            link instanceof Link.Direct direct
                ? NOT_REOPENED.formatted(claims.generation(direct, "t"))
                : "true",
            retention.kept(link.table(), "t"),
            condition);
    Set<String> seen = new HashSet<>();
    List<LockedRow> rows =
        new Targets(open, most, targets.places())
            .query(
                sql,
                query,
                row -> {
                  Table table = tables.get(row.getLong(2));
                  if (table == null) {
                    throw new SQLException("A partition was added during the sweep");
                  }
                  return new LockedRow(table, row.getString(3), open.get(row.getInt(1)));
                });
    // Two erased owners of one row both find it.
    return rows.stream().filter(row -> seen.add(row.id())).toList();
  }

  private void count(LockedRow row) {
    changed.merge(row.owner(), 1L, Long::sum);
  }

  private long room(Target target) {
    return limit - changed.getOrDefault(target, 0L);
  }
}
