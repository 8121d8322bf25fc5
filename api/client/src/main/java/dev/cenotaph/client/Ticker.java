package dev.cenotaph.client;

import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Repeats a step at the times of a {@link FlushSchedule}, for as long as it has work. */
final class Ticker {
  private record Beats(Connection node, Beat slow, Beat quick) {}

  private final FlushSchedule schedule;
  private final BooleanSupplier step;
  private final AtomicBoolean armed = new AtomicBoolean();
  private final Runnable tick = this::tick;
  private volatile Connection connection;

  /** Found at first need, because asking for a connection's thread assigns it one. */
  private volatile @Nullable Beats beats;

  /** The step returns whether it needs another tick. */
  Ticker(Connection connection, FlushSchedule schedule, BooleanSupplier step) {
    this.connection = connection;
    this.step = step;
    this.schedule = schedule;
  }

  /** From the next tick on, the step runs on that connection's thread. */
  void follow(Connection node) {
    connection = node;
  }

  void wake() {
    if (!armed.get() && armed.compareAndSet(false, true)) {
      Connection node = connection;
      Beats known = beats;
      if (known == null || !known.node.equals(node)) {
        known =
            new Beats(
                node,
                Beat.of(node.thread(), schedule.times(/* quickly= */ false)),
                Beat.of(node.thread(), schedule.times(/* quickly= */ true)));
        beats = known;
      }
      (schedule.isQuick() ? known.quick : known.slow).next(node.node(), tick);
    }
  }

  private void tick() {
    armed.set(false);
    if (step.getAsBoolean()) {
      wake();
    }
  }
}
