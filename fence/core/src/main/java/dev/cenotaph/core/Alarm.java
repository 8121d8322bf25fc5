package dev.cenotaph.core;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * One timer on a {@link Loop}, which can be moved or cleared. It suits a wait that nearly always
 * ends first, since an alarm that is cleared wakes no thread. Thread-safe, but a task that is about
 * to run still does.
 */
public final class Alarm {
  private final Loop loop;
  private final Runnable task;
  private @Nullable Runnable callOff;
  private long dueNanos;
  private long setting;

  public Alarm(Loop loop, Runnable task) {
    this.loop = loop;
    this.task = task;
  }

  /** Has the task run at this time on the loop's clock, and at no other. */
  public synchronized void set(long nanos) {
    if (callOff == null || nanos != dueNanos) {
      clear();
      long number = setting;
      dueNanos = nanos;
      callOff =
          loop.scheduleRevocably(
              Duration.ofNanos(Math.max(0, nanos - loop.nanos())), () -> ring(number));
    }
  }

  /** As {@link #set}, unless it is set for an earlier time. */
  public synchronized void ringBy(long nanos) {
    if (callOff == null || nanos - dueNanos < 0) {
      set(nanos);
    }
  }

  public synchronized void clear() {
    if (callOff != null) {
      callOff.run();
      callOff = null;
      setting++;
    }
  }

  private void ring(long number) {
    synchronized (this) {
      if (number != setting) {
        return;
      }
      callOff = null;
      setting++;
    }
    task.run();
  }
}
