package dev.cenotaph.authority.service;

import dev.cenotaph.core.Loop;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.LongStream;

/**
 * Finds out how far a majority of the authority has applied. Each peer has at most one question
 * outstanding, which it holds until it can say yes, so any number of waiters cost one round trip.
 *
 * <p>A node counts a fence as applied only once {@link Leases} vouches for it.
 *
 * <p>An answer stays true for good: a node that restarts says nothing until it has caught up again.
 */
final class Majority {
  private static final Duration RETRY = Duration.ofMillis(50);

  private static final Duration LEASE_CHECK = Duration.ofMillis(50);

  private static final class Member {
    final Peer peer;
    long applied = -1;
    boolean asking;

    Member(Peer peer) {
      this.peer = peer;
    }
  }

  private final Loop loop;
  private final Replica replica;
  private final List<Member> others;
  private final Watermark here;
  private final Watermark majority;
  private final Leases leases;
  private boolean awaitingLeases;

  Majority(Loop loop, Replica replica, List<Peer> peers, Leases leases) {
    this.leases = leases;
    this.loop = loop;
    this.replica = replica;
    others = peers.stream().map(Member::new).toList();
    here = new Watermark(loop, "This authority node is behind");
    majority = new Watermark(loop, "No majority of the authority confirmed in time");
    replica.watch(loop, this::refresh);
  }

  /** Gives the result once a majority has applied the revision. Any thread may call. */
  <T> CompletableFuture<T> once(long revision, T result) {
    return revision <= majority.value()
        ? CompletableFuture.completedFuture(result)
        : onLoop(() -> majority.await(revision)).thenApply(reached -> result);
  }

  /** This node's answer to a peer's question. Any thread may call. */
  CompletableFuture<Long> awaitApplied(long revision) {
    return onLoop(() -> here.await(revision));
  }

  /** Takes in this node's own progress. Only for the loop. */
  void refresh() {
    loop.checkOnLoop();
    replica.read(view -> view).ifPresent(view -> leases.vouch(view).ifPresent(here::advance));
    if (leases.holdingBack() && !awaitingLeases) {
      awaitingLeases = true;
      loop.schedule(
          LEASE_CHECK,
          () -> {
            awaitingLeases = false;
            refresh();
          });
    }
    long[] applied =
        LongStream.concat(
                LongStream.of(here.value()), others.stream().mapToLong(other -> other.applied))
            .sorted()
            .toArray();
    majority.advance(applied[(applied.length - 1) / 2]);
    others.forEach(this::ask);
  }

  private CompletableFuture<Long> onLoop(Supplier<CompletableFuture<Long>> await) {
    return CompletableFuture.supplyAsync(
            () -> {
              CompletableFuture<Long> reached = await.get();
              refresh();
              return reached;
            },
            loop)
        .thenCompose(reached -> reached);
  }

  private void ask(Member other) {
    Long revision = majority.lowestAwaitedAbove(other.applied);
    if (other.asking || revision == null) {
      return;
    }
    other.asking = true;
    other
        .peer
        .awaitApplied(revision)
        .whenComplete(
            (applied, failure) -> {
              if (failure == null) {
                loop.execute(() -> heard(other, applied));
              } else {
                loop.schedule(RETRY, () -> heard(other, -1));
              }
            });
  }

  private void heard(Member other, long applied) {
    other.asking = false;
    other.applied = Math.max(other.applied, applied);
    refresh();
  }
}
