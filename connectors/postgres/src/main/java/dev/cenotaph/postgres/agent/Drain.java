package dev.cenotaph.postgres.agent;

import com.google.common.collect.Maps;
import dev.cenotaph.participant.Target;
import java.io.IOException;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.LongSupplier;

/**
 * Waits until all the rows of a fence's subject are committed, and no more can be written. Any
 * thread may call.
 *
 * <p>It waits for every open writer, which serves all subjects at once. If one takes long, {@link
 * SubjectDrain} sorts out whom that one can concern.
 */
final class Drain {
  private final Database.Link link;
  private final OpenWriters writers;
  private final SubjectDrain subjects;
  private long drained = -1;

  Drain(Database.Link link, LongSupplier published) {
    this.link = link;
    writers = new OpenWriters(published);
    subjects = new SubjectDrain(link);
  }

  /**
   * Takes the position of each target's newest fence. It throws if a writer that may have a
   * target's rows takes long, and the next call goes on waiting for the same ones.
   */
  synchronized void await(Map<Target, Long> positions) throws IOException {
    long newest = positions.values().stream().reduce(0L, Math::max);
    if (newest <= drained) {
      return;
    }
    OptionalLong settled = link.holding("cenotaph.attached", sql -> writers.await(sql, newest));
    if (settled.isPresent()) {
      drained = settled.getAsLong();
      subjects.drainedThrough(drained);
    } else {
      subjects.await(Maps.filterValues(positions, position -> position > drained));
    }
  }
}
