package dev.cenotaph.authority.service;

import dev.cenotaph.authority.state.View;
import dev.cenotaph.authority.state.v1.Change;
import dev.cenotaph.authority.state.v1.Control;
import dev.cenotaph.authority.state.v1.Electors;
import dev.cenotaph.core.Loop;
import java.time.Duration;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.LongConsumer;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Keeps {@link View#electors} in step with the store nodes. Disks from before a node joined know
 * nothing of it, so only the nodes that they do know can expose them. The newcomers therefore
 * become electors once a majority of the earlier ones hold a mark from after the join. Until then,
 * confirmations and {@link Clearance} need the earlier ones too. Only for its loop.
 */
final class Electorate {
  private static final Duration PACE = Duration.ofMillis(100);

  /** The nodes that had started by the command with this mark. */
  private record Candidates(Set<String> nodes, long mark) {}

  private final Loop loop;
  private final Replica replica;
  private final ToLongFunction<Set<String>> byMajority;
  private final LongConsumer handOut;
  private @Nullable Candidates candidates;
  private boolean busy;

  /**
   * @param byMajority gives the highest mark that a majority of some nodes hold
   * @param handOut hurries a mark to the nodes
   */
  Electorate(
      Loop loop, Replica replica, ToLongFunction<Set<String>> byMajority, LongConsumer handOut) {
    this.loop = loop;
    this.replica = replica;
    this.byMajority = byMajority;
    this.handOut = handOut;
  }

  /** The highest mark whose loss is sure to be noticed. */
  long confirmed(View view) {
    return Math.min(
        byMajority.applyAsLong(view.startedNodes()), byMajority.applyAsLong(view.electors()));
  }

  /** For when a node has shown its mark. */
  void reviewSoon(Access access) {
    if (!busy && replica.group().leads()) {
      busy = true;
      loop.schedule(
          PACE,
          () -> {
            busy = false;
            replica.read(view -> view).ifPresent(view -> review(view, access));
          });
    }
  }

  private void review(View view, Access access) {
    Set<String> started = view.startedNodes();
    Set<String> electors = view.electors();
    if (electors.equals(started)) {
      candidates = null;
      return;
    }
    if (candidates == null || !candidates.nodes.equals(started)) {
      candidates = new Candidates(started, view.controls().saved().getMark().getNumber());
    }
    if (byMajority.applyAsLong(electors) < candidates.mark) {
      handOut.accept(candidates.mark);
      return;
    }
    busy = true;
    Electors.Builder next = Electors.newBuilder().addAllNodes(new TreeSet<>(started));
    access
        .commit(Change.newBuilder().setControl(Control.newBuilder().setElectors(next)).build())
        .whenCompleteAsync((done, failure) -> busy = false, loop);
  }
}
