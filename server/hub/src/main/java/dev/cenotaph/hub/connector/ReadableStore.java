package dev.cenotaph.hub.connector;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Optional;

/**
 * What a hub reads of a store at any level.
 *
 * <p>Calls come from several threads. Each may block, and must give up within ten seconds.
 */
public interface ReadableStore {
  /** The generation that a store with no guards gives. */
  long NO_GUARD = -1;

  /**
   * A subject's rows and its guard, from one snapshot.
   *
   * @param storedAs in the directory, the same person's other subjects
   * @param kept the subject's other rows, which no erasure deletes
   */
  record Count(long rows, long generation, List<String> storedAs, List<Kept> kept) {
    public Count(long rows, long generation, List<String> storedAs) {
      this(rows, generation, storedAs, List.of());
    }

    public Count(long rows, long generation) {
      this(rows, generation, List.of());
    }

    public long withKept() {
      return rows + kept.stream().mapToLong(Kept::rows).sum();
    }
  }

  /** One or more rows of a table. The texts go on certificates, so they hold no personal data. */
  record Kept(String table, long rows, String why, long firstDueMs, long untilMs) {
    /** For rows that their owner deletes, at no stated time. */
    public Kept(String table, long rows, String why) {
      this(table, rows, why, 0, 0);
    }
  }

  /** If {@code size} is more than the value has, all of it is read with {@link #part}. */
  record Item(String key, ByteString value, long size) {
    public Item(String key, ByteString value) {
      this(key, value, value.size());
    }
  }

  /** Some bytes of a value, with the whole value's size, and a tag that changes when it does. */
  record Part(ByteString bytes, long size, String tag) {}

  /** {@code next} is empty on the last page. */
  record Page(long generation, List<Item> items, String next) {}

  /** One count for each subject. An attested store throws. */
  List<Count> count(List<String> subjects) throws StoreFailure;

  /** Empty if this store offers no export. The cursor is empty for the first page. */
  Optional<Page> export(String subject, String cursor) throws StoreFailure;

  /** Up to 1 MiB of a value that {@link #export} left out. Empty if the item has gone. */
  default Optional<Part> part(String subject, String key, long offset) throws StoreFailure {
    throw new StoreFailure("its connector reads no value in parts");
  }
}
