package dev.cenotaph.authority.service;

import dev.cenotaph.authority.replication.Group;
import dev.cenotaph.authority.state.StateSource;
import dev.cenotaph.authority.state.View;
import dev.cenotaph.core.Loop;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;

/** This node's membership of the fence group, and the state that it has applied. */
public record Replica(Group group, StateSource state) {
  /**
   * Reads the state, or gives empty if this node has not caught up. Until then its disk may be old,
   * so its state cannot be trusted.
   */
  public <T> Optional<T> read(Function<View, T> reader) {
    return group.caughtUp() ? state.read(reader) : Optional.empty();
  }

  /** Runs a task on a loop after the state changes, once for any number of changes. */
  public void watch(Loop loop, Runnable task) {
    state.watch(coalesced(loop, task));
  }

  /** A trigger that queues the task on the loop, unless it is there already. */
  static Runnable coalesced(Loop loop, Runnable task) {
    AtomicBoolean queued = new AtomicBoolean();
    return () -> {
      if (!queued.getAndSet(true)) {
        loop.execute(
            () -> {
              queued.set(false);
              task.run();
            });
      }
    };
  }
}
