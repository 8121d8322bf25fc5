package dev.cenotaph.core;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.hash.Hashing;
import java.io.UncheckedIOException;
import java.nio.channels.ClosedChannelException;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.locks.StampedLock;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the positions that may hold a subject's fences. One thread adds; any may look or close.
 *
 * <p>Eight bits of the id's hash choose among 256 tables, which grow one at a time so that no pause
 * is long. Ids can share a hash, so the caller reads the fence itself before it believes a match.
 * The index is never saved, so it cannot disagree with the log.
 */
final class FenceIndex implements AutoCloseable {
  static final int PREFETCH = 32;

  private static final int TABLES = 256;

  private final Part[] parts = new Part[TABLES];
  private final FenceFilter filter = new FenceFilter();

  /**
   * A table, and the lock that keeps it from being changed or freed under a look-up. Whoever holds
   * the index's monitor may read it without that lock.
   */
  private static final class Part {
    final StampedLock lock = new StampedLock();
    private @Nullable FenceTable table;

    /** Keeps the compiler from dropping reads that are made only to fill the processor's cache. */
    @SuppressWarnings("UnusedVariable")
    private long prefetched;

    Part(int expected) {
      table = new FenceTable(expected);
    }

    /** A closed index must not answer that a subject has no fence. It fails as the files do. */
    FenceTable table() {
      if (table == null) {
        throw new UncheckedIOException("The fence log is closed", new ClosedChannelException());
      }
      return table;
    }

    FenceTable withRoomFor(int more) {
      if (!table().hasRoomFor(more)) {
        replace(table().copyWithRoomFor(more));
      }
      return table();
    }

    void load(long[] entries) {
      FenceTable roomy = withRoomFor(entries.length);
      for (long entry : entries) {
        prefetched += roomy.atHome(entry);
      }
      for (long entry : entries) {
        roomy.insert(entry);
      }
    }

    void replace(@Nullable FenceTable next) {
      FenceTable old = table;
      long stamp = lock.writeLock();
      table = next;
      lock.unlockWrite(stamp);
      if (old != null) {
        old.free();
      }
    }
  }

  /** The index entries for a run of consecutive fences, sorted by table. */
  static final class Stretch {
    private final long[][] byTable = new long[TABLES][];

    Stretch(long[] hashes, long firstPosition) {
      int[] counts = new int[TABLES];
      for (long hash : hashes) {
        counts[tableOf(hash)]++;
      }
      Arrays.setAll(byTable, which -> new long[counts[which]]);
      for (int i = 0; i < hashes.length; i++) {
        int which = tableOf(hashes[i]);
        byTable[which][--counts[which]] = FenceTable.entry(hashes[i], firstPosition + i);
      }
    }
  }

  /** Starts with room for about this many entries. */
  FenceIndex(long expected) {
    tables(expected > 0).forEach(which -> parts[which] = new Part((int) (expected / TABLES)));
  }

  /** Fills the tables side by side. It takes no table's lock, so it is only for opening a log. */
  synchronized void load(List<Stretch> stretches) {
    tables(stretches.size() > 1)
        .forEach(which -> stretches.forEach(each -> parts[which].load(each.byTable[which])));
    for (Stretch stretch : stretches) {
      if (!filter.passesAll()) {
        Arrays.stream(stretch.byTable).flatMapToLong(Arrays::stream).forEach(filter::add);
      }
    }
  }

  synchronized void add(long hash, long position) {
    filter.add(hash);
    Part part = parts[tableOf(hash)];
    FenceTable table = part.withRoomFor(1);
    long stamp = part.lock.writeLock();
    try {
      table.insert(FenceTable.entry(hash, position));
    } finally {
      part.lock.unlockWrite(stamp);
    }
  }

  /** Reads where the next few ids belong, so that their cache misses overlap. */
  synchronized void prefetch(long[] hashes, int from) {
    for (int i = from; i < Math.min(hashes.length, from + PREFETCH); i++) {
      Part part = parts[tableOf(hashes[i])];
      part.prefetched += part.table().atHome(hashes[i]);
    }
  }

  /** The candidate positions, ascending. */
  long[] candidates(long hash) {
    if (!filter.mayHold(hash)) {
      return FenceTable.NO_POSITIONS;
    }
    Part part = parts[tableOf(hash)];
    long stamp = part.lock.readLock();
    try {
      return part.table().positions(hash);
    } finally {
      part.lock.unlockRead(stamp);
    }
  }

  @Override
  public synchronized void close() {
    filter.passAll();
    for (Part part : parts) {
      part.replace(null);
    }
  }

  private static IntStream tables(boolean onEveryCore) {
    IntStream all = IntStream.range(0, TABLES);
    return onEveryCore ? all.parallel() : all;
  }

  private static int tableOf(long hash) {
    return (int) hash & (TABLES - 1);
  }

  static long hash(String subject) {
    return hash(subject.getBytes(ISO_8859_1));
  }

  static long hash(byte[] id) {
    return hash(id, 0, id.length);
  }

  static long hash(byte[] bytes, int from, int length) {
    return Hashing.farmHashFingerprint64().hashBytes(bytes, from, length).asLong();
  }
}
