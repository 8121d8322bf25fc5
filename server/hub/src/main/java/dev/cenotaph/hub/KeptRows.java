package dev.cenotaph.hub;

import dev.cenotaph.core.Positions;
import java.util.BitSet;
import java.util.Set;

/**
 * One incarnation's reminders for the rows that a service keeps. Apart from its {@link Expiries},
 * an erasure is due when a count disagrees with what the authority was told. The patrol counts
 * every erasure, so nothing here need outlast the incarnation. Thread-safe.
 */
final class KeptRows {
  private final BitSet reported = new BitSet();
  private final BitSet due = new BitSet();
  private boolean everSeen;

  synchronized void counted(long position, boolean keeps) {
    everSeen |= keeps;
    if (keeps != reported.get(Math.toIntExact(position))) {
      due.set(Math.toIntExact(position));
    }
  }

  synchronized boolean everSeen() {
    return everSeen;
  }

  synchronized void reportedKept(Set<Long> positions) {
    positions.forEach(position -> reported(position, /* keeps= */ true));
  }

  synchronized void reportedNone(Positions positions) {
    positions.stream().forEach(position -> reported(position, /* keeps= */ false));
  }

  synchronized Positions due(int limit) {
    return Positions.of(due.stream().limit(limit).asLongStream().toArray());
  }

  private void reported(long position, boolean keeps) {
    reported.set(Math.toIntExact(position), keeps);
    due.clear(Math.toIntExact(position));
  }
}
