package dev.cenotaph.postgres.agent;

import com.google.common.collect.Maps;
import dev.cenotaph.participant.Target;
import dev.cenotaph.postgres.catalog.Schema;
import dev.cenotaph.postgres.model.PersonalTable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/**
 * Waits until all the rows of a fence's subject are committed, and no more can be written. Any
 * thread may call.
 *
 * <p>A row whose parent is not yet committed is let in as nobody's, even by a writer that has met
 * the fence. So it takes one more round for each join of the longest chain. Once a round's writers
 * have ended, their rows are there for all to see, and the rows that join them are refused.
 *
 * <p>It waits for every writer, which serves all subjects at once. If one takes long, {@link
 * SubjectDrain} sorts out whom that one can concern.
 */
final class Drain {
  /** Sends each snapshot that was taken before the call to a new one for its judgements. */
  interface Snapshots {
    void outdate() throws IOException;
  }

  /** {@code announced} is the last fence for which new writers see the earlier rounds' rows. */
  private record Round(AtomicLong announced, OpenWriters writers) {}

  private final Database.Link link;
  private final Snapshots snapshots;
  private final OpenWriters direct;
  private final List<Round> joined = new ArrayList<>();
  private final SubjectDrain subjects;
  private long drained = -1;

  Drain(Database.Link link, LongSupplier published, Snapshots snapshots) {
    this.link = link;
    this.snapshots = snapshots;
    direct = new OpenWriters(published);
    subjects = new SubjectDrain(link, snapshots);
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
    Schema schema = link.acrossTables(Schema::read);
    OptionalLong settled = awaitAll(schema.tables, newest);
    if (settled.isPresent()) {
      drained = settled.getAsLong();
      subjects.drainedThrough(drained);
    } else {
      subjects.await(schema, Maps.filterValues(positions, position -> position > drained));
    }
  }

  private OptionalLong awaitAll(List<PersonalTable> tables, long position) throws IOException {
    OptionalLong settled = awaitRound(direct, tables, position);
    for (int depth = 1; settled.isPresent() && !atLeast(depth, tables).isEmpty(); depth++) {
      if (joined.size() < depth) {
        AtomicLong announced = new AtomicLong(-1);
        joined.add(new Round(announced, new OpenWriters(announced::get)));
      }
      Round round = joined.get(depth - 1);
      if (round.announced.get() < position) {
        snapshots.outdate();
        round.announced.set(settled.getAsLong());
      }
      settled = awaitRound(round.writers, atLeast(depth, tables), position);
    }
    return settled;
  }

  private OptionalLong awaitRound(OpenWriters writers, List<PersonalTable> tables, long position)
      throws IOException {
    return link.holding("cenotaph.attached", sql -> writers.await(sql, tables, position));
  }

  private static List<PersonalTable> atLeast(int depth, List<PersonalTable> tables) {
    return tables.stream().filter(table -> table.depth() >= depth).toList();
  }
}
