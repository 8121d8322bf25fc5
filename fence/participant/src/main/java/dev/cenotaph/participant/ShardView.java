package dev.cenotaph.participant;

import dev.cenotaph.core.FenceLog;
import dev.cenotaph.core.Loop;
import dev.cenotaph.participant.barrier.Barrier;
import dev.cenotaph.participant.calls.AuthorityCalls;
import dev.cenotaph.protocol.v1.CopyProcess;
import dev.cenotaph.protocol.v1.Incarnation;
import dev.cenotaph.protocol.v1.KnownStates;
import dev.cenotaph.protocol.v1.ShardChange;
import dev.cenotaph.protocol.v1.ShardChangeRequest;
import dev.cenotaph.protocol.v1.ShardState;
import dev.cenotaph.protocol.v1.Standing;
import dev.cenotaph.protocol.v1.StartReply;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What one incarnation knows of its shard's state, and the changes that it has proposed. The
 * methods of {@link ShardChannel} are for any thread, and the others for the gate's loop.
 */
final class ShardView implements ShardChannel {
  private record Proposal(ShardChange change, CompletableFuture<ShardState> outcome) {}

  private final Loop loop;
  private final AuthorityLink link;
  private final AuthorityCalls calls;
  private final FenceLog fences;
  private final Barrier barrier;
  private final long bootId;
  private final ShardMemory memory;
  private final List<Proposal> proposals = new CopyOnWriteArrayList<>();
  private final CompletableFuture<Tombstones> caughtUp = new CompletableFuture<>();
  private @Nullable Consumer<ShardState> listener;
  private @Nullable Incarnation self;
  private long headAtStart;
  private ShardState state = ShardState.getDefaultInstance();

  ShardView(Identity identity, Environment env, Wiring parts) {
    loop = parts.loop;
    link = env.link();
    calls = parts.calls;
    fences = parts.fences;
    barrier = parts.barrier;
    bootId = parts.bootId;
    memory = new ShardMemory(loop, identity, env);
  }

  @Override
  public long bootId() {
    return bootId;
  }

  @Override
  public void listen(Consumer<ShardState> newListener) {
    loop.execute(
        () -> {
          listener = newListener;
          if (state.getVersion() > 0) {
            newListener.accept(state);
          }
        });
  }

  @Override
  public CompletableFuture<ShardState> change(ShardChange change) {
    Proposal proposal = new Proposal(change, new CompletableFuture<>());
    loop.execute(() -> propose(proposal));
    return proposal.outcome;
  }

  @Override
  public void remember(CopyProcess own) {
    loop.execute(() -> memory.is(own));
  }

  @Override
  public Duration authoritySilence() {
    return barrier.waitingFor();
  }

  @Override
  public CompletableFuture<Tombstones> knownTombstones() {
    return caughtUp.copy();
  }

  /** The newest state that it has heard, with version 0 if there is none. */
  ShardState state() {
    return state;
  }

  /** Any thread may call. */
  KnownStates known() {
    // In this order, because an outcome is remembered before its proposal ends.
    boolean decided = proposals.isEmpty();
    return memory.known().toBuilder().setAwaitsNoChange(decided).build();
  }

  /** The authority has started this incarnation, or taken it back after a recovery. */
  void begin(Incarnation from, StartReply record) {
    self = from;
    headAtStart = record.getHead().getPosition();
    heard(record.getShard());
    fetched();
  }

  /** An earlier incarnation can have purged only erasures that were logged before this start. */
  void fetched() {
    if (self != null && !caughtUp.isDone() && fences.position() >= headAtStart) {
      caughtUp.complete(Tombstones.of(fences));
    }
  }

  void heard(ShardState newer) {
    loop.checkOnLoop();
    if (newer.getVersion() <= state.getVersion()) {
      return;
    }
    state = newer;
    if (listener != null) {
      listener.accept(newer);
    }
    memory.heard(newer);
    // A change to an older version has taken effect or never will, so its reply is not needed.
    List<Proposal> decided = proposals.stream().filter(this::decided).toList();
    proposals.removeAll(decided);
    decided.forEach(proposal -> proposal.outcome.complete(newer));
  }

  private boolean decided(Proposal proposal) {
    return proposal.change.getVersion() < state.getVersion();
  }

  private void propose(Proposal proposal) {
    if (self == null) {
      proposal.outcome.completeExceptionally(
          new IllegalStateException("The authority has not yet started this copy"));
      return;
    }
    if (decided(proposal)) {
      proposal.outcome.complete(state);
      return;
    }
    proposals.add(proposal);
    ShardChangeRequest request =
        ShardChangeRequest.newBuilder().setFrom(self).setChange(proposal.change).build();
    calls.callUrgently(
        member -> link.changeShard(member, request),
        () -> !proposal.outcome.isDone(),
        reply -> {
          // Rejoining a recovered authority brings a newer state, which ends the proposal. Any
          // other refused caller gets no answer, since it would only propose again.
          if (reply.getStanding() == Standing.CURRENT) {
            heard(reply.getState());
            proposals.remove(proposal);
            proposal.outcome.complete(state);
          }
        });
  }
}
