package dev.cenotaph.core;

import java.time.Duration;
import java.util.concurrent.Executor;

/**
 * One thread of work and its clock. Tasks run one at a time, and those passed to {@link #execute}
 * in the order given. Protocol code has no other source of threads or time, so that it can be
 * simulated. A task that throws is a bug, and ends the process.
 *
 * <p>A loop does not limit its queue. Whatever feeds it must bound the work that it has in flight.
 */
public interface Loop extends Executor {
  void schedule(Duration delay, Runnable task);

  /** For an {@link Alarm}. Running the result spares the loop the task, if it can. */
  default Runnable scheduleRevocably(Duration delay, Runnable task) {
    schedule(delay, task);
    return () -> {};
  }

  /**
   * For periodic work: runs the task once, within the period. A loop may choose the moment so that
   * the work of many copies wakes its thread once, and their messages leave together.
   */
  default void onNextBeat(Duration period, Runnable task) {
    schedule(period, task);
  }

  /**
   * Throws {@link IllegalStateException} unless the caller is running on this loop. State that has
   * no lock because it belongs to one loop calls this once for each task or batch. It is always on,
   * and costs one comparison. A test's loop that stands in for several need not check.
   */
  default void checkOnLoop() {}

  /** Monotonic time, for pacing and timeouts. */
  long nanos();

  /** Wall time, for records that people read. Nothing may depend on it being right. */
  long epochMillis();
}
