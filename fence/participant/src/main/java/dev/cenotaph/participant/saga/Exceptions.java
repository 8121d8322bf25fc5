package dev.cenotaph.participant.saga;

import dev.cenotaph.core.Loop;
import dev.cenotaph.core.Positions;
import dev.cenotaph.protocol.v1.Observation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The erasures that are huge or keep failing, and when each is next swept. Gate loop only. */
final class Exceptions {
  private static final Logger LOG = LoggerFactory.getLogger(Exceptions.class);
  private static final int BATCH = 64;

  /** With this many exceptions the engine itself is failing, and new work waits. */
  private static final int MOST = 100_000;

  /**
   * After this many failures, which take three seconds, an erasure counts as stuck and no longer
   * keeps the node in quarantine.
   */
  private static final int STUCK_AFTER_FAILURES = 6;

  private static final Duration FIRST_BACKOFF = Duration.ofMillis(100);
  private static final int MAX_DOUBLINGS = 8;

  private final Loop loop;
  private final Receipts receipts;
  private final Quarantine quarantine;
  private final Consumer<Positions> withdrawn;
  private final Queue<Sweep> waiting =
      new PriorityQueue<>(
          Comparator.<Sweep>comparingLong(sweep -> sweep.dueAt)
              .thenComparingLong(sweep -> sweep.position));

  private int uncommittedWithdrawals;

  /** {@code withdrawn} is told of stuck erasures once their withdrawal is committed. */
  Exceptions(Loop loop, Receipts receipts, Quarantine quarantine, Consumer<Positions> withdrawn) {
    this.loop = loop;
    this.receipts = receipts;
    this.quarantine = quarantine;
    this.withdrawn = withdrawn;
  }

  int size() {
    return waiting.size();
  }

  boolean full() {
    return waiting.size() >= MOST;
  }

  Positions positions() {
    return Sweep.positionsOf(List.copyOf(waiting));
  }

  /** Whether the authority has yet to commit the withdrawal of a stuck erasure. */
  boolean withdrawing() {
    return uncommittedWithdrawals > 0;
  }

  /** Ends every back-off. */
  void hurry() {
    List<Sweep> all = new ArrayList<>(waiting);
    waiting.clear();
    all.forEach(sweep -> sweep.dueAt = loop.nanos());
    waiting.addAll(all);
  }

  boolean anyDue() {
    Sweep next = waiting.peek();
    return next != null && next.dueAt - loop.nanos() <= 0;
  }

  /** Removes one pass's worth of those that are due. */
  List<Sweep> takeDue() {
    List<Sweep> due = new ArrayList<>();
    while (due.size() < BATCH && anyDue()) {
      due.add(waiting.remove());
    }
    return due;
  }

  /** A huge subject goes to the back of the line, and a failing one backs off as well. */
  void retryLater(List<Sweep> sweeps) {
    Sweep worthLogging = null;
    List<Sweep> stuck = new ArrayList<>();
    for (Sweep sweep : sweeps) {
      sweep.dueAt = loop.nanos();
      if (sweep.error != null) {
        Duration backoff =
            FIRST_BACKOFF.multipliedBy(1L << Math.min(sweep.failures, MAX_DOUBLINGS));
        sweep.dueAt += backoff.toNanos();
        receipts.failed(sweep.position, sweep.error, loop.epochMillis() + backoff.toMillis());
        worthLogging = Integer.bitCount(++sweep.failures) == 1 ? sweep : worthLogging;
      }
      (isStuck(sweep) ? stuck : waiting).add(sweep);
    }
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

  private boolean isStuck(Sweep sweep) {
    return sweep.error != null
        && sweep.failures >= STUCK_AFTER_FAILURES
        && (quarantine.excusable().contains(sweep.position)
            || receipts.confirmed().contains(sweep.position));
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
          withdrawn.accept(positions);
          waiting.addAll(stuck);
        });
  }
}
