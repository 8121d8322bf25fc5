package dev.cenotaph.authority.replication;

import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongSupplier;

/**
 * Decides how much of a group's past stays on disk when a snapshot is taken. Any thread may call.
 *
 * <p>The snapshot before stays, with the log from there on, so that a member that is slightly
 * behind needs only the log. A leader also keeps a snapshot that it is sending, and the log from
 * there on until that follower has caught up. Otherwise a transfer that outlasts two snapshots
 * would start again for as long as the load lasted.
 */
final class Retention {
  /**
   * A follower may have this much log kept for it, or twice the snapshot's size if that is more.
   */
  static final long LEAST_ALLOWANCE_BYTES = 1L << 30;

  /**
   * What must stay, besides the new snapshot.
   *
   * @param snapshots their indexes
   * @param purgeThrough the log may go up to here. An append names the entry before its own, so the
   *     last one that a follower holds stays too.
   */
  record Keep(Set<Long> snapshots, long purgeThrough) {}

  private final Map<String, LongSupplier> laggards = new HashMap<>();

  /** For each snapshot that the log reaches back to, by index: the bytes of commands before it. */
  private final NavigableMap<Long, Long> bytesBefore = new TreeMap<>();

  /** The state has been loaded from this snapshot, and the log before it may be gone. */
  synchronized void loaded(long index) {
    bytesBefore.clear();
    bytesBefore.put(index, 0L);
  }

  /**
   * A snapshot is about to be sent.
   *
   * @param reached gives that snapshot's index, and later the last entry that the follower holds
   */
  synchronized void keepFor(String follower, LongSupplier reached) {
    laggards.put(follower, reached);
  }

  synchronized void release(String follower, LongSupplier reached) {
    laggards.remove(follower, reached);
  }

  /** A snapshot of this size has been taken at {@code index}, this many bytes after the last. */
  synchronized Keep taken(long index, long commandBytes, long snapshotBytes) {
    long previous = bytesBefore.lastKey();
    long total = bytesBefore.lastEntry().getValue() + commandBytes;
    bytesBefore.put(index, total);
    // Beyond this, sending a new snapshot is quicker than sending the log, or else the follower is
    // dead.
    long allowance = Math.max(LEAST_ALLOWANCE_BYTES, 2 * snapshotBytes);
    Set<Long> needed = new HashSet<>(Set.of(previous));
    for (var each = laggards.values().iterator(); each.hasNext(); ) {
      long reached = each.next().getAsLong();
      Map.Entry<Long, Long> from = bytesBefore.floorEntry(reached);
      if (reached > previous || from == null || total - from.getValue() > allowance) {
        each.remove();
      } else {
        needed.add(reached);
      }
    }
    long oldest = Collections.min(needed);
    bytesBefore.headMap(bytesBefore.floorKey(oldest)).clear();
    return new Keep(needed, oldest - 1);
  }
}
