package dev.cenotaph.core;

import java.time.Duration;
import java.util.Comparator;
import java.util.PriorityQueue;

/** Stands in for all of a node's loops, and runs only when a test lets time pass. */
public final class ManualLoop implements Loop {
  private record Task(long at, long order, Runnable run) {}

  private final PriorityQueue<Task> tasks =
      new PriorityQueue<>(Comparator.comparingLong(Task::at).thenComparingLong(Task::order));
  private long now;
  private long scheduled;
  private long steppedMs;

  public void pass(Duration time) {
    long until = now + time.toNanos();
    while (!tasks.isEmpty() && tasks.peek().at <= until && now <= until) {
      now = Math.max(now, tasks.peek().at);
      tasks.remove().run.run();
    }
    now = Math.max(now, until);
  }

  /** For a task that takes time. The others run late. */
  public void spend(Duration time) {
    now += time.toNanos();
  }

  /** Sets the time of day, while no time passes. */
  public void stepTimeOfDay(Duration by) {
    steppedMs += by.toMillis();
  }

  @Override
  public void execute(Runnable task) {
    schedule(Duration.ZERO, task);
  }

  @Override
  public void schedule(Duration delay, Runnable task) {
    tasks.add(new Task(now + delay.toNanos(), scheduled++, task));
  }

  @Override
  public long nanos() {
    return now;
  }

  @Override
  public long epochMillis() {
    return now / 1_000_000 + steppedMs;
  }
}
