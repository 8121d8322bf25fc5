package dev.cenotaph.client;

import com.google.common.collect.MapMaker;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/**
 * One timer for all the streams of a network thread that flush at the same times. With a timer
 * each, every stream that had fallen idle would wake the thread again to set its own. Thread-safe.
 */
final class Beat {
  private record Key(ScheduledExecutorService thread, FlushSchedule.Times times) {}

  private record Step(String node, Runnable work) {}

  private static final Map<Key, Beat> IN_USE = new MapMaker().weakValues().makeMap();

  private final Key key;
  private List<Step> steps = new ArrayList<>();

  private Beat(Key key) {
    this.key = key;
  }

  static Beat of(ScheduledExecutorService thread, FlushSchedule.Times times) {
    return IN_USE.computeIfAbsent(new Key(thread, times), Beat::new);
  }

  /** Runs the step once, at the next of the times. */
  void next(String node, Runnable step) {
    synchronized (this) {
      steps.add(new Step(node, step));
      if (steps.size() > 1) {
        return;
      }
    }
    long nanos = key.times.untilNext(Instant.now()).toNanos();
    Future<?> unused = key.thread.schedule(this::strike, nanos, TimeUnit.NANOSECONDS);
  }

  /** Each step is a task, so that one which throws costs the others nothing. */
  private void strike() {
    List<Step> due;
    synchronized (this) {
      due = steps;
      steps = new ArrayList<>(due.size());
    }
    // With one order on every thread, each node's batches arrive close together.
    due.sort(Comparator.comparing(Step::node));
    due.forEach(step -> key.thread.execute(step.work));
  }
}
