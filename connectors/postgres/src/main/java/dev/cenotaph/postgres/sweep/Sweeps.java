package dev.cenotaph.postgres.sweep;

import dev.cenotaph.participant.Target;
import dev.cenotaph.postgres.agent.Database;
import dev.cenotaph.postgres.agent.ErasureRecord;
import dev.cenotaph.postgres.catalog.ReservedIds;
import dev.cenotaph.postgres.catalog.Schema;
import dev.cenotaph.postgres.catalog.Sql;
import dev.cenotaph.postgres.catalog.UndatedRows;
import java.io.IOException;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A sweep's two transactions: the join keys first, and then a batch of rows. One thread only. */
public final class Sweeps {
  /**
   * Rows inserted so far into tables that no sweep reaches. It is empty if no sweep can add any.
   */
  private static final String INSERTED_ELSEWHERE =
      """
      SELECT format('%I.%I', schemaname, relname), n_tup_ins FROM pg_catalog.pg_stat_xact_user_tables
      WHERE (SELECT cenotaph_private.sweep_runs_triggers())
        AND n_tup_ins > 0 AND schemaname <> 'cenotaph' AND relid NOT IN (SELECT relation FROM cenotaph.member)
        AND coalesce(pg_partition_root(relid), relid)::text NOT IN (TABLE cenotaph.accepted)""";

  private static final String AWAITS_REOPENING =
      """
      SELECT FROM w WHERE through < 9223372036854775807 AND EXISTS (SELECT FROM cenotaph.dating)
        AND NOT EXISTS (SELECT FROM cenotaph.fence f WHERE f.subject = w.subject AND generation > through)""";

  private final Database.Link link;
  private final ErasureRecord record;
  private final Sweeper.Reach reach;

  /**
   * Those whose last batch was full. Recording all their keys again for each would be quadratic.
   */
  private final KeyCursors underWay = new KeyCursors();

  /** It serves the batches that have no keys to record. One that finds it outdated rolls back. */
  private @Nullable Schema lastRead;

  public Sweeps(Database.Link link, ErasureRecord record, Sweeper.Reach reach) {
    this.reach = reach;
    this.link = link;
    this.record = record;
  }

  public long[] sweep(List<Target> asked, int limit) throws IOException {
    Map<String, Target> widest = new LinkedHashMap<>();
    for (Target target : asked) {
      widest.merge(
          target.subject(),
          target,
          (a, b) -> a.throughGeneration() > b.throughGeneration() ? a : b);
    }
    Targets targets = Targets.of(List.copyOf(widest.values()));
    KeyCursors cursors = underWay.take(targets.list());
    Targets fresh = Targets.of(targets.list().stream().filter(each -> !cursors.has(each)).toList());
    Map<Target, Long> changed = batch(targets, fresh, limit, cursors);
    changed.forEach(
        (target, rows) -> {
          if (rows >= limit) {
            underWay.keep(target, cursors);
          }
        });
    long[] counts = new long[asked.size()];
    for (int i = 0; i < counts.length; i++) {
      Long rows = changed.remove(widest.get(asked.get(i).subject()));
      counts[i] = rows == null ? 0 : rows;
    }
    return counts;
  }

  /**
   * Sweeps the rows at the targets' places, which an index may not lead to, and drops the hints.
   */
  public long sweepPlaces(Targets targets) throws IOException {
    Map<Target, Long> changed = batch(targets, targets, Integer.MAX_VALUE, null);
    link.acrossTables(
        sql -> {
          JoinKeys.dropHints(sql, targets.subjects());
          return true;
        });
    return changed.values().stream().mapToLong(Long::longValue).sum();
  }

  /** With no cursors, it looks at the targets' places. */
  private Map<Target, Long> batch(
      Targets targets, Targets unrecorded, int limit, @Nullable KeyCursors cursors)
      throws IOException {
    boolean byPlace = cursors == null;
    if (lastRead == null || !unrecorded.list().isEmpty()) {
      lastRead = link.acrossTables(sql -> recordKeys(sql, targets, unrecorded, cursors));
    }
    Schema schema = lastRead;
    return link.acrossTables(
        sql -> {
          requireDated(sql, targets);
          ReservedIds.requireUnambiguous(sql, schema, targets.subjects());
          Map<String, Long> before = insertedElsewhere(sql);
          Sweeper sweeper = new Sweeper(sql, schema, targets, limit, cursors);
          sql.followIndexes();
          Map<Target, Long> changed = sweeper.sweep(reach);
          if (!byPlace && reach == Sweeper.Reach.ALL) {
            sweeper.requireUnblocked();
          }
          // A trigger may have changed other rows, and kept those that were to go.
          if (sql.holds("SELECT pg_catalog.pg_current_xact_id_if_assigned() IS NOT NULL")) {
            // This restores the search path, under which the next query was planned.
            schema.requireCurrent(sql);
            requireNoCopies(before, insertedElsewhere(sql));
          }
          return changed;
        });
  }

  private Schema recordKeys(Sql sql, Targets targets, Targets fresh, @Nullable KeyCursors cursors)
      throws SQLException, IOException {
    requireDated(sql, targets);
    Schema read = Schema.read(sql);
    Targets unrecorded = fresh;
    if (lastRead != null && lastRead.differsFrom(read)) {
      // A new join has keys that the sweeps under way have not recorded.
      unrecorded = targets;
      underWay.clear();
      if (cursors != null) {
        cursors.clear();
      }
    }
    sql.followIndexes();
    JoinKeys.recoverHints(sql, read, unrecorded);
    FormerKeys.dropUnused(sql, read, unrecorded);
    if (reach == Sweeper.Reach.ALL) {
      // A subscriber takes the note for a sign that it need apply no more updates to kept rows.
      ErasureRecord.noteErasures(sql, read, unrecorded);
    }
    JoinKeys.record(sql, read, unrecorded, cursors == null);
    record.add(sql, read);
    return read;
  }

  private static void requireDated(Sql sql, Targets targets) throws SQLException, IOException {
    if (!targets.query(sql, AWAITS_REOPENING, row -> true).isEmpty()) {
      throw new IOException("Waiting for the reopening, which decides whose the rows are");
    }
    UndatedRows.requireNone(sql, targets.subjects());
  }

  private static Map<String, Long> insertedElsewhere(Sql sql) throws SQLException {
    Map<String, Long> inserted = new HashMap<>();
    sql.list(
        INSERTED_ELSEWHERE, row -> inserted.merge(row.getString(1), row.getLong(2), Long::sum));
    return inserted;
  }

  private static void requireNoCopies(Map<String, Long> before, Map<String, Long> after)
      throws IOException {
    for (var table : after.entrySet()) {
      if (table.getValue() > before.getOrDefault(table.getKey(), 0L)) {
        throw new IOException(
            "A trigger or rule would add rows to %s, which no sweep reaches. List it in \"tables\", or in \"accept\" if those rows hold nothing personal, and attach again"
                .formatted(table.getKey()));
      }
    }
  }
}
