package dev.cenotaph.store;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.cenotaph.participant.ShardChannel;
import dev.cenotaph.participant.Tombstones;
import dev.cenotaph.protocol.v1.CopyPlace;
import dev.cenotaph.protocol.v1.CopyProcess;
import dev.cenotaph.protocol.v1.ShardChange;
import dev.cenotaph.protocol.v1.ShardState;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;

/** Stands in for the authority's record of one shard with several copies. */
final class ScriptedShard {
  private final Map<String, Consumer<ShardState>> listeners = new ConcurrentHashMap<>();
  private final Set<Long> endedBoots = ConcurrentHashMap.newKeySet();
  private ShardState state;

  ScriptedShard(List<String> nodes) {
    ShardState.Builder first = ShardState.newBuilder().setVersion(1);
    nodes.forEach(node -> first.addCopies(CopyPlace.newBuilder().setNode(node)));
    state = first.build();
  }

  synchronized ShardState state() {
    return state;
  }

  synchronized void edit(Consumer<ShardState.Builder> change) {
    ShardState.Builder next = state.toBuilder().setVersion(state.getVersion() + 1);
    change.accept(next);
    state = next.build();
    listeners.values().forEach(listener -> listener.accept(state));
  }

  void ended(long bootId) {
    endedBoots.add(bootId);
  }

  /**
   * A late answer can make a primary take back a follower that has stopped. Tests count on its
   * staying out, so such a change loses to another.
   */
  private synchronized CompletableFuture<ShardState> propose(String node, ShardChange change) {
    for (CopyProcess member : change.getInSync().getMembersList()) {
      if (endedBoots.contains(member.getBootId()) && !state.getInSyncList().contains(member)) {
        edit(same -> {});
        return new CompletableFuture<ShardState>().completeOnTimeout(state, 50, MILLISECONDS);
      }
    }
    return CompletableFuture.completedFuture(apply(node, change));
  }

  private synchronized ShardState apply(String node, ShardChange change) {
    if (change.getVersion() == state.getVersion()) {
      edit(
          next -> {
            next.clearPrimary();
            if (change.hasClaim()) {
              next.setEpoch(next.getEpoch() + 1).setClaimant(change.getClaim().getBy());
            } else if (change.hasInSync()) {
              next.setPrimary(node).clearStoppedBecause();
              next.clearInSync().addAllInSync(change.getInSync().getMembersList());
            } else {
              next.setStoppedBecause(change.getStoppedBecause());
            }
          });
    }
    return state;
  }

  /** For one start of a copy. */
  ShardChannel channel(String node, CompletableFuture<Tombstones> tombstones) {
    long bootId = ThreadLocalRandom.current().nextLong();
    return new ShardChannel() {
      @Override
      public long bootId() {
        return bootId;
      }

      @Override
      public void listen(Consumer<ShardState> listener) {
        synchronized (ScriptedShard.this) {
          listeners.put(node, listener);
          listener.accept(state);
        }
      }

      @Override
      public CompletableFuture<ShardState> change(ShardChange change) {
        return propose(node, change);
      }

      @Override
      public void remember(CopyProcess self) {}

      @Override
      public Duration authoritySilence() {
        return Duration.ZERO;
      }

      @Override
      public CompletableFuture<Tombstones> knownTombstones() {
        return tombstones;
      }
    };
  }
}
