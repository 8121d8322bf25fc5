package dev.cenotaph.hub;

import com.google.common.util.concurrent.MoreExecutors;
import dev.cenotaph.core.Fatal;
import dev.cenotaph.core.Loop;
import java.time.Duration;
import java.util.concurrent.Executor;

/**
 * A loop that has a thread only while it has a task. A store that hangs holds up its own loops, and
 * costs the hub one thread for each.
 */
final class SerialLoop implements Loop {
  private final Executor tasks;
  private final Loop clock;

  /** {@code threads} must never make a task wait for another. */
  SerialLoop(Executor threads, Loop clock) {
    tasks = MoreExecutors.newSequentialExecutor(threads);
    this.clock = clock;
  }

  @Override
  public void execute(Runnable task) {
    tasks.execute(
        () -> {
          try {
            task.run();
          } catch (RuntimeException | Error e) {
            Fatal.halt("A store's task failed", e);
          }
        });
  }

  @Override
  public void schedule(Duration delay, Runnable task) {
    clock.schedule(delay, () -> execute(task));
  }

  @Override
  public long nanos() {
    return clock.nanos();
  }

  @Override
  public long epochMillis() {
    return clock.epochMillis();
  }
}
