package dev.cenotaph.store.copies;

import dev.cenotaph.engines.Value;
import dev.cenotaph.protocol.v1.ShardState;
import dev.cenotaph.store.log.Lineage;
import org.jspecify.annotations.Nullable;

/** What a copy asks of the node around it. Any of its loops may call. */
public interface CopyHost {
  /** Tells of the shard's newest state, before the copy acts on it. It must not block. */
  default void heard(ShardState state) {}

  /** The data is about to take records of this lineage's later epochs. It may wait for the disk. */
  void follow(Lineage lineage);

  /**
   * Asks for the copy's data and log to be replaced by a backup from the primary, and for a new
   * {@link CopyLog} on them. It does not block, and is repeated for as long as the need lasts.
   *
   * @param lineage the primary's, which the backup must belong to
   */
  void seed(String primary, Lineage lineage);

  /** Asks in the same way for a disk that was written off to be emptied. */
  void wipe();

  /** Hands over the value that this follower has staged under a name, if it still has it. */
  default Value.@Nullable InFile claimForwarded(String name) {
    return null;
  }

  /** Where the confirmed writes ended that the shard is known to have gone on without, or 0. */
  default long lostEnd() {
    return 0;
  }

  /** Whether the copy must sweep its data again before it serves. */
  boolean isQuarantined();

  /** Whether the node has so many copies that the idle ones should do less. */
  default boolean isCrowded() {
    return false;
  }

  /** Whether a primary whose syncs are slow is to hand over to a quicker follower. */
  default boolean leavesSlowDisk() {
    return true;
  }

  /** Whether one of the copy's disks is nearly full. */
  default boolean isFull() {
    return false;
  }

  /** Whether it has found some of its rows damaged. */
  default boolean isDamaged() {
    return false;
  }

  /** Whether the engine or an upload has stood still for seconds, as when a disk hangs. */
  default boolean isStuck() {
    return false;
  }
}
