package dev.cenotaph.store;

import dev.cenotaph.participant.ShardChannel;
import dev.cenotaph.participant.Tombstones;
import dev.cenotaph.protocol.v1.CopyPlace;
import dev.cenotaph.protocol.v1.CopyProcess;
import dev.cenotaph.protocol.v1.ShardChange;
import dev.cenotaph.protocol.v1.ShardState;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** The authority's word on a shard that has one copy. */
record OnlyCopy(String node, boolean reachable) implements ShardChannel {
  @Override
  public long bootId() {
    return 1;
  }

  @Override
  public void listen(Consumer<ShardState> listener) {
    if (reachable) {
      listener.accept(
          ShardState.newBuilder()
              .setVersion(1)
              .setPrimary(node)
              .addInSync(CopyProcess.newBuilder().setNode(node))
              .addCopies(CopyPlace.newBuilder().setNode(node))
              .build());
    }
  }

  @Override
  public CompletableFuture<ShardState> change(ShardChange change) {
    throw new AssertionError("A shard's only copy has nothing to change");
  }

  @Override
  public void remember(CopyProcess self) {}

  @Override
  public Duration authoritySilence() {
    return Duration.ZERO;
  }

  @Override
  public CompletableFuture<Tombstones> knownTombstones() {
    throw new AssertionError("A shard's only copy follows nobody");
  }
}
