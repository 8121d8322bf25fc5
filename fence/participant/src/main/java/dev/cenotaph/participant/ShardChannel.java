package dev.cenotaph.participant;

import dev.cenotaph.protocol.v1.CopyProcess;
import dev.cenotaph.protocol.v1.ShardChange;
import dev.cenotaph.protocol.v1.ShardState;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** One incarnation's dealings with the authority about its shard. Any thread may call. */
public interface ShardChannel {
  /** The random id of this incarnation. */
  long bootId();

  /**
   * Sets the one listener, which is called on any thread and must not block. It first hears a state
   * no older than the commit of this incarnation's start, and then newer ones, in order, perhaps
   * skipping some.
   */
  void listen(Consumer<ShardState> listener);

  /**
   * Proposes a change until the authority answers, which may be never. It gives the state at or
   * after the commit, from which the caller can tell whether the change took effect. Call it only
   * once the listener has heard a state.
   */
  CompletableFuture<ShardState> change(ShardChange change);

  /** How long a barrier has been waiting for a majority of the authority; zero if none is. */
  Duration authoritySilence();

  /** Notes which log the copy has, if any, for a recovery that finds it in no in-sync set. */
  void remember(CopyProcess self);

  /**
   * Completes once the node's fences include every erasure that this copy has ever purged. It needs
   * no open gate.
   */
  CompletableFuture<Tombstones> knownTombstones();
}
