package dev.cenotaph.participant;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;

/** Paces background work, such as a purge. The node gives one to each {@link Purger}. */
public interface Throttle {
  Throttle NONE = () -> {};

  /**
   * Called between steps of the work, by one thread at a time. It may sleep, and it throws {@link
   * java.util.concurrent.CancellationException} to stop the work.
   */
  void rest();

  /** Says how much the work has written. It may sleep, to spare the disk. */
  default void wrote(long bytes) {}

  /**
   * Always unlimited.
   *
   * @deprecated The rate now follows the disk. Call {@link #wrote} after each small step.
   */
  @Deprecated
  default long bytesPerSecond() {
    return Long.MAX_VALUE;
  }

  /** The same pace, with a check before each rest that may throw to stop the work. */
  default Throttle after(Runnable check) {
    Throttle pace = this;
    return new Throttle() {
      @Override
      public void rest() {
        check.run();
        pace.rest();
      }

      @Override
      public void wrote(long bytes) {
        pace.wrote(bytes);
      }
    };
  }

  /** Waits a little for something that the work needs, such as a reader to let go of a file. */
  default void pause() {
    Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(10));
    rest();
  }
}
