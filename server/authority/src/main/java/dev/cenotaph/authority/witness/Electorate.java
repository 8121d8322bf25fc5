package dev.cenotaph.authority.witness;

import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Sets;
import dev.cenotaph.authority.service.Access;
import dev.cenotaph.authority.service.Replica;
import dev.cenotaph.authority.state.Rolls;
import dev.cenotaph.authority.state.View;
import dev.cenotaph.authority.state.v1.Change;
import dev.cenotaph.authority.state.v1.Control;
import dev.cenotaph.authority.state.v1.Electors;
import dev.cenotaph.authority.state.v1.SavedControls;
import dev.cenotaph.core.Loop;
import dev.cenotaph.protocol.config.NodeSpec;
import java.time.Duration;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.LongConsumer;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the {@link Rolls} in step with the nodes in service. It first commits the next roll, and
 * hands over to it once the electors have witnessed that. They then expose any disk that does not
 * know it. Joins, write-offs, retirements, drains and second agents all go this one way. Only for
 * its loop.
 */
final class Electorate {
  private static final Logger LOG = LoggerFactory.getLogger(Electorate.class);
  private static final Duration PACE = Duration.ofMillis(100);

  /** The next roll, which the command with this mark knew. */
  private record Candidates(long version, Set<String> nodes, long mark) {}

  private final Loop loop;
  private final Replica replica;
  private final Set<String> secondAgents;
  private final ToLongFunction<String> holds;
  private final LongConsumer handOut;
  private @Nullable Candidates candidates;
  private Set<String> logged = Set.of();
  private boolean busy;

  /**
   * @param secondAgents those in this node's configuration
   * @param holds gives the number of the mark that one node holds
   * @param handOut hurries a mark to the nodes
   */
  Electorate(
      Loop loop,
      Replica replica,
      Set<String> secondAgents,
      ToLongFunction<String> holds,
      LongConsumer handOut) {
    this.secondAgents = secondAgents;
    this.holds = holds;
    this.loop = loop;
    this.replica = replica;
    this.handOut = handOut;
  }

  /**
   * Whether the cluster has yet to have electors. Only then may a voucher never have had a mark. A
   * recovery drops the electors, and is known by its leap of ids. One by release 0.3.0 or earlier
   * left no leap, and may be older than any mark.
   */
  static boolean isNew(View view) {
    SavedControls saved = view.controls().saved();
    return saved.getElectors().getNodesCount() == 0 && saved.getIdLeapsCount() == 0;
  }

  /** Whether the rolls have yet to let a node's second agent witness in the first one's place. */
  boolean lacksSecondAgent(View view, String node) {
    Rolls rolls = Rolls.of(view, secondAgents);
    String agent = NodeSpec.standbyName(node);
    // The first electors leave out an agent that has no mark.
    boolean unsettled = rolls.electors().isEmpty();
    return rolls.each().stream()
        .filter(roll -> Quorums.needsSecondAgent(roll, node))
        .anyMatch(roll -> unsettled || !roll.contains(agent));
  }

  /** For when a node has shown its mark, or the state has changed. */
  void reviewSoon(Access access) {
    if (!busy && access.cleared() && replica.group().leads()) {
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
    Rolls rolls = Rolls.of(view, secondAgents);
    long version = view.controls().saved().getElectors().getVersion();
    if (rolls.electors().equals(rolls.next()) && !rolls.electors().equals(logged)) {
      logged = rolls.electors();
      LOG.info("The witnesses are {}", new TreeSet<>(logged));
    }
    if (rolls.electors().isEmpty()) {
      // After a recovery, a node with no mark is taken to have lost it.
      if (!rolls.present().isEmpty() && (!isNew(view) || haveMarks(view.startedNodes()))) {
        Set<String> first = Sets.union(view.startedNodes(), wanted(view, rolls));
        commit(list(version + 1, first, first), access);
      }
    } else if (version == 0 || !wanted(view, rolls).equals(rolls.next())) {
      commit(list(version + 1, rolls.electors(), wanted(view, rolls)), access);
    } else if (!rolls.electors().equals(rolls.next()) && isWitnessed(view, rolls)) {
      commit(list(version + 1, rolls.next(), rolls.next()), access);
    }
  }

  /** A newcomer joins once it has a mark, so that one which has none has lost it. */
  private Set<String> wanted(View view, Rolls rolls) {
    Set<String> listed = Set.copyOf(view.controls().saved().getElectors().getNextList());
    return rolls.present().stream()
        .filter(
            name ->
                rolls.electors().contains(name)
                    || listed.contains(name)
                    || holds.applyAsLong(name) > 0)
        .collect(toSet());
  }

  private boolean haveMarks(Set<String> nodes) {
    return nodes.stream().allMatch(node -> holds.applyAsLong(node) > 0);
  }

  /** Whether the electors hold a mark that knows the next roll. If not, it hurries one to them. */
  private boolean isWitnessed(View view, Rolls rolls) {
    SavedControls saved = view.controls().saved();
    long version = saved.getElectors().getVersion();
    if (candidates == null
        || candidates.version != version
        || !candidates.nodes.equals(rolls.next())) {
      candidates = new Candidates(version, rolls.next(), saved.getMark().getNumber());
    }
    if (Quorums.witnessed(rolls.electors(), holds) >= candidates.mark) {
      return true;
    }
    handOut.accept(candidates.mark);
    return false;
  }

  private static Electors.Builder list(long version, Set<String> electors, Set<String> next) {
    return Electors.newBuilder()
        .setVersion(version)
        .addAllNodes(new TreeSet<>(electors))
        .addAllNext(new TreeSet<>(next));
  }

  private void commit(Electors.Builder next, Access access) {
    busy = true;
    access
        .commit(Change.newBuilder().setControl(Control.newBuilder().setElectors(next)).build())
        .whenCompleteAsync((done, failure) -> busy = false, loop);
  }
}
