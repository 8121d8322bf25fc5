package dev.cenotaph.authority.state;

import java.util.Optional;
import java.util.function.Function;

/** This node's applied state. Any thread may call, and none waits for a command to be applied. */
public interface StateSource {
  /** Reads the latest view, which must not be kept. Empty while the state is being replaced. */
  <T> Optional<T> read(Function<View, T> reader);

  /** Runs a task, which must not block, after each new view. */
  void watch(Runnable task);
}
