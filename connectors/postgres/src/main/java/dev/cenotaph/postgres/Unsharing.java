package dev.cenotaph.postgres;

import com.google.common.base.Stopwatch;
import dev.cenotaph.core.Positions;
import dev.cenotaph.core.ThreadLoop;
import dev.cenotaph.participant.Inspector;
import dev.cenotaph.participant.Target;
import dev.cenotaph.protocol.Generations;
import dev.cenotaph.protocol.StoreFaults;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes erased owners out of shared rows ahead of their sweeps. A policy can hide only a whole row,
 * so until then the other owners see the erased id and the columns to be anonymized.
 *
 * <p>It has a thread of its own, because it must not wait for a pause to end, and the lease must
 * not wait for it. Like a sweep, it changes nothing during a fault: the link that it would cut may
 * be all that leads from the subject to a table that is not yet attached.
 */
final class Unsharing implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(Unsharing.class);
  private static final Duration BETWEEN_RETRIES = Duration.ofSeconds(2);
  private static final int SUBJECTS_PER_PASS = 512;
  private static final int ROWS_PER_PASS = 4096;
  private static final int LEAST_ROWS_PER_SUBJECT = 128;

  private static final String FENCES =
      "SELECT subject, generation, position FROM cenotaph.fence WHERE position = ANY (?::bigint[]) AND generation > 1";

  private final Database.Link link;
  private final Drain drain;
  private final Sweeps sweeps;
  private final Inspector inspector;
  private final Supplier<Positions> unswept;
  private final ThreadLoop loop = new ThreadLoop("postgres-unsharing");

  /** The pass that has yet to begin. There is never more than one. */
  private final AtomicReference<@Nullable CompletableFuture<Boolean>> queued =
      new AtomicReference<>();

  private volatile Positions done = Positions.NONE;

  /** Those that failed, or whose rows were locked. They are tried again one at a time. */
  private Positions stuck = Positions.NONE;

  private long lastRetried;
  private final Stopwatch sinceRetry = Stopwatch.createStarted();

  Unsharing(
      Database.Link link,
      Drain drain,
      Sweeps sweeps,
      Inspector inspector,
      Supplier<Positions> unswept) {
    this.link = link;
    this.drain = drain;
    this.sweeps = sweeps;
    this.inspector = inspector;
    this.unswept = unswept;
  }

  /** Sees to it that a pass begins if one is needed, and waits so long for it. */
  void catchUp(Database.Link quick, Duration patience) {
    try {
      if (todo().isEmpty() || !SharedRows.canExist(quick.transaction(Schema::read))) {
        return;
      }
    } catch (IOException | RuntimeException e) {
      LOG.debug("Cannot yet look for shared rows: {}", e.getMessage());
      return;
    }
    CompletableFuture<Boolean> fresh = new CompletableFuture<>();
    CompletableFuture<Boolean> waiting = queued.compareAndExchange(null, fresh);
    if (waiting == null) {
      loop.execute(
          () -> {
            queued.set(null);
            pass();
            fresh.complete(true);
          });
    }
    (waiting == null ? fresh : waiting)
        .copy()
        .completeOnTimeout(false, patience.toNanos(), TimeUnit.NANOSECONDS)
        .join();
  }

  private Positions todo() {
    return unswept.get().minus(done);
  }

  private void pass() {
    Positions todo = todo();
    stuck = stuck.intersect(todo);
    Positions fresh = todo.minus(stuck).highest(SUBJECTS_PER_PASS);
    Positions retry = nextRetry();
    try {
      if (fresh.plus(retry).isEmpty()
          || !StoreFaults.stopping(inspector.survey().getFaultsList()).isEmpty()) {
        return;
      }
    } catch (IOException | RuntimeException e) {
      LOG.debug("Cannot yet clear shared rows: {}", e.getMessage());
      return;
    }
    attempt(fresh);
    attempt(retry);
  }

  private Positions nextRetry() {
    if (sinceRetry.elapsed().compareTo(BETWEEN_RETRIES) < 0) {
      return Positions.NONE;
    }
    sinceRetry.reset().start();
    Positions later = stuck.minus(Positions.range(1, lastRetried));
    Positions next = (later.isEmpty() ? stuck : later).lowest(1);
    lastRetried = next.isEmpty() ? 0 : next.last();
    return next;
  }

  /** A batch that fails is halved, so that one bad subject fails alone. */
  private void attempt(Positions positions) {
    if (positions.isEmpty()) {
      return;
    }
    try {
      unshare(positions);
    } catch (IOException | RuntimeException e) {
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

  private void unshare(Positions positions) throws IOException {
    Map<Target, Long> fences = new HashMap<>();
    link.acrossTables(
        sql -> {
          sql.followIndexes();
          return sql.list(
              FENCES,
              row -> {
                long through = Generations.deadThrough(row.getLong(2));
                return fences.merge(
                    new Target(row.getString(1), through), row.getLong(3), Math::max);
              },
              (Object) positions.stream().toArray());
        });
    if (fences.isEmpty()) {
      done = done.plus(positions);
      return;
    }
    drain.await(fences);
    List<Target> sharing = owners(List.copyOf(fences.keySet()), false);
    Positions more = Positions.NONE;
    Positions locked = Positions.NONE;
    if (!sharing.isEmpty()) {
      int limit = Math.max(LEAST_ROWS_PER_SUBJECT, ROWS_PER_PASS / sharing.size());
      long[] changed = sweeps.sweep(sharing, limit);
      for (Target left : owners(sharing, true)) {
        Positions its = Positions.of(fences.getOrDefault(left, 0L));
        more = more.plus(its);
        locked = changed[sharing.indexOf(left)] == 0 ? locked.plus(its) : locked;
      }
    }
    stuck = stuck.minus(positions).plus(locked);
    done = done.plus(positions.minus(more));
  }

  private List<Target> owners(List<Target> targets, boolean recorded) throws IOException {
    return link.acrossTables(
        sql -> SharedRows.owners(sql, Schema.read(sql), Targets.of(targets), recorded));
  }

  @Override
  public void close() {
    loop.shutDown();
  }
}
