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
  private static final Comparator<Sweep> DUE_FIRST =
      Comparator.<Sweep>comparingLong(sweep -> sweep.dueAt)
          .thenComparingLong(sweep -> sweep.position);

  private final Loop loop;
  private final Receipts receipts;
  private final SweepCounts counts;
  private final Quarantine quarantine;
  private final Consumer<Positions> withdrawn;
  private final Line gettingOn = new Line(new ArrayDeque<>());
  private final Line failing = new Line(new PriorityQueue<>(DUE_FIRST));

  /** Those that the store has asked to be left alone for a time. They then join the first line. */
  private final Queue<Sweep> paused = new PriorityQueue<>(DUE_FIRST);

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
    List<Sweep> waiting =
        Stream.of(gettingOn.sweeps, failing.sweeps, paused).flatMap(Queue::stream).toList();
    return Sweep.positionsOf(waiting).plus(parked).plus(round);
  }

  private int waiting() {
    return gettingOn.sweeps.size() + failing.sweeps.size() + paused.size();
  }

  /** Whether the authority has yet to commit the withdrawal of a stuck erasure. */
  boolean withdrawing() {
    return uncommittedWithdrawals > 0;
  }

  /** Ends every back-off. */
  void hurry() {
    gettingOn.sweeps.addAll(paused);
    paused.clear();
    List<Sweep> all = new ArrayList<>(failing.sweeps);
    failing.sweeps.clear();
    all.forEach(sweep -> sweep.dueAt = loop.nanos());
    failing.sweeps.addAll(all);
    nextRoundAt = loop.nanos();
  }

  boolean anyDue() {
    return !gettingOn.sweeps.isEmpty() || isDue(paused.peek()) || anyFailingDue();
  }

  private boolean anyFailingDue() {
    return isDue(failing.sweeps.peek());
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
    Positions batch =
        roundWentLast ? round.lowest(failing.nextBatch(failingBatch())) : Positions.NONE;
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
    while (isDue(paused.peek())) {
      gettingOn.sweeps.add(paused.remove());
    }
    List<Sweep> due = new ArrayList<>();
    gettingOnWentLast = !gettingOn.sweeps.isEmpty() && !(gettingOnWentLast && anyFailingDue());
    if (gettingOnWentLast) {
      gettingOn.fill(due, BATCH, this::isDue);
    } else {
      if (isDue(mostFailed) && failing.sweeps.remove(mostFailed)) {
        due.add(requireNonNull(mostFailed));
      }
      failing.fill(due, failingBatch(), this::isDue);
      if (due.contains(mostFailed)) {
        mostFailed = null;
      }
    }
    return due;
  }

  private int failingBatch() {
    return gettingOn.sweeps.isEmpty() ? BATCH : FAILING_BATCH_WHILE_OTHERS_WAIT;
  }

  /** A huge or untried subject goes to the back of its line, and a failing one backs off. */
  void retryLater(List<Sweep> sweeps) {
    Sweep worthLogging = null;
    List<Sweep> stuck = new ArrayList<>();
    List<Sweep> others = new ArrayList<>();
    for (Sweep sweep : sweeps) {
      if (sweep.pause.isZero()) {
        lineOf(sweep).cameBack();
      } else {
        // The wait may take days, and a store in quarantine is not patrolled.
        quarantine.excuse(Positions.of(sweep.position).minus(receipts.confirmed()));
      }
      sweep.dueAt = loop.nanos() + sweep.pause.toNanos();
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
      receipts.flush();
    }
  }

  private static Duration backoff(int failures) {
    return FIRST_BACKOFF.multipliedBy(1L << Math.min(failures, MAX_DOUBLINGS));
  }

  private Line lineOf(Sweep sweep) {
    return sweep.error == null ? gettingOn : failing;
  }

  private boolean hasRoom(Sweep sweep) {
    return waiting() < (sweep.error == null ? MOST : MOST_FAILING);
  }

  private void keep(List<Sweep> sweeps) {
    List<Sweep> overflow = new ArrayList<>();
    for (Sweep sweep : sweeps) {
      if (!hasRoom(sweep)) {
        overflow.add(sweep);
        continue;
      }
      (sweep.pause.isZero() ? lineOf(sweep).sweeps : paused).add(sweep);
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
