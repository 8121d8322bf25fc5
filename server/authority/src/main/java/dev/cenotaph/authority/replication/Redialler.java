package dev.cenotaph.authority.replication;

import java.time.Duration;
import java.util.function.Supplier;

/**
 * Replaces a leader's connections to a follower for as long as that follower is silent. Ratis sets
 * no keep-alive on them, so after a cut they would wait for TCP's next retransmission, which can be
 * two minutes away.
 */
final class Redialler implements AutoCloseable {
  /** Far above a heartbeat, and short enough that TCP's own wait is still a few seconds. */
  static final Duration PATIENCE = Duration.ofSeconds(3);

  private final Thread thread;

  /** {@code redial} may block; the silence is looked at again one {@code patience} after it. */
  Redialler(String name, Duration patience, Supplier<Duration> silence, Runnable redial) {
    thread = new Thread(() -> watch(patience, silence, redial), name);
    thread.setDaemon(true);
    thread.start();
  }

  private static void watch(Duration patience, Supplier<Duration> silence, Runnable redial) {
    try {
      while (true) {
        Thread.sleep(patience.toMillis());
        if (silence.get().compareTo(patience) >= 0) {
          redial.run();
        }
      }
    } catch (InterruptedException closed) {
      // This member no longer leads.
    }
  }

  @Override
  public void close() {
    thread.interrupt();
  }
}
