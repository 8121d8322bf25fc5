package dev.cenotaph.engines.appendlog;

import dev.cenotaph.core.DiskBudget;
import dev.cenotaph.engines.Purge;
import dev.cenotaph.engines.Room;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * Replaces each segment that has removed records by a copy without them, with a new index. The copy
 * has new file names and the manifest switches to it, so a crash leaves one or the other, and a
 * backup's links to the old files are not disturbed. A segment that borrows values is replaced too,
 * by one that has its own.
 */
final class LogPurger {
  private static final int SMALL_BYTES = 1 << 20;
  private static final int RECORDS_PER_REST = 1024;
  private static final String PURPOSE = "rewrite a segment of the append log";

  /** More than a sealed segment's indexes take. */
  private static final int INDEX_BYTES_PER_ROW = 64;

  private final SegmentFolder segments;
  private final LogSweeper sweeper;
  private final Purge purge;
  private final Room room;
  private final ByteBuffer unwritten = ByteBuffer.allocate(2 * RecordReader.MAX_BYTES);

  LogPurger(SegmentFolder segments, LogSweeper sweeper, Purge purge, LongSupplier freeBytes) {
    this.segments = segments;
    this.sweeper = sweeper;
    this.purge = purge;
    room = new Room(freeBytes);
  }

  void run() throws IOException {
    List<Segment> all = segments.sealForPurge();
    for (int next = 1; next < all.size(); next++) {
      Segment segment = all.get(next - 1);
      if (segment.hasRemovals() || segment.borrows()) {
        rewrite(withSmallNeighbours(segment));
        segments.borrowed().dropBelow(all.get(next).firstOffset());
      }
    }
    // A purge that failed may have left the files that it had replaced.
    segments.dropReplaced();
    if (!all.isEmpty()) {
      segments.borrowed().dropThroughCut(all.get(all.size() - 1).firstOffset() - 1);
    }
  }

  /**
   * Adds the small segments next to this one, to be merged with it. Each purge seals the last
   * segment early, and every extra segment slows every look-up.
   */
  private List<Segment> withSmallNeighbours(Segment segment) {
    List<Segment> all = segments.all();
    int last = all.indexOf(segment);
    int first = last;
    long size = segment.end();
    while (first > 0) {
      long before = all.get(first - 1).end();
      boolean small = Place.position(before) <= Math.max(SMALL_BYTES, Place.position(size));
      if (!small || !segments.mayJoinUpTo(size + before)) {
        break;
      }
      size += before;
      first--;
    }
    return all.subList(first, last + 1);
  }

  private void rewrite(List<Segment> sources) throws IOException {
    int rows = sources.stream().mapToInt(source -> Place.ordinal(source.end())).sum();
    Segment copy = sources.get(0).successor(rows);
    List<BitSet> dropped = new ArrayList<>();
    try {
      for (Segment source : sources) {
        dropped.add(copyKept(source, copy));
      }
      room.use((long) Place.ordinal(copy.end()) * INDEX_BYTES_PER_ROW, PURPOSE, copy::seal);
      purge.throttle().rest();
    } catch (IOException | RuntimeException e) {
      copy.discard();
      throw e;
    }
    segments.replace(
        sources,
        copy,
        () -> {
          carryRemovals(sources, dropped, copy);
          sweeper.forget();
        });
    segments.dropReplaced();
  }

  /** Returns the ordinals of the records that it left out. */
  private BitSet copyKept(Segment source, Segment copy) throws IOException {
    int syncedBytes = Place.position(copy.end());
    BitSet dropped = new BitSet();
    RecordReader records = source.records(RecordReader.DENSE_BYTES);
    for (long at = Place.FIRST; at < source.end(); at = Place.after(at, records.length())) {
      records.moveTo(Place.position(at));
      if (source.isRemoved(at) && purge.isFinal(records.rowWithoutValue())) {
        dropped.set(Place.ordinal(at));
      } else {
        copy.append(records, unwritten);
      }
      if (unwritten.remaining() < RecordReader.MAX_BYTES
          || Place.ordinal(at) % RECORDS_PER_REST == 0) {
        write(copy);
        if (Place.position(copy.end()) - syncedBytes >= DiskBudget.STEP_BYTES) {
          purge.throttle().wrote(Place.position(copy.end()) - syncedBytes);
          copy.sync();
          syncedBytes = Place.position(copy.end());
        }
        purge.throttle().rest();
      }
    }
    write(copy);
    return dropped;
  }

  private void write(Segment copy) throws IOException {
    room.use(unwritten.position(), PURPOSE, () -> copy.write(unwritten));
  }

  /** Applies to the copy the sweeps and deletes that happened while it was being made. */
  private static void carryRemovals(List<Segment> sources, List<BitSet> dropped, Segment copy) {
    int shift = 0;
    for (int i = 0; i < sources.size(); i++) {
      BitSet removed = sources.get(i).state().removed();
      removed.or(dropped.get(i));
      for (int at = removed.nextSetBit(0); at >= 0; at = removed.nextSetBit(at + 1)) {
        if (dropped.get(i).get(at)) {
          shift--;
        } else {
          copy.setRemoved(Place.of(at + shift, 0), true);
        }
      }
      shift += Place.ordinal(sources.get(i).end());
    }
  }
}
