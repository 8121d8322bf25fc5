package dev.cenotaph.engines.kv;

import com.google.common.math.LongMath;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import dev.cenotaph.engines.WorkBudget;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.Slice;
import org.rocksdb.Snapshot;

/**
 * Visits entries whose keys end with an id, in order, until a budget is spent.
 *
 * <p>Deleted entries cost time too, and a queue's tables can have millions in a row. RocksDB can
 * give up among them, but does not say where. So the walk then reads windows of ids, each twice as
 * wide as the last, and its step ends before the first window in which RocksDB gives up again.
 */
public final class IdWalk {
  /** Says that no entry is left. */
  public static final long END = Long.MAX_VALUE;

  /** A deleted row is two entries, and passing one costs a tenth of reading a row. */
  static final int MOST_SKIPPED = 4 * WorkBudget.STEP_ROWS;

  /** RocksDB may not give up in the first window, so that every step gets further. */
  private static final long FIRST_WINDOW = WorkBudget.STEP_ROWS;

  /** Takes an entry, or returns false to leave it and stop. */
  public interface Visitor {
    boolean visit(long id, Scanner entry) throws IOException, RocksDBException;
  }

  private enum Ending {
    REACHED,
    STOPPED,
    GAVE_UP
  }

  private final RocksDB db;
  private final ColumnFamilyHandle table;
  private final byte[] prefix;
  private final WorkBudget budget;
  private long next;

  IdWalk(RocksDB db, ColumnFamilyHandle table, byte[] prefix, WorkBudget budget) {
    this.db = db;
    this.table = table;
    this.prefix = prefix;
    this.budget = budget;
  }

  /** The id with which a key ends. */
  public static long id(byte[] key) {
    return ByteBuffer.wrap(key).getLong(key.length - Long.BYTES);
  }

  /** Returns the id from which to go on, or {@link #END}. Every entry below it has been taken. */
  public long from(long first, Visitor visitor) throws IOException, RocksDBException {
    budget.spend(0);
    next = first;
    while (read(END, MOST_SKIPPED, null, visitor) == Ending.GAVE_UP
        && readWindows(visitor) == Ending.GAVE_UP) {
      budget.spendUpTo(WorkBudget.STEP_ROWS);
      if (budget.isSpent()) {
        break;
      }
    }
    return next;
  }

  /** They share a snapshot, or an entry could be added to a window that has been passed. */
  private Ending readWindows(Visitor visitor) throws IOException, RocksDBException {
    Snapshot snapshot = db.getSnapshot();
    try {
      Ending ending = read(LongMath.saturatedAdd(next, FIRST_WINDOW), 0, snapshot, visitor);
      for (long width = FIRST_WINDOW; ending == Ending.REACHED && next != END; ) {
        width = LongMath.saturatedMultiply(width, 2);
        ending = read(LongMath.saturatedAdd(next, width), MOST_SKIPPED, snapshot, visitor);
      }
      return ending;
    } finally {
      db.releaseSnapshot(snapshot);
    }
  }

  /** Reads the ids below {@code end}. A {@code mostSkipped} of 0 means any number. */
  private Ending read(long end, int mostSkipped, @Nullable Snapshot snapshot, Visitor visitor)
      throws IOException, RocksDBException {
    try (Slice bound = new Slice(key(end));
        ReadOptions options =
            Tuning.reading(prefix.length > 0)
                .setIterateUpperBound(bound)
                .setMaxSkippableInternalKeys(mostSkipped)
                .setSnapshot(snapshot);
        Scanner entries = new Scanner(db.newIterator(table, options)).thatMayGiveUp()) {
      for (boolean more = entries.seek(prefix, key(next)); more; more = entries.next()) {
        next = id(entries.key());
        if (budget.isSpent() || !visitor.visit(next, entries)) {
          return Ending.STOPPED;
        }
        budget.spendUpTo(1);
        next++;
      }
      if (entries.gaveUp()) {
        return Ending.GAVE_UP;
      }
      next = end;
      return Ending.REACHED;
    }
  }

  private byte[] key(long id) {
    return Bytes.concat(prefix, Longs.toByteArray(id));
  }
}
