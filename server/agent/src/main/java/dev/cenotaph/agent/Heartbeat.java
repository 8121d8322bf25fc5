package dev.cenotaph.agent;

import dev.cenotaph.core.ThreadLoop;
import dev.cenotaph.participant.Participant;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells the standby that the agent in charge is at work. It falls silent when that agent cannot
 * hear the authority, since the store's lease is then running out.
 */
final class Heartbeat implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(Heartbeat.class);
  private static final Duration INTERVAL = Duration.ofMillis(150);

  /** Twice the interval between an idle node's barriers. */
  private static final Duration OUT_OF_TOUCH = Duration.ofSeconds(1);

  /** A new incarnation needs a leader, so it is given time to outlast an election. */
  private static final Duration TO_START = Duration.ofSeconds(10);

  private final ThreadLoop loop = new ThreadLoop("heartbeat");
  private final SharedStore store;
  private final Participant participant;
  private final long beganAt = System.nanoTime();

  Heartbeat(SharedStore store, Participant participant) {
    this.store = store;
    this.participant = participant;
    loop.execute(this::beat);
  }

  private void beat() {
    boolean inTouch =
        participant
            .silence()
            .map(time -> time.compareTo(OUT_OF_TOUCH) < 0)
            .orElse(System.nanoTime() - beganAt < TO_START.toNanos());
    try {
      if (inTouch) {
        store.beat();
      }
    } catch (IOException e) {
      // The agent's next check of the store meets the same failure, and ends the incarnation.
      LOG.debug("The store took no heartbeat: {}", e.getMessage());
    }
    loop.schedule(INTERVAL, this::beat);
  }

  @Override
  public void close() {
    loop.close();
  }
}
