package dev.cenotaph.authority.replication;

import com.google.common.io.MoreFiles;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.cenotaph.core.DurableFiles;
import dev.cenotaph.core.Fatal;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/**
 * Syncs the folder of Ratis's log segments and its term-and-vote file. Ratis syncs those files but
 * never their names, so a power cut could take a new segment, or a vote, with it.
 */
final class LogFolder {
  private static final Duration POLL = Duration.ofMillis(5);
  private static final Duration LONGEST_GAP = Duration.ofMillis(500);
  private static final Duration PROBE_AFTER = Duration.ofSeconds(2);
  private static final Duration PATIENCE = Duration.ofSeconds(30);

  private final Path folder;
  private volatile List<Path> syncedNames = List.of();
  private long syncedTerm;
  private long lookedAtNanos = System.nanoTime();
  private long waitedNanos;

  LogFolder(Path folder) {
    this.folder = folder;
  }

  void sync() {
    try {
      DurableFiles.sync(folder);
    } catch (IOException e) {
      Fatal.halt("Cannot sync " + folder, e);
    }
  }

  /** To be called before each sync of the log. Listing the folder is far cheaper than a sync. */
  void syncNewSegments() throws IOException {
    List<Path> names = MoreFiles.listFiles(folder);
    if (!names.equals(syncedNames)) {
      sync();
      syncedNames = names;
    }
  }

  void saveBallot(long term) {
    try {
      new RaftMetaFiles(folder).saveBallot(term);
    } catch (IOException e) {
      Fatal.halt("Cannot save a vote in " + folder, e);
    }
  }

  /** To be called before telling anyone that this member is in a term. */
  void syncTerm(long term) {
    while (!trySyncTerm(term)) {
      Uninterruptibles.sleepUninterruptibly(POLL);
    }
  }

  /**
   * Returns whether a term is on the disk, and halts if it stays away. Ratis changes its term
   * before it saves it. If the save fails, it carries on with the term in memory alone
   * (RATIS-2645), and after a restart the member could vote or follow in an earlier one. A file
   * that is cut short, or a write of our own that fails, shows that. Otherwise only time tells it
   * from a save in progress.
   */
  synchronized boolean trySyncTerm(long term) {
    if (term <= syncedTerm) {
      return true;
    }
    try {
      RaftMetaFiles files = new RaftMetaFiles(folder);
      long saved = files.savedTerm();
      if (saved < term) {
        long now = System.nanoTime();
        // A pause of the whole process does not count as waiting.
        waitedNanos += Math.min(now - lookedAtNanos, LONGEST_GAP.toNanos());
        lookedAtNanos = now;
        if (waitedNanos > PROBE_AFTER.toNanos()) {
          files.probe();
        }
        if (waitedNanos > PATIENCE.toNanos()) {
          throw new IOException("The file still has term " + saved);
        }
        return false;
      }
    } catch (IOException e) {
      Fatal.halt("Cannot save Raft term " + term + " in " + folder, e);
    }
    sync();
    waitedNanos = 0;
    syncedTerm = term;
    return true;
  }
}
