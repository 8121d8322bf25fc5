package dev.cenotaph.engines.kv;

import dev.cenotaph.engines.WorkBudget;
import dev.cenotaph.participant.Swept;
import dev.cenotaph.participant.Target;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.rocksdb.RocksDBException;

/**
 * Deletes dead entries from a table that has {@link RowKeys}, and whose values begin with the
 * generation. It runs on the thread that writes the table.
 */
public final class Sweeper {
  /** Every range tombstone in a memtable slows its readers, so short runs are deleted singly. */
  private static final int RANGE_ROWS = 256;

  private static final int MAX_BOOKMARKS = 4096;

  /** Adds to the batch whatever must go with an entry. */
  public interface Dependants {
    void delete(byte[] entry) throws RocksDBException;

    /** Is told of an entry that stays, because its generation is higher than the target's. */
    default void spare(byte[] entry) {}
  }

  /** The subject has no entry of this generation or lower before the key. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record Bookmark(long throughGeneration, byte[] key) {}

  private final Table table;
  private final Batch batch;
  private final Dependants dependants;

  /**
   * Where each unfinished sweep stopped. Without them, each chunk of a subject would step over all
   * that the earlier chunks deleted.
   */
  private final Map<String, Bookmark> bookmarks = new HashMap<>();

  public Sweeper(Table table, Batch batch, Dependants dependants) {
    this.table = table;
    this.batch = batch;
    this.dependants = dependants;
  }

  boolean hasBookmarks() {
    return !bookmarks.isEmpty();
  }

  /** Must be told of every entry that is written, in case it lands behind a bookmark. */
  public void written(String subject, long generation) {
    Bookmark bookmark = bookmarks.isEmpty() ? null : bookmarks.get(subject);
    if (bookmark != null && generation <= bookmark.throughGeneration()) {
      bookmarks.remove(subject);
    }
  }

  public List<Swept> sweep(List<Target> targets, int limit) throws RocksDBException {
    long[] removed = new long[targets.size()];
    Map<String, Bookmark> reached = new HashMap<>();
    Map<String, Long> sweptThrough = new HashMap<>();
    WorkBudget sparing = WorkBudget.oneStep();
    batch.begin();
    try (Scanner entries = table.subjects()) {
      for (int i = 0; i < removed.length; i++) {
        Target target = targets.get(i);
        // A subject erased twice has two targets, which must not both count the same rows.
        Long earlier = sweptThrough.get(target.subject());
        if (earlier != null) {
          if (earlier >= target.throughGeneration()) {
            continue;
          }
          batch.write();
          entries.refresh();
        }
        sweptThrough.put(target.subject(), target.throughGeneration());
        removed[i] = sweep(entries, target, limit, sparing, reached);
      }
    }
    batch.write();
    if (bookmarks.size() > MAX_BOOKMARKS) {
      bookmarks.clear();
    }
    bookmarks.putAll(reached);
    return IntStream.range(0, removed.length)
        .mapToObj(
            i ->
                bookmarks.containsKey(targets.get(i).subject())
                    ? Swept.more(removed[i])
                    : Swept.ofCount(removed[i], limit))
        .toList();
  }

  /** The limit bounds the entries that go, and {@code sparing} those that stay. */
  private long sweep(
      Scanner entries, Target target, int limit, WorkBudget sparing, Map<String, Bookmark> reached)
      throws RocksDBException {
    long through = target.throughGeneration();
    byte[] prefix = RowKeys.prefix(target.subject());
    Bookmark bookmark = bookmarks.remove(target.subject());
    byte[] from =
        bookmark != null && bookmark.throughGeneration() >= through ? bookmark.key() : prefix;
    List<byte[]> run = new ArrayList<>();
    long removed = 0;
    for (boolean more = entries.seek(prefix, from); more; more = entries.next()) {
      boolean stop;
      if (through == Long.MAX_VALUE || entries.leadingLong() <= through) {
        run.add(entries.key());
        dependants.delete(entries.key());
        stop = ++removed >= limit;
      } else {
        delete(run);
        dependants.spare(entries.key());
        sparing.spendUpTo(1);
        stop = sparing.isSpent();
      }
      if (stop) {
        reached.put(target.subject(), new Bookmark(through, entries.key()));
        break;
      }
    }
    delete(run);
    return removed;
  }

  /** Deletes entries that have no other between them. */
  private void delete(List<byte[]> run) throws RocksDBException {
    if (run.size() >= RANGE_ROWS) {
      batch.deleteRange(table, run.get(0), run.get(run.size() - 1));
    } else {
      for (byte[] entry : run) {
        batch.delete(table, entry);
      }
    }
    run.clear();
  }
}
