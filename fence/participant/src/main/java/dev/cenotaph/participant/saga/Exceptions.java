package dev.cenotaph.participant.saga;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Ints;
import dev.cenotaph.core.Loop;
import dev.cenotaph.core.Positions;
import dev.cenotaph.protocol.v1.Observation;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The erasures that are huge or keep failing, and when each is next swept. Gate loop only.
 *
 * <p>Those that have not failed have a line of their own, and take turns with the others.
 *
 * <p>Of those that find no room only the position is kept, since the fence log has the rest. They
 * are parked, and tried again in rounds that are the longest back-off apart.
 */
final class Exceptions {
  private static final Logger LOG = LoggerFactory.getLogger(Exceptions.class);
  private static final int BATCH = 64;

  /** Retries that succeed double their batch up to this, so a store that returns gets few calls. */
  private static final int MOST_RETRIES_AT_ONCE = 512;

  /** Each failing subject costs two calls, which those that are getting on have to wait for. */
  private static final int FAILING_BATCH_WHILE_OTHERS_WAIT = 4;

  private static final int MOST = 100_000;

  /** Less, so that a huge subject that is getting on is not parked behind those that are not. */
  private static final int MOST_FAILING = MOST / 2;

  /**
   * After this many failures, which take three seconds, an erasure counts as stuck and no longer
   * keeps the node in quarantine.
   */
  private static final int STUCK_AFTER_FAILURES = 6;

  private static final Duration FIRST_BACKOFF = Duration.ofMillis(100);
  private static final int MAX_DOUBLINGS = 8;

  private final Loop loop;
  private final Receipts receipts;
  private final SweepCounts counts;
  private final Quarantine quarantine;
  private final Consumer<Positions> withdrawn;
  private final Queue<Sweep> gettingOn = new ArrayDeque<>();
  private final Queue<Sweep> failing =
      new PriorityQueue<>(
          Comparator.<Sweep>comparingLong(sweep -> sweep.dueAt)
              .thenComparingLong(sweep -> sweep.position));

  /**
   * The one that has failed most does not wait its turn. Among thousands, none would otherwise fail
   * often enough for an alert until much later.
   */
  private @Nullable Sweep mostFailed;

  /** The parked positions that wait for the next round, and those left in the present one. */
  private Positions parked = Positions.NONE;

  private Positions round = Positions.NONE;
  private long nextRoundAt;
  private boolean roundWentLast;
  private boolean gettingOnWentLast;
  private int uncommittedWithdrawals;
  private int retriesAtOnce = BATCH;

  /** Whether the last retries filled their batch, and nothing has failed since. */
  private boolean recovering;

  /** {@code withdrawn} is told of stuck erasures once their withdrawal is committed. */
  Exceptions(
      Loop loop,
      Receipts receipts,
      SweepCounts counts,
      Quarantine quarantine,
      Consumer<Positions> withdrawn) {
    this.loop = loop;
    this.receipts = receipts;
    this.counts = counts;
    this.quarantine = quarantine;
    this.withdrawn = withdrawn;
  }

  int size() {
    return Ints.saturatedCast(waiting() + parked.size() + round.size());
  }

  Positions positions() {
    List<Sweep> waiting = Stream.concat(gettingOn.stream(), failing.stream()).toList();
    return Sweep.positionsOf(waiting).plus(parked).plus(round);
  }

  private int waiting() {
    return gettingOn.size() + failing.size();
  }

  /** Whether the authority has yet to commit the withdrawal of a stuck erasure. */
  boolean withdrawing() {
    return uncommittedWithdrawals > 0;
  }

  /** Ends every back-off. */
  void hurry() {
    List<Sweep> all = new ArrayList<>(failing);
    failing.clear();
    all.forEach(sweep -> sweep.dueAt = loop.nanos());
    failing.addAll(all);
    nextRoundAt = loop.nanos();
  }

  boolean anyDue() {
    return !gettingOn.isEmpty() || anyFailingDue();
  }

  private boolean anyFailingDue() {
    return isDue(failing.peek());
  }

  private boolean isDue(@Nullable Sweep sweep) {
    return sweep != null && sweep.dueAt - loop.nanos() <= 0;
  }

  /**
   * Removes one pass's worth of the parked ones, unless it is the others' turn. The caller reads
   * them from the fence log, and hands them to {@link #unparked}.
   */
  Positions takeParked() {
    if (round.isEmpty() && !parked.isEmpty() && nextRoundAt - loop.nanos() <= 0) {
      round = parked;
      parked = Positions.NONE;
    }
    roundWentLast = !round.isEmpty() && !(roundWentLast && anyDue());
    Positions batch = roundWentLast ? round.lowest(failingBatch()) : Positions.NONE;
    round = round.minus(batch);
    return batch;
  }

  /** They have waited as long as any, so another failure counts as one of many. */
  static List<Sweep> unparked(List<Sweep> sweeps) {
    sweeps.forEach(sweep -> sweep.failures = MAX_DOUBLINGS);
    return sweeps;
  }

  /** Removes one pass's worth of those that are due. */
  List<Sweep> takeDue() {
    List<Sweep> due = new ArrayList<>();
    gettingOnWentLast = !gettingOn.isEmpty() && !(gettingOnWentLast && anyFailingDue());
    if (gettingOnWentLast) {
      while (due.size() < BATCH && !gettingOn.isEmpty()) {
        due.add(gettingOn.remove());
      }
    } else {
      retriesAtOnce = recovering ? Math.min(2 * retriesAtOnce, MOST_RETRIES_AT_ONCE) : BATCH;
      if (isDue(mostFailed) && failing.remove(mostFailed)) {
        due.add(requireNonNull(mostFailed));
      }
      while (due.size() < failingBatch() && anyFailingDue()) {
        due.add(failing.remove());
      }
      if (due.contains(mostFailed)) {
        mostFailed = null;
      }
      recovering = due.size() == retriesAtOnce;
    }
    return due;
  }

  private int failingBatch() {
    return gettingOn.isEmpty() ? retriesAtOnce : FAILING_BATCH_WHILE_OTHERS_WAIT;
  }

  /** A huge or untried subject goes to the back of its line, and a failing one backs off. */
  void retryLater(List<Sweep> sweeps) {
    Sweep worthLogging = null;
    List<Sweep> stuck = new ArrayList<>();
    List<Sweep> others = new ArrayList<>();
    for (Sweep sweep : sweeps) {
      sweep.dueAt = loop.nanos();
      if (sweep.error != null) {
        Duration backoff = backoff(hasRoom(sweep) ? sweep.failures : MAX_DOUBLINGS);
        sweep.dueAt += backoff.toNanos();
        receipts.failed(sweep.position, sweep.error, loop.epochMillis() + backoff.toMillis());
        receipts.foundNewer(sweep.position, sweep.newerRows);
        worthLogging = Integer.bitCount(++sweep.failures) == 1 ? sweep : worthLogging;
      }
      (isStuck(sweep) ? stuck : others).add(sweep);
    }
    keep(others);
    if (!stuck.isEmpty()) {
      withdraw(stuck);
    }
    if (worthLogging != null) {
      LOG.warn(
          "Erasure {} has failed {} times: {}",
          worthLogging.position,
          worthLogging.failures,
          worthLogging.error);
    }
    if (sweeps.stream().anyMatch(sweep -> sweep.error != null)) {
      recovering = false;
      retriesAtOnce = BATCH;
      receipts.flush();
    }
  }

  private static Duration backoff(int failures) {
    return FIRST_BACKOFF.multipliedBy(1L << Math.min(failures, MAX_DOUBLINGS));
  }

  private boolean hasRoom(Sweep sweep) {
    return waiting() < (sweep.error == null ? MOST : MOST_FAILING);
  }

  private void keep(List<Sweep> sweeps) {
    List<Sweep> overflow = new ArrayList<>();
    for (Sweep sweep : sweeps) {
      Queue<Sweep> line = sweep.error == null ? gettingOn : failing;
      if (!hasRoom(sweep)) {
        overflow.add(sweep);
        continue;
      }
      line.add(sweep);
      if (sweep.error != null && (mostFailed == null || sweep.failures > mostFailed.failures)) {
        mostFailed = sweep;
      }
    }
    if (overflow.isEmpty()) {
      return;
    }
    if (parked.isEmpty()) {
      nextRoundAt = loop.nanos() + backoff(MAX_DOUBLINGS).toNanos();
    }
    overflow.forEach(counts::forgotten);
    parked = parked.plus(Sweep.positionsOf(overflow));
  }

  private boolean isStuck(Sweep sweep) {
    if (onlyNewerRowsLeft(sweep)) {
      return quarantine.positions().contains(sweep.position)
          || receipts.confirmed().contains(sweep.position);
    }
    return sweep.error != null
        && sweep.failures >= STUCK_AFTER_FAILURES
        && (quarantine.excusable().contains(sweep.position)
            || receipts.confirmed().contains(sweep.position));
  }

  /** Such an erasure waits for an operator, so the node must serve the others meanwhile. */
  private static boolean onlyNewerRowsLeft(Sweep sweep) {
    return sweep.newerRows > 0;
  }

  /**
   * Withdraws the confirmations of stuck erasures, which become partial again. The fence still
   * hides their rows. They are not retried until the withdrawal is committed, or a new confirmation
   * could overtake it.
   */
  private void withdraw(List<Sweep> stuck) {
    Positions positions = Sweep.positionsOf(stuck);
    uncommittedWithdrawals++;
    receipts.observe(
        Observation.newBuilder().setStuck(positions.toMessage()),
        () -> {
          uncommittedWithdrawals--;
          quarantine.release(
              Sweep.positionsOf(stuck.stream().filter(Exceptions::onlyNewerRowsLeft).toList()));
          withdrawn.accept(positions);
          keep(stuck);
        });
  }
}
