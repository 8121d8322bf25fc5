package dev.cenotaph.engines.blob;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import dev.cenotaph.engines.Page;
import dev.cenotaph.engines.Room;
import dev.cenotaph.engines.RowEngine;
import dev.cenotaph.engines.StoredRow;
import dev.cenotaph.engines.blob.IndexedPacks.Move;
import dev.cenotaph.participant.Throttle;
import dev.cenotaph.protocol.Limits;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;

/**
 * Deletes packs, after copying out the blobs that the index still names. It keeps no record of
 * removals: whatever no row names is waste, so that includes what a crash left behind.
 */
record Collector(RowEngine index, Packs packs, IndexedPacks indexedPacks, LongSupplier freeBytes) {
  private static final int SMALL_PACK_BYTES = 1 << 20;

  /** Every checkpoint seals a pack, so beyond this many the small ones are merged. */
  private static final int MOST_SMALL_PACKS = 64;

  private static final int MOVES_PER_PACK = 65_536;
  private static final int MOVES_PER_TURN = 256;
  private static final int COPIES_PER_REST = 64;

  private interface Visitor {
    void visit(StoredRow row, Extent extent) throws IOException;
  }

  private record Census(Map<Long, Long> usedBytes, long rows) {
    long used(long pack) {
      return usedBytes.getOrDefault(pack, 0L);
    }
  }

  /**
   * Replaces the packs that have more than this share of waste, one call at a time.
   *
   * @return the number of blobs in the store
   */
  synchronized long collect(double allowedWaste, Throttle throttle) throws IOException {
    Map<Long, Long> sizes = indexedPacks.seal();
    Census census = census(sizes, throttle);
    boolean merge =
        sizes.values().stream().filter(size -> size < SMALL_PACK_BYTES).count() > MOST_SMALL_PACKS;
    Set<Long> doomed = new HashSet<>();
    sizes.forEach(
        (pack, size) -> {
          long used = census.used(pack);
          if (used == 0
              || size - used > allowedWaste * size
              || (merge && size < SMALL_PACK_BYTES)) {
            doomed.add(pack);
          }
        });
    for (Set<Long> round : rounds(doomed, census)) {
      replace(Maps.filterKeys(sizes, round::contains), census, throttle);
    }
    return census.rows();
  }

  /** Each round reads the whole index, so it takes as many packs as fit half of the free space. */
  private List<Set<Long>> rounds(Set<Long> doomed, Census census) {
    long most = (freeBytes.getAsLong() - Room.SPARE_BYTES) / 2;
    List<Set<Long>> rounds = new ArrayList<>();
    long bytes = 0;
    for (long pack : doomed.stream().sorted(Comparator.comparingLong(census::used)).toList()) {
      if (rounds.isEmpty() || bytes + census.used(pack) > Math.max(0, most)) {
        rounds.add(new HashSet<>());
        bytes = 0;
      }
      rounds.get(rounds.size() - 1).add(pack);
      bytes += census.used(pack);
    }
    return rounds;
  }

  private void replace(Map<Long, Long> sizes, Census census, Throttle throttle) throws IOException {
    long bytes = sizes.keySet().stream().mapToLong(census::used).sum();
    if (bytes > 0) {
      new Room(freeBytes).use(bytes, "move blobs", () -> copyOut(sizes, throttle));
      if (!census(sizes, throttle).usedBytes().isEmpty()) {
        throw new IOException("A blob cannot be moved, because no look-up finds its row");
      }
    }
    // A crash must not bring back a row that names one of these.
    indexedPacks.flush();
    packs.delete(sizes.keySet(), throttle);
  }

  private Census census(Map<Long, Long> sizes, Throttle throttle) throws IOException {
    Map<Long, Long> usedBytes = new HashMap<>();
    long rows =
        visit(
            sizes,
            throttle,
            (row, extent) -> usedBytes.merge(extent.pack(), (long) extent.length(), Long::sum));
    return new Census(usedBytes, rows);
  }

  private void copyOut(Map<Long, Long> sizes, Throttle throttle) throws IOException {
    List<Move> moves = new ArrayList<>();
    try (Packs.Writer writer = packs.new Writer()) {
      visit(
          sizes,
          throttle,
          (row, extent) -> {
            moves.add(new Move(row, writer.copy(extent)));
            if (moves.size() == MOVES_PER_PACK) {
              finish(moves, writer);
            } else if (moves.size() % COPIES_PER_REST == 0) {
              throttle.rest();
            }
          });
      finish(moves, writer);
    }
  }

  /**
   * The write log does not record moves, so the copy must be durable before the index points to it.
   */
  private void finish(List<Move> moves, Packs.Writer writer) throws IOException {
    writer.seal();
    for (List<Move> some : Lists.partition(moves, MOVES_PER_TURN)) {
      indexedPacks.move(some);
    }
    moves.clear();
  }

  /**
   * Visits the rows that have bytes in these packs, and counts all rows. One that reaches past its
   * pack's end was cut off by a power loss, and is about to be replayed or swept.
   */
  private long visit(Map<Long, Long> sizes, Throttle throttle, Visitor visitor) throws IOException {
    long rows = 0;
    String cursor = "";
    do {
      Page page = index.scan(cursor, Limits.PAGE_ROWS, subject -> 0);
      for (StoredRow row : page.rows()) {
        Extent extent = Extent.of(row);
        if (extent.length() > 0
            && extent.start() + extent.length() <= sizes.getOrDefault(extent.pack(), 0L)) {
          visitor.visit(row, extent);
        }
      }
      rows += page.rows().size();
      cursor = page.next();
      throttle.rest();
    } while (!cursor.isEmpty());
    return rows;
  }
}
