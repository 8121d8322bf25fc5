package dev.cenotaph.store.writable;

import dev.cenotaph.core.DiskBudget;
import dev.cenotaph.store.data.Backup;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Draws the backup that rebuilds a copy from the sender's {@link DiskBudget}, so that both
 * machines' disks and links have room for writes. It is for the one thread that sends.
 */
final class SeedPace {
  /** Each step asks the followers whether the shard still serves. */
  private static final int STEP_BYTES = 2 << 20;

  /** So that a store of many small files is paced too. */
  private static final int PIECE_OVERHEAD_BYTES = 4096;

  private final WritableCopy primary;
  private final Backup backup;
  private CompletableFuture<Void> confirmed;
  private long bytes;
  private boolean gentle;

  SeedPace(WritableCopy primary, Backup backup) {
    this.primary = primary;
    this.backup = backup;
    confirmed = primary.confirmPrimary();
  }

  void sent(int pieceBytes) {
    bytes += pieceBytes + PIECE_OVERHEAD_BYTES;
    if (bytes >= STEP_BYTES) {
      gentle = servesWithoutTheCopy() && !logOutrunsIt();
      if (gentle) {
        DiskBudget.node().draw(bytes);
      }
      bytes = 0;
    }
  }

  /** Whether the last step could wait. */
  boolean isGentle() {
    return gentle;
  }

  /** Only a follower that is in sync can confirm the primary. */
  private boolean servesWithoutTheCopy() {
    if (!confirmed.isDone()) {
      return false;
    }
    boolean serves = !confirmed.isCompletedExceptionally();
    confirmed = primary.confirmPrimary();
    return serves;
  }

  /** Later backups would let the log be trimmed past this one before the copy had caught up. */
  boolean logOutrunsIt() {
    return !primary
        .context()
        .backups()
        .newest()
        .map(Backup::folder)
        .equals(Optional.of(backup.folder()));
  }
}
