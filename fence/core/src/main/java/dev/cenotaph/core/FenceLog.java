package dev.cenotaph.core;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.primitives.Ints;
import dev.cenotaph.protocol.Generations;
import dev.cenotaph.protocol.v1.Fence;
import dev.cenotaph.protocol.v1.LogHead;
import java.nio.charset.StandardCharsets;
import java.util.AbstractList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;

/**
 * Every erasure and reopening, in order and hash-linked, on disk with an exact index in memory. The
 * authority holds the original and each store node a copy.
 *
 * <p>One thread appends; any may read. Looking up a subject that was never erased touches no file.
 *
 * <p>The copies on a store node share the files and the index, each through a {@link #view}. A view
 * moves only when its own thread moves it, and no look-up sees beyond its head. So a gate can rely
 * on its fences standing still while it judges a write.
 */
public final class FenceLog implements AutoCloseable {
  private static final int PAGE = 4 * FenceSegment.BLOCK;

  private final FenceFiles files;
  private final Runnable onClose;
  private volatile LogHead head;

  /** Opens the log, up to the first entry that is torn or damaged. */
  public FenceLog(Disk disk, String clusterId) {
    files = new FenceFiles(disk, clusterId);
    onClose = files::close;
    head = files.head();
  }

  private FenceLog(FenceFiles files, Runnable onClose) {
    this.files = files;
    this.onClose = onClose;
    head = files.head();
  }

  /**
   * Another log on the same files, which begins with all that they hold. It lasts only as long as
   * the log that opened them, and closing it does nothing but run {@code closed}.
   */
  public FenceLog view(Runnable closed) {
    return new FenceLog(files, closed);
  }

  /** The number of entries, which is the position of the last. */
  public long position() {
    return head.getPosition();
  }

  public LogHead head() {
    return head;
  }

  /** The head as it was when the log ended at {@code position}. */
  public LogHead headAt(long position) {
    LogHead now = head;
    checkArgument(position <= now.getPosition(), "The log ends before %s", position);
    return position == now.getPosition() ? now : files.headAt(position);
  }

  /** The subject's current generation. */
  public long generation(String subject) {
    return files.generation(subject, candidates(FenceIndex.hash(subject)));
  }

  /**
   * The same for an id that lies in an array. It makes no string unless the id may have a fence.
   */
  public long generation(byte[] bytes, int from, int length) {
    long[] candidates = candidates(FenceIndex.hash(bytes, from, length));
    return candidates.length == 0
        ? Generations.FIRST
        : files.generation(
            new String(bytes, from, length, StandardCharsets.ISO_8859_1), candidates);
  }

  private long[] candidates(long hash) {
    long[] all = files.candidates(hash);
    int seen = all.length;
    while (seen > 0 && all[seen - 1] > position()) {
      seen--;
    }
    return seen == all.length ? all : Arrays.copyOf(all, seen);
  }

  /**
   * Whether the tombstone at this position, which must be this subject's, is certainly the
   * subject's latest fence. It reads no file, so it may wrongly say false when a later id has the
   * same hash.
   */
  public boolean surelyStands(String subject, long position) {
    if (position > files.noReopeningAfter()) {
      return true;
    }
    long[] candidates = candidates(FenceIndex.hash(subject));
    return candidates[candidates.length - 1] == position;
  }

  /** The position of the subject's latest fence, or 0 if it has none. */
  public long latest(String subject) {
    long[] candidates = candidates(FenceIndex.hash(subject));
    for (int i = candidates.length - 1; i >= 0; i--) {
      if (get(candidates[i]).getSubject().equals(subject)) {
        return candidates[i];
      }
    }
    return 0;
  }

  /** The positions of the subject's fences, oldest first. The one at index i has generation i+2. */
  public long[] history(String subject) {
    return Arrays.stream(candidates(FenceIndex.hash(subject)))
        .filter(position -> get(position).getSubject().equals(subject))
        .toArray();
  }

  /** The {@link #history} of a subject that is known to have a fence. One fence needs no read. */
  public long[] historyOfErased(String subject) {
    long[] candidates = candidates(FenceIndex.hash(subject));
    return candidates.length == 1 ? candidates : history(subject);
  }

  public Fence get(long position) {
    return files.get(position);
  }

  /** The entries from first to last, both included. */
  public List<Fence> read(long first, long last) {
    return files.read(first, last);
  }

  /**
   * Appends, and syncs only if that fills a segment. Each fence must raise its subject's generation
   * by one. It is not for a log that has views.
   */
  public void append(List<Fence> fences) {
    head = files.append(fences);
  }

  /**
   * Appends the fences only if that gives this head, and says whether it did. It never syncs, so a
   * loop may call it.
   */
  public boolean appendIfItGives(List<Fence> fences, LogHead wanted) {
    boolean gives =
        position() + fences.size() == wanted.getPosition()
            && files.extendTo(wanted, position(), fences);
    if (gives) {
      head = wanted;
    }
    return gives;
  }

  /**
   * Takes in what other views have appended, and gives those entries. They are read only as the
   * caller goes through them.
   */
  public List<Fence> catchUp() {
    long after = position();
    LogHead end = files.head();
    if (end.getPosition() == after) {
      return List.of();
    }
    int count = Ints.saturatedCast(end.getPosition() - after);
    head = files.headAt(after + count);
    return new AbstractList<>() {
      private List<Fence> page = List.of();
      private int pageAt;

      @Override
      public Fence get(int index) {
        if (index < pageAt || index - pageAt >= page.size()) {
          pageAt = Objects.checkIndex(index, count);
          page = read(after + index + 1, after + Math.min(count, (long) index + PAGE));
        }
        return page.get(index - pageAt);
      }

      @Override
      public int size() {
        return count;
      }
    };
  }

  /**
   * Makes every entry appended so far durable. Any thread may call it. Once it has failed it always
   * does, because a second sync would pass over what the first dropped.
   */
  public void sync() {
    files.sync();
  }

  /**
   * Like {@link #sync}, unless an earlier call has covered the position. Many sagas share a log.
   */
  public void syncThrough(long position) {
    files.syncThrough(position);
  }

  /** The segments' file names, in order. No file in the folder but the last will change again. */
  public List<String> fileNames() {
    return files.fileNames();
  }

  @Override
  public void close() {
    onClose.run();
  }
}
