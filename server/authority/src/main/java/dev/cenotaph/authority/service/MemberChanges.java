package dev.cenotaph.authority.service;

import com.google.common.base.Throwables;
import dev.cenotaph.authority.barriers.Barriers;
import dev.cenotaph.authority.barriers.Leases;
import dev.cenotaph.authority.state.View;
import dev.cenotaph.authority.state.v1.Change;
import dev.cenotaph.authority.state.v1.Control;
import dev.cenotaph.authority.state.v1.MemberChange;
import dev.cenotaph.authority.state.v1.Outcome;
import dev.cenotaph.authority.state.v1.SavedControls;
import dev.cenotaph.authority.witness.Witnesses;
import dev.cenotaph.core.Loop;
import dev.cenotaph.protocol.levels.Levels;
import dev.cenotaph.protocol.members.Membership;
import dev.cenotaph.protocol.v1.MemberList;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has the leader carry a change of members through. Each step follows from the member list alone,
 * so after any crash the next leader takes it again.
 *
 * <ol>
 *   <li>A majority of the list applies it. From then on nobody can pass a barrier, or a start-up
 *       gate, by an older list.
 *   <li>Both Raft groups get the list's intended members.
 *   <li>If the members have changed, the store nodes witness that, so that they would not vouch for
 *       the former members' old disks. And every lease from the list before runs out, since the
 *       list after this one may have none of its grantors. For the same reason the members
 *       {@linkplain CommitHandOver share} their marks of commits.
 *   <li>The leader commits the next list.
 * </ol>
 */
final class MemberChanges {
  private static final Logger LOG = LoggerFactory.getLogger(MemberChanges.class);
  private static final Duration RETRY = Duration.ofMillis(200);
  private static final Duration BETWEEN_WARNINGS = Duration.ofSeconds(10);

  private final Loop loop;
  private final Replica replica;
  private final MemberLinks links;
  private final Access access;
  private final Witnesses witnesses;
  private final CommitHandOver handOver;
  private boolean working;
  private long warnedAt;

  MemberChanges(
      Loop loop,
      Replica replica,
      MemberLinks links,
      Access access,
      Witnesses witnesses,
      Barriers barriers) {
    handOver = new CommitHandOver(links, barriers);
    this.loop = loop;
    this.replica = replica;
    this.links = links;
    this.access = access;
    this.witnesses = witnesses;
    warnedAt = loop.nanos();
  }

  /** For when the node is ready. Only for the loop. */
  void begin() {
    replica.watch(loop, this::look);
    look();
  }

  private void look() {
    if (working || !replica.read(view -> view.controls().members().changing()).orElse(false)) {
      return;
    }
    working = true;
    // A read is answered once a majority of the list has applied it.
    CompletableFuture<?> step =
        replica.group().leads()
            ? access.read(Step::of).thenCompose(this::take)
            : CompletableFuture.completedFuture(null);
    step.whenComplete((done, failure) -> loop.schedule(RETRY, () -> rested(failure)));
  }

  private void rested(@Nullable Throwable failure) {
    if (failure != null && loop.nanos() - warnedAt >= BETWEEN_WARNINGS.toNanos()) {
      warnedAt = loop.nanos();
      LOG.warn(
          "The change of members is waiting: {}", Throwables.getRootCause(failure).getMessage());
    }
    working = false;
    look();
  }

  private record Step(MemberList list, long mark, Duration longestLease, int level) {
    static Step of(View view) {
      SavedControls state = view.controls().saved();
      return new Step(
          state.getMembers(),
          state.getMark().getNumber(),
          Leases.longestWait(view),
          view.controls().level());
    }
  }

  private CompletableFuture<Outcome> take(Step step) {
    Control.Builder done =
        Control.newBuilder().setMembers(MemberChange.newBuilder().setDone(step.list.getVersion()));
    CompletableFuture<Void> ready = links.seat(step.list);
    if (!step.list.hasJoining()) {
      ready =
          CompletableFuture.allOf(ready, witnesses.requireOfStores(step.mark))
              .thenCompose(all -> outwait(step.longestLease));
      // Members of 0.6.0 lack the call.
      if (step.level >= Levels.OF_0_7) {
        ready =
            ready.thenCompose(over -> handOver.among(new Membership(step.list))).thenRun(() -> {});
      }
    }
    return ready.thenCompose(
        all -> access.commit(Change.newBuilder().setBy(links.self()).setControl(done).build()));
  }

  private CompletableFuture<Void> outwait(Duration lease) {
    CompletableFuture<Void> over = new CompletableFuture<>();
    loop.schedule(lease, () -> over.complete(null));
    return over;
  }
}
