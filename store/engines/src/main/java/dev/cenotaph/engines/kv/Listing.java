package dev.cenotaph.engines.kv;

import dev.cenotaph.engines.BorrowedSegments;
import dev.cenotaph.engines.Page;
import dev.cenotaph.engines.WorkBudget;
import dev.cenotaph.participant.ReadFilter;
import java.io.IOException;
import java.util.Arrays;
import org.rocksdb.RocksDBException;

/**
 * Reads one page of a key-value table. A cursor names a row that was shown, or else a place between
 * two subjects, so it gives away no id or key of an erased subject.
 */
record Listing(
    Table table, BorrowedSegments borrowed, int limit, ReadFilter filter, WorkBudget budget) {
  private static final byte[] EVERY_KEY = {};

  /** A seek costs about as much as this many steps. */
  private static final int SEEK_ROWS = 16;

  Page ofSubject(String subject, String cursor) throws RocksDBException, IOException {
    byte[] prefix = RowKeys.prefix(subject);
    byte[] from = RowKeys.resume(prefix, cursor);
    return table.read(
        /* oneSubject= */ true,
        budget,
        entries ->
            page(entries, filter.shows(subject, Long.MAX_VALUE) && entries.seek(prefix, from)));
  }

  Page ofAll(String cursor) throws RocksDBException, IOException {
    byte[] from = RowKeys.resumeAll(cursor);
    return table.read(
        /* oneSubject= */ false, budget, entries -> page(entries, entries.seek(EVERY_KEY, from)));
  }

  private Page page(Scanner entries, boolean any) throws RocksDBException, IOException {
    PageBuilder page = new PageBuilder(limit);
    BorrowedSegments.Reader values = borrowed.new Reader();
    for (boolean more = any; more; ) {
      budget.spend(1);
      byte[] entry = entries.key();
      String subject = RowKeys.subject(entry);
      if (filter.shows(subject, entries.leadingLong())) {
        page.add(KeyValueEngine.decode(entry, entries.value(), values));
        more = entries.next();
        if (more && (page.isFull() || budget.isSpent())) {
          return new Page(page.rows(), RowKeys.cursor(entry));
        }
      } else {
        more = filter.shows(subject, Long.MAX_VALUE) ? entries.next() : skip(entries, subject);
        if (more && budget.isSpent() && RowKeys.hash(entries.key()) != RowKeys.hash(entry)) {
          return new Page(page.rows(), RowKeys.cursorBetween(entry, entries.key()));
        }
      }
    }
    return new Page(page.rows(), "");
  }

  /** Goes past a subject that is wholly hidden, however many rows it has. */
  private boolean skip(Scanner entries, String subject) throws RocksDBException {
    byte[] prefix = RowKeys.prefix(subject);
    // A planted entry may lie under another hash than its subject's.
    if (!RowKeys.startsWith(entries.key(), prefix)) {
      return entries.next();
    }
    budget.spendUpTo(SEEK_ROWS);
    byte[] beyond = Arrays.copyOf(prefix, prefix.length);
    beyond[beyond.length - 1] = 1;
    return entries.seekOn(beyond);
  }
}
