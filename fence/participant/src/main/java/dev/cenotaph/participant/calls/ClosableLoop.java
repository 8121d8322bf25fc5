package dev.cenotaph.participant.calls;

import dev.cenotaph.core.Loop;
import java.time.Duration;

/** A share of another loop that can be closed alone. It then drops its tasks, as a crash would. */
public final class ClosableLoop implements Loop {
  private final Loop shared;
  private volatile boolean closed;

  public ClosableLoop(Loop shared) {
    this.shared = shared;
  }

  /** Any thread may call. A task that is running goes on. */
  public void close() {
    closed = true;
  }

  public boolean closed() {
    return closed;
  }

  @Override
  public void execute(Runnable task) {
    shared.execute(() -> run(task));
  }

  @Override
  public void schedule(Duration delay, Runnable task) {
    shared.schedule(delay, () -> run(task));
  }

  @Override
  public void checkOnLoop() {
    shared.checkOnLoop();
  }

  @Override
  public long nanos() {
    return shared.nanos();
  }

  @Override
  public long epochMillis() {
    return shared.epochMillis();
  }

  private void run(Runnable task) {
    if (!closed) {
      task.run();
    }
  }
}
