package dev.cenotaph.authority.replication;

import com.google.common.io.MoreFiles;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.cenotaph.core.DurableFiles;
import dev.cenotaph.core.Fatal;
import dev.cenotaph.core.Io;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Syncs the folder of Ratis's log segments and its term-and-vote file. Ratis syncs those files but
 * never their names, so a power cut could take a new segment, or a vote, with it.
 */
final class LogFolder {
  private static final Logger LOG = LoggerFactory.getLogger(LogFolder.class);
  private static final Duration POLL = Duration.ofMillis(5);
  private static final Duration LONGEST_GAP = Duration.ofMillis(500);
  private static final Duration OVERDUE_AFTER = Duration.ofSeconds(2);
  private static final Duration PATIENCE = Duration.ofSeconds(30);

  private final Path folder;
  private volatile List<Path> syncedNames = List.of();
  private long syncedTerm;
  private long lookedAtNanos = System.nanoTime();
  private long waitedNanos;
  private volatile Io.Action saver = () -> {};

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

  /** Names what calls {@link #raiseTerm} with the member's present term. */
  void saveOverdueTermsBy(Io.Action saver) {
    this.saver = saver;
  }

  /**
   * Saves a term if the file has an earlier one and Ratis is not at work on it. The term's vote
   * goes to the member, as at a start.
   */
  void raiseTerm(long term, String self) throws IOException {
    RaftMetaFiles files = new RaftMetaFiles(folder);
    if (!files.hasTermDraft() && files.savedTerm() < term) {
      LOG.warn("Ratis did not save term {} in {}, so it is saved now", term, folder);
      files.saveTerm(term, self);
    }
  }

  /**
   * Returns whether a term is on the disk, and halts if it stays away. Ratis changes its term
   * before it saves it. If the save fails, it carries on with the term in memory alone
   * (RATIS-2645), and after a restart the member could vote or follow in an earlier one. A
   * candidate also saves under a lock of its own, so an earlier term can be written last.
   */
  boolean trySyncTerm(long term) {
    try {
      if (syncIfSaved(term)) {
        return true;
      }
      if (isOverdue()) {
        saver.run();
      }
    } catch (IOException e) {
      Fatal.halt("Cannot save Raft term " + term + " in " + folder, e);
    }
    return false;
  }

  private synchronized boolean syncIfSaved(long term) throws IOException {
    if (term <= syncedTerm) {
      return true;
    }
    long saved = new RaftMetaFiles(folder).savedTerm();
    if (saved < term) {
      long now = System.nanoTime();
      // A pause of the whole process does not count as waiting.
      waitedNanos += Math.min(now - lookedAtNanos, LONGEST_GAP.toNanos());
      lookedAtNanos = now;
      if (waitedNanos > PATIENCE.toNanos()) {
        throw new IOException("The file still has term " + saved);
      }
      return false;
    }
    sync();
    waitedNanos = 0;
    syncedTerm = term;
    return true;
  }

  private synchronized boolean isOverdue() {
    return waitedNanos > OVERDUE_AFTER.toNanos();
  }
}
