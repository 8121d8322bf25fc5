package dev.cenotaph.store;

import dev.cenotaph.core.ThreadLoop;
import dev.cenotaph.participant.Participant;
import java.io.Closeable;
import java.time.Duration;
import java.util.Map;

/**
 * Tells the authority why any of the node's copies does not serve, so that its alerts can say so.
 */
final class TroubleReports implements Closeable {
  private static final Duration EVERY = Duration.ofMillis(500);

  private final ThreadLoop loop = new ThreadLoop("troubles");
  private final NodeCopies node;
  private final Map<Integer, Participant> participants;

  /** {@code participants} has each shard's newest. */
  TroubleReports(NodeCopies node, Map<Integer, Participant> participants) {
    this.node = node;
    this.participants = participants;
    loop.execute(this::report);
  }

  private void report() {
    for (Store copy : node.copies()) {
      Participant participant = participants.get(copy.shard());
      if (participant != null) {
        participant.reportTrouble(copy.status().notServing());
      }
    }
    loop.schedule(EVERY, this::report);
  }

  @Override
  public void close() {
    loop.close();
  }
}
