package dev.cenotaph.engines.kv;

import dev.cenotaph.engines.Page;
import dev.cenotaph.engines.StoredRow;
import dev.cenotaph.participant.ReadFilter;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;

/**
 * A way to read a table's entries as pages of rows. A cursor always names a row that was shown, so
 * it gives away nothing of an erased subject.
 *
 * @param cursor makes the cursor that continues after a key
 */
public record Listing(Decoder decoder, Function<byte[], String> cursor) {
  /** Gives the row that the current entry stands for, or null if there is none. */
  public interface Decoder {
    @Nullable StoredRow row(Scanner entry) throws RocksDBException;
  }

  /** A page of one subject's rows, from a table that has {@link RowKeys}. */
  public Page ofSubject(Table table, String subject, String after, int limit, ReadFilter filter)
      throws RocksDBException {
    byte[] prefix = RowKeys.prefix(subject);
    byte[] from = RowKeys.resume(prefix, after);
    try (Scanner entries = table.subjects()) {
      boolean any = filter.shows(subject, Long.MAX_VALUE) && entries.seek(prefix, from);
      return page(entries, any, limit, filter);
    }
  }

  /** A page of all rows from a key onwards. */
  public Page from(Table table, byte[] from, int limit, ReadFilter filter) throws RocksDBException {
    try (Scanner entries = table.inOrder()) {
      return page(entries, entries.seek(new byte[0], from), limit, filter);
    }
  }

  private Page page(Scanner entries, boolean any, int limit, ReadFilter filter)
      throws RocksDBException {
    PageBuilder page = new PageBuilder(limit);
    for (boolean more = any; more; more = entries.next()) {
      StoredRow row = decoder.row(entries);
      if (row != null && filter.shows(row.subject(), row.generation())) {
        page.add(row);
        if (page.isFull()) {
          byte[] last = entries.key();
          return new Page(page.rows(), entries.next() ? cursor.apply(last) : "");
        }
      }
    }
    return new Page(page.rows(), "");
  }
}
