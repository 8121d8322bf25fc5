package dev.cenotaph.authority.service;

import dev.cenotaph.core.Loop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.TreeMap;

/** A loop whose clock moves only when a test moves it. */
final class SteppedLoop implements Loop {
  private final NavigableMap<Duration, Queue<Runnable>> due = new TreeMap<>();
  private Duration now = Duration.ZERO;

  void advance(Duration time) {
    Duration end = now.plus(time);
    while (due.floorKey(end) != null) {
      now = due.firstKey();
      due.remove(now).forEach(Runnable::run);
    }
    now = end;
  }

  @Override
  public void execute(Runnable task) {
    schedule(Duration.ZERO, task);
  }

  @Override
  public void schedule(Duration delay, Runnable task) {
    due.computeIfAbsent(now.plus(delay), at -> new ArrayDeque<>()).add(task);
  }

  @Override
  public long nanos() {
    return now.toNanos();
  }

  @Override
  public long epochMillis() {
    return now.toMillis();
  }
}
