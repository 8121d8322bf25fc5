package dev.cenotaph.engines.kv;

import com.google.common.primitives.Longs;
import com.google.protobuf.UnsafeByteOperations;
import dev.cenotaph.participant.RowScan;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;

/**
 * Reads the table in key order, with no filter. It takes the subject from the key's text, so it
 * also finds an entry whose hash is wrong, which no look-up would.
 */
record KeyValueScan(Rocks rocks, Table table, Batch batch, Staging staging) implements RowScan {
  @Override
  public Stretch scan(String cursor, int limit) throws IOException {
    byte[] from = RowKeys.entryOf(cursor);
    return rocks.call(
        () -> {
          if (cursor.isEmpty()) {
            staging.releaseAll();
          }
          List<Row> rows = new ArrayList<>();
          try (Scanner entries = table.inOrder()) {
            for (boolean more = entries.seek(new byte[0], from); more; more = entries.next()) {
              byte[] key = entries.key();
              if (rows.size() >= limit) {
                return continuingAt(key, rows);
              }
              rows.add(
                  new Row(
                      RowKeys.subject(key),
                      entries.leadingLong(),
                      UnsafeByteOperations.unsafeWrap(key)));
            }
          }
          return Stretch.last(rows);
        });
  }

  @Override
  public long remove(List<Row> rows) throws IOException {
    return rocks.call(
        () -> {
          staging.releaseAll();
          long removed = 0;
          batch.begin();
          for (Row row : new HashSet<>(rows)) {
            byte[] key = row.locator().toByteArray();
            byte[] value = table.get(key);
            if (value != null && Longs.fromByteArray(value) == row.generation()) {
              batch.delete(table, key);
              removed++;
            }
          }
          batch.write();
          return removed;
        });
  }

  private static Stretch continuingAt(byte[] key, List<Row> rows) {
    byte[] hash = Arrays.copyOf(key, RowKeys.HASH_BYTES);
    double covered = (Longs.fromByteArray(hash) >>> 1) / 0x1p63;
    return new Stretch(rows, RowKeys.cursor(key), RowKeys.cursor(hash), covered);
  }
}
