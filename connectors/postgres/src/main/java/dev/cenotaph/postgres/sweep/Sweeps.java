package dev.cenotaph.postgres.sweep;

import com.google.common.collect.Maps;
import dev.cenotaph.participant.Target;
import dev.cenotaph.postgres.catalog.Schema;
import dev.cenotaph.postgres.catalog.Sql;
import dev.cenotaph.postgres.catalog.UndatedRows;
import dev.cenotaph.postgres.model.PersonalTable;
import java.io.IOException;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs each batch of a sweep in a transaction, with the checks around it. One thread only. */
public final class Sweeps {
  /** Which of a subject's rows a batch deals with. */
  public enum Reach {
    ALL,
    /** Those that apps see. They are credited to the sweep that takes the rest. */
    SHARED
  }

  /** Returns once some subjects may be swept, or throws. */
  public interface Clearance {
    void await(List<Target> targets) throws IOException;
  }

  /** Opens a transaction that has locked the tables. */
  public interface Transactions {
    Map<Target, Long> run(Sql.Work<Map<Target, Long>> work) throws IOException;
  }

  /**
   * Rows written so far to tables that no sweep reaches. It is empty if no sweep can write any.
   * Where the server keeps no count, a writer's lock counts as one.
   */
  private static final String WRITTEN_ELSEWHERE =
      """
      SELECT c.oid::regclass::text, CASE WHEN relkind = 'f' OR NOT current_setting('track_counts')::boolean THEN 1
        ELSE pg_stat_get_xact_tuples_inserted(c.oid) + pg_stat_get_xact_tuples_updated(c.oid) END
      FROM pg_class c WHERE (SELECT cenotaph_private.sweep_runs_triggers()) AND c.oid >= 16384 AND relkind IN ('r', 'f')
        AND (relkind = 'r' AND current_setting('track_counts')::boolean
          OR c.oid IN (SELECT relation FROM pg_locks WHERE pid = pg_backend_pid() AND mode = 'RowExclusiveLock'))
        AND relnamespace <> 'cenotaph'::regnamespace AND c.oid NOT IN (SELECT relation FROM cenotaph.member)
        AND coalesce(pg_partition_root(c.oid), c.oid)::text NOT IN (TABLE cenotaph.accepted)""";

  private static final String AWAITS_REOPENING =
      """
      SELECT FROM w WHERE through < 9223372036854775807 AND EXISTS (SELECT FROM cenotaph.dating)
        AND NOT EXISTS (SELECT FROM cenotaph.fence f WHERE f.subject = w.subject AND generation > through)""";

  private static final Logger LOG = LoggerFactory.getLogger(Sweeps.class);
  private static final int MOST_ROUNDS_FOR_A_LOOP = 64;

  private final Transactions transactions;
  private final Reach reach;
  private final Predicate<PersonalTable> fits;

  /** Those whose last batch was full. */
  private final Set<Target> underWay = new HashSet<>();

  /** It serves the later batches of a large sweep. One that finds it outdated rolls back. */
  private @Nullable Schema lastRead;

  /** See {@link Sweeper#inTheWay}. It is of the last batch. */
  private Set<Target> inTheWay = Set.of();

  private boolean wasWatched;

  public Sweeps(Transactions transactions, Reach reach) {
    this(transactions, reach, table -> true);
  }

  /** A batch changes only the tables that pass the test once its transaction has begun. */
  public Sweeps(Transactions transactions, Reach reach, Predicate<PersonalTable> fits) {
    this.fits = fits;
    this.transactions = transactions;
    this.reach = reach;
  }

  public long[] sweep(List<Target> asked, int limit) throws IOException {
    Map<String, Target> widest = widest(asked);
    List<Target> targets = List.copyOf(widest.values());
    boolean resumed = underWay.containsAll(targets);
    targets.forEach(underWay::remove);
    Map<Target, Long> changed = batch(Targets.of(targets), Set.of(), limit, resumed);
    underWay.addAll(Maps.filterValues(changed, rows -> rows >= limit).keySet());
    long[] counts = new long[asked.size()];
    for (int i = 0; i < counts.length; i++) {
      Long rows = changed.remove(widest.get(asked.get(i).subject()));
      counts[i] = rows == null ? 0 : rows;
    }
    return counts;
  }

  /**
   * For straight after {@link #sweep}. A loop of foreign keys can run through several erased
   * subjects' rows, and goes only in one statement. So those subjects join the batch, and their own
   * sweeps report their rows later. Returns how many more rows of each target went.
   */
  public Map<Target, Long> sweepLoops(List<Target> asked, int limit, Clearance clearance) {
    Map<String, Target> all = widest(asked);
    Set<Target> guests = new HashSet<>();
    Map<Target, Long> changed = new HashMap<>();
    try {
      for (int round = 0; round < MOST_ROUNDS_FOR_A_LOOP; round++) {
        List<Target> more =
            inTheWay.stream().filter(each -> !all.containsKey(each.subject())).toList();
        if (more.isEmpty()) {
          break;
        }
        clearance.await(more);
        all.putAll(widest(more));
        guests.addAll(more);
        batch(Targets.of(List.copyOf(all.values())), guests, limit, false)
            .forEach((target, rows) -> changed.merge(target, rows, Long::sum));
      }
    } catch (IOException e) {
      // The other subject's own sweep meets the same error, and reports it.
      LOG.debug("Cannot yet sweep a loop through several subjects' rows: {}", e.getMessage());
    }
    return changed;
  }

  private static Map<String, Target> widest(List<Target> targets) {
    Map<String, Target> widest = new LinkedHashMap<>();
    for (Target target : targets) {
      widest.merge(
          target.subject(),
          target,
          (a, b) -> a.throughGeneration() > b.throughGeneration() ? a : b);
    }
    return widest;
  }

  /** Sweeps the rows at each target's places, which an index may not lead to. */
  public long sweepPlaces(Map<Target, Set<String>> places) throws IOException {
    return batch(Targets.at(places), Set.of(), Integer.MAX_VALUE, false).values().stream()
        .mapToLong(Long::longValue)
        .sum();
  }

  private Map<Target, Long> batch(Targets targets, Set<Target> guests, int limit, boolean resumed)
      throws IOException {
    Map<Target, Long> changed;
    do {
      // Each table that lacks the trigger which watches sweeps gets it in a transaction of its own.
      changed =
          transactions.run(
              sql -> {
                wasWatched = !sql.holds("SELECT cenotaph_private.watch_one()");
                return wasWatched ? batch(sql, targets, guests, limit, resumed) : Map.of();
              });
    } while (!wasWatched);
    return changed;
  }

  private Map<Target, Long> batch(
      Sql sql, Targets targets, Set<Target> guests, int limit, boolean resumed)
      throws SQLException, IOException {
    requireDated(sql, targets);
    Schema schema = resumed && lastRead != null ? lastRead : Schema.read(sql);
    lastRead = schema;
    Map<String, Long> before = writtenElsewhere(sql);
    Sweeper sweeper = new Sweeper(sql, schema, targets, limit);
    Map<Target, Long> changed;
    try {
      changed = sweeper.sweep(reach, fits, resumed);
    } catch (SQLException e) {
      throw TeamErrors.withoutValues(e);
    }
    inTheWay = sweeper.inTheWay;
    Credits.add(sql, Maps.filterKeys(changed, guests::contains));
    if (!targets.byPlace() && reach == Reach.ALL && guests.isEmpty()) {
      sweeper.requireUnblocked();
    }
    // A trigger may have changed other rows, and kept those that were to go.
    if (sql.holds("SELECT pg_catalog.pg_current_xact_id_if_assigned() IS NOT NULL")) {
      // This restores the search path, under which the next query was planned.
      schema.requireCurrent(sql);
      requireNoCopies(before, writtenElsewhere(sql));
    }
    return changed;
  }

  private static void requireDated(Sql sql, Targets targets) throws SQLException, IOException {
    if (!targets.query(sql, AWAITS_REOPENING, row -> true).isEmpty()) {
      throw new IOException("Waiting for the reopening, which decides whose the rows are");
    }
    UndatedRows.requireNone(sql, targets.subjects());
  }

  private static Map<String, Long> writtenElsewhere(Sql sql) throws SQLException {
    Map<String, Long> written = new HashMap<>();
    sql.list(WRITTEN_ELSEWHERE, row -> written.merge(row.getString(1), row.getLong(2), Long::sum));
    return written;
  }

  private static void requireNoCopies(Map<String, Long> before, Map<String, Long> after)
      throws IOException {
    for (var table : after.entrySet()) {
      if (table.getValue() > before.getOrDefault(table.getKey(), 0L)) {
        throw new IOException(
            "A trigger or rule would write to %s, which no sweep reaches. List it in \"tables\", or in \"accept\" if those rows hold nothing personal, and attach again"
                .formatted(table.getKey()));
      }
    }
  }
}
