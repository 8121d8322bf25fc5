package dev.cenotaph.postgres;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/**
 * Waits until all the rows of a fence's subject are committed, and no more can be written. Engine
 * loop only.
 *
 * <p>A row whose parent is not yet committed is let in as nobody's, even by a writer that has met
 * the fence. So it takes one more round for each join of the longest chain. Once a round's writers
 * have ended, their rows are there for all to see, and the rows that join them are refused.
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
  private long drained = -1;

  Drain(Database.Link link, LongSupplier published, Snapshots snapshots) {
    this.link = link;
    this.snapshots = snapshots;
    direct = new OpenWriters(published);
  }

  /** Throws if a writer takes long. The next call goes on waiting for the same ones. */
  void await(long position) throws IOException {
    if (position <= drained) {
      return;
    }
    List<PersonalTable> tables = link.transaction(Schema::read).tables;
    long settled = await(direct, tables, position);
    for (int depth = 1; !atLeast(depth, tables).isEmpty(); depth++) {
      if (joined.size() < depth) {
        AtomicLong announced = new AtomicLong(-1);
        joined.add(new Round(announced, new OpenWriters(announced::get)));
      }
      Round round = joined.get(depth - 1);
      if (round.announced.get() < position) {
        snapshots.outdate();
        round.announced.set(settled);
      }
      settled = await(round.writers, atLeast(depth, tables), position);
    }
    drained = settled;
  }

  private long await(OpenWriters writers, List<PersonalTable> tables, long position)
      throws IOException {
    return link.transaction(sql -> writers.await(sql, tables, position));
  }

  private static List<PersonalTable> atLeast(int depth, List<PersonalTable> tables) {
    return tables.stream().filter(table -> table.depth() >= depth).toList();
  }
}
