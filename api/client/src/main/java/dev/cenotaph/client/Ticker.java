package dev.cenotaph.client;

import java.time.Instant;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;

/** Repeats a step at the times of a {@link FlushSchedule}, for as long as it has work. */
final class Ticker {
  private final FlushSchedule schedule;
  private final BooleanSupplier step;
  private final AtomicBoolean armed = new AtomicBoolean();
  private final Runnable tick = this::tick;
  private volatile Connection connection;

  /** The step returns whether it needs another tick. */
  Ticker(Connection connection, FlushSchedule schedule, BooleanSupplier step) {
    this.connection = connection;
    this.step = step;
    this.schedule = schedule;
  }

  /** From the next tick on, the step runs on that connection's thread, at that node's times. */
  void follow(Connection node) {
    connection = node;
    schedule.follow(node.node());
  }

  void wake() {
    if (!armed.get() && armed.compareAndSet(false, true)) {
      Future<?> unused = connection.after(schedule.untilNext(Instant.now()), tick);
    }
  }

  private void tick() {
    armed.set(false);
    if (step.getAsBoolean()) {
      wake();
    }
  }
}
