package dev.cenotaph.postgres.agent;

import com.google.common.base.Stopwatch;
import com.google.common.primitives.Longs;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.cenotaph.core.Positions;
import dev.cenotaph.core.ThreadLoop;
import dev.cenotaph.participant.Inspector;
import dev.cenotaph.participant.Target;
import dev.cenotaph.postgres.catalog.Faults;
import dev.cenotaph.postgres.catalog.Schema;
import dev.cenotaph.postgres.catalog.Sql;
import dev.cenotaph.postgres.sweep.SharedRows;
import dev.cenotaph.postgres.sweep.Sweeps;
import dev.cenotaph.postgres.sweep.Targets;
import dev.cenotaph.protocol.Generations;
import dev.cenotaph.protocol.Ids;
import dev.cenotaph.protocol.StoreFaults;
import dev.cenotaph.protocol.v1.StoreFault;
import java.io.Closeable;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes erased owners out of shared rows ahead of their sweeps. A policy can hide only a whole row,
 * so once the erasure may have been acknowledged, {@link SharedRowGuard} fails reads of the rest.
 *
 * <p>It has a thread of its own, because it must not wait for a pause to end, and the lease must
 * not wait for it. It changes nothing during a fault that attaching one more table may mend: the
 * owner that it would take off a row may be all that leads from the subject to that table.
 */
final class Unsharing implements Closeable {
  /**
   * Assignments to the state, for an install. With no report, the authority acknowledges a fence
   * once the running lease has ended.
   */
  static final String SPARE_READS =
      """
      spared_after = coalesce(spared_after, position), spared_until_ms = coalesce(spared_until_ms,
        CASE WHEN cenotaph.leased() THEN pg_sequence_last_value('cenotaph.lease') - cenotaph.epoch() ELSE 0 END)""";

  /** A subject's newer fence takes the place of the older one, whose rows reads must not see. */
  static final String UNLESS_REPLACING_UNCLEARED =
      """
      UPDATE cenotaph.state SET spared_until_ms = 0 WHERE EXISTS (SELECT FROM unnest(?::text[]) given (subject)
        WHERE (SELECT f.erased AND f.position <= spared_after AND NOT f.position <@ cleared
          FROM cenotaph.fence f WHERE f.subject = given.subject COLLATE "C"))""";

  /** A running store sweeps a kept row sooner than this. A reopening has moved the fence. */
  private static final String OVERDUE =
      """
      SELECT coalesce((SELECT f.position FROM cenotaph.fence f WHERE f.subject = e.subject), position)
      FROM (SELECT position FROM cenotaph.reminder WHERE due_ms < (SELECT cenotaph.now_ms() - 2000)
        ORDER BY due_ms DESC LIMIT 100000) due LEFT JOIN cenotaph.erasure e USING (position)""";

  private static final Duration BETWEEN_REVIEWS = Duration.ofMillis(500);

  /** Reviews use the sweeps' connection, so each rests this many times as long as it took. */
  private static final int REST_PER_REVIEW = 10;

  private static final Logger LOG = LoggerFactory.getLogger(Unsharing.class);
  private static final Duration BETWEEN_RETRIES = Duration.ofSeconds(2);
  private static final int SUBJECTS_PER_PASS = 2048;
  private static final int ROWS_PER_PASS = 4096;
  private static final int LEAST_ROWS_PER_SUBJECT = 32;

  /** An app's short transaction should not leave a row to fail reads until the next retry. */
  private static final int LOOKS_AT_LOCKED_ROWS = 5;

  private static final Duration BETWEEN_LOOKS = Duration.ofMillis(50);

  /** Enough to single out a bad subject. The rest of the batch waits for the next pass. */
  private static final int FAILURES_PER_PASS = 20;

  /** Each attach writes these rows anew. */
  private static final String RULES_VERSION =
      "SELECT concat(array_agg(xmin::text ORDER BY id)) FROM cenotaph.attached";

  private static final String FENCES =
      "SELECT subject, generation, position FROM cenotaph.fence WHERE position = ANY (?::bigint[]) AND generation > 1";

  private final Database.Link link;
  private final Drain drain;
  private final SweepGate gate;
  private final Sweeps sweeps;
  private final Inspector inspector;
  private final Supplier<Positions> unswept;
  private final ThreadLoop loop = new ThreadLoop("postgres-unsharing");

  /** The pass that has yet to begin. There is never more than one. */
  private final AtomicReference<@Nullable CompletableFuture<Long>> queued = new AtomicReference<>();

  private volatile Positions done = Positions.NONE;

  /** Those that failed, or whose rows were locked. They are tried again in turn. */
  private Positions stuck = Positions.NONE;

  /** The version of the rules, if they let no row be shared. */
  private volatile String unshareable = "";

  /** The erasures whose kept rows have fallen due, and wait for a sweep. */
  private volatile Positions overdue = Positions.NONE;

  private final AtomicBoolean mayReview = new AtomicBoolean(true);

  /** The newest fence for which reads are no longer spared. */
  private long refusedThrough = -1;

  private long lastReviewed;
  private int failuresLeft;
  private long lastRetried;
  private final Stopwatch sinceRetry = Stopwatch.createStarted();

  Unsharing(
      Database.Link link,
      Drain drain,
      SweepGate gate,
      Inspector inspector,
      Supplier<Positions> unswept) {
    this.link = link;
    this.drain = drain;
    this.gate = gate;
    sweeps = new Sweeps(gate::batch, Sweeps.Reach.SHARED, gate::fits);
    this.inspector = inspector;
    this.unswept = unswept;
  }

  /** Sees to it that a pass begins if one is needed, and waits so long for the fences after one. */
  void catchUp(Database.Link quick, long after, Sql.Work<Duration> howLong) {
    Stopwatch waited = Stopwatch.createStarted();
    Duration patience;
    try {
      if (todo().isEmpty() || !quick.transaction(this::canShare)) {
        return;
      }
      patience = quick.stepwise(howLong);
    } catch (IOException | RuntimeException e) {
      LOG.debug("Cannot yet look for shared rows: {}", e.getMessage());
      return;
    }
    long newestLeft;
    do {
      long leftNanos = patience.minus(waited.elapsed()).toNanos();
      newestLeft = nextPass().copy().completeOnTimeout(0L, leftNanos, TimeUnit.NANOSECONDS).join();
    } while (newestLeft > after && waited.elapsed().compareTo(patience) < 0);
  }

  /** Tells the database to spare reads none of these fences, and sees to it that reviews go on. */
  void refuseTheRest(Database.Link quick, long position) throws IOException {
    if (position != refusedThrough
        && !quick.transaction(sql -> sql.texts(RULES_VERSION)).contains(unshareable)) {
      quick.save("spared_after = NULL, spared_until_ms = NULL");
      refusedThrough = position;
    }
    if (mayReview.getAndSet(false)) {
      loop.execute(this::review);
    }
  }

  /** A repair may have brought in any subject's rows. */
  void startOver() {
    loop.execute(() -> done = Positions.NONE);
  }

  /**
   * Looks again, in turn, at the fences that were cleared and still wait for a sweep. A hidden row
   * may have gained a live owner, or a kept one may have fallen due.
   */
  private void review() {
    Stopwatch took = Stopwatch.createUnstarted();
    try {
      List<Long> due =
          link.holding(
              "cenotaph.reminder", timed(took, sql -> sql.list(OVERDUE, row -> row.getLong(1))));
      overdue = Positions.of(Longs.toArray(due));
      Positions next = inTurn(waiting().intersect(done), lastReviewed, SUBJECTS_PER_PASS);
      if (!next.isEmpty()) {
        lastReviewed = next.last();
        done = done.minus(link.acrossTables(timed(took, sql -> sharingAgain(sql, next))));
      }
    } catch (IOException | RuntimeException e) {
      LOG.debug("Cannot yet review shared rows: {}", e.getMessage());
    }
    Duration rest = BETWEEN_REVIEWS.plus(took.elapsed().multipliedBy(REST_PER_REVIEW));
    loop.schedule(rest, () -> mayReview.set(true));
  }

  /** It leaves out the wait for the connection. */
  private static <T> Sql.Work<T> timed(Stopwatch watch, Sql.Work<T> work) {
    return sql -> {
      watch.start();
      T result = work.run(sql);
      watch.stop();
      return result;
    };
  }

  private static Positions sharingAgain(Sql sql, Positions positions) throws SQLException {
    Map<Target, Long> fences = fences(sql, positions);
    Targets targets = Targets.of(List.copyOf(fences.keySet()));
    fences.keySet().retainAll(SharedRows.owners(sql, Schema.read(sql), targets));
    return Positions.of(Longs.toArray(fences.values()));
  }

  private static Positions inTurn(Positions all, long last, int most) {
    Positions later = all.minus(Positions.range(1, last));
    return (later.isEmpty() ? all : later).lowest(most);
  }

  private boolean canShare(Sql sql) throws SQLException {
    String version = sql.texts(RULES_VERSION).get(0);
    if (version.equals(unshareable)) {
      return false;
    }
    boolean canShare = SharedRows.canExist(Schema.read(sql));
    unshareable = canShare ? "" : version;
    return canShare;
  }

  private CompletableFuture<Long> nextPass() {
    CompletableFuture<Long> fresh = new CompletableFuture<>();
    CompletableFuture<Long> waiting = queued.compareAndExchange(null, fresh);
    if (waiting != null) {
      return waiting;
    }
    loop.execute(
        () -> {
          queued.set(null);
          fresh.complete(pass());
        });
    return fresh;
  }

  private Positions waiting() {
    return unswept.get().plus(overdue);
  }

  private Positions todo() {
    return waiting().minus(done);
  }

  /** Returns the newest fence for which another would do more at once, or 0. */
  private long pass() {
    Positions todo = todo();
    stuck = stuck.intersect(todo);
    Positions fresh = todo.minus(stuck).highest(SUBJECTS_PER_PASS);
    boolean retrying = !stuck.isEmpty() && sinceRetry.elapsed().compareTo(BETWEEN_RETRIES) >= 0;
    try {
      if ((fresh.isEmpty() && !retrying)
          || mayGainATable(inspector.survey().getFaultsList())
          || !gate.isOpen()) {
        return 0;
      }
    } catch (IOException | RuntimeException e) {
      LOG.debug("Cannot yet clear shared rows: {}", e.getMessage());
      return 0;
    }
    failuresLeft = FAILURES_PER_PASS;
    attempt(fresh);
    if (retrying) {
      retry();
    }
    Positions left = todo.minus(done).minus(stuck);
    return failuresLeft == 0 || left.isEmpty() ? 0 : left.last();
  }

  /** A view or a setting is no such fault. A full list may leave one out. */
  private static boolean mayGainATable(List<StoreFault> faults) {
    return faults.size() >= Faults.MOST
        || StoreFaults.stopping(faults).stream()
            .anyMatch(
                fault ->
                    fault.getKind() != StoreFault.Kind.BROKEN_FENCE
                        || fault.getMayHoldErasedRows());
  }

  /** Takes the next one in turn. Only if that stays stuck does the one after it have to wait. */
  private void retry() {
    Positions next = inTurn(stuck, lastRetried, 1);
    lastRetried = next.last();
    attempt(next);
    if (!stuck.intersect(next).isEmpty()) {
      sinceRetry.reset().start();
    }
  }

  /** A batch that fails is halved, so that one bad subject fails alone. */
  private void attempt(Positions positions) {
    if (positions.isEmpty() || failuresLeft == 0) {
      return;
    }
    try {
      unshare(positions);
    } catch (IOException | RuntimeException e) {
      failuresLeft--;
      if (positions.size() == 1) {
        LOG.debug("Cannot yet clear the shared rows of fence {}: {}", positions, e.getMessage());
        stuck = stuck.plus(positions);
      } else {
        Positions older = positions.lowest(positions.size() / 2);
        attempt(positions.minus(older));
        attempt(older);
      }
    }
  }

  private static Map<Target, Long> fences(Sql sql, Positions positions) throws SQLException {
    Map<Target, Long> fences = new HashMap<>();
    sql.followIndexes();
    sql.list(
        FENCES,
        row -> {
          long through = Generations.deadThrough(row.getLong(2));
          return fences.merge(
              new Target(Ids.escape(row.getString(1)), through), row.getLong(3), Math::max);
        },
        (Object) positions.stream().toArray());
    return fences;
  }

  private void unshare(Positions positions) throws IOException {
    Map<Target, Long> fences = link.acrossTables(sql -> fences(sql, positions));
    if (fences.isEmpty()) {
      done = done.plus(positions);
      return;
    }
    drain.await(fences);
    List<Target> sharing = owners(List.copyOf(fences.keySet()));
    Positions more = Positions.NONE;
    Positions locked = Positions.NONE;
    for (int look = 1; !sharing.isEmpty(); look++) {
      int limit = Math.max(LEAST_ROWS_PER_SUBJECT, ROWS_PER_PASS / sharing.size());
      long[] changed = sweeps.sweep(sharing, limit);
      List<Target> left = owners(sharing);
      more = Positions.NONE;
      locked = Positions.NONE;
      for (Target each : left) {
        Positions its = Positions.of(fences.getOrDefault(each, 0L));
        more = more.plus(its);
        locked = changed[sharing.indexOf(each)] == 0 ? locked.plus(its) : locked;
      }
      if (stuck.containsAll(locked) || look == LOOKS_AT_LOCKED_ROWS) {
        break;
      }
      Uninterruptibles.sleepUninterruptibly(BETWEEN_LOOKS);
      sharing = left;
    }
    stuck = stuck.minus(positions).plus(locked);
    done = done.plus(positions.minus(more));
  }

  private List<Target> owners(List<Target> targets) throws IOException {
    return link.acrossTables(
        sql -> List.copyOf(SharedRows.owners(sql, Schema.read(sql), Targets.of(targets))));
  }

  @Override
  public void close() {
    loop.shutDown();
  }
}
