package dev.cenotaph.engines.queue;

import dev.cenotaph.engines.OffsetPass;
import dev.cenotaph.engines.StoredRow;
import dev.cenotaph.engines.kv.Rocks;
import dev.cenotaph.engines.kv.Scanner;
import dev.cenotaph.participant.RowScan;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.rocksdb.RocksDBException;

/** Reads the jobs' records, whether they are waiting, taken or dead, and never the index. */
record QueueScan(Rocks rocks, JobTables tables, Dispatcher dispatcher) implements RowScan {
  private static final byte[] EVERY_KEY = {};

  @Override
  public Stretch scan(String cursor, int limit) throws IOException {
    return rocks.call(
        () -> {
          try (Scanner records = tables.records().inOrder()) {
            return read(
                records, cursor.isEmpty() ? start(records) : OffsetPass.parse(cursor), limit);
          }
        });
  }

  @Override
  public long remove(List<Row> rows) throws IOException {
    return rocks.call(
        () -> {
          long removed = 0;
          for (Row row : rows) {
            Job job = tables.job(OffsetPass.offsetOf(row));
            if (job != null && sighting(job).equals(row)) {
              dispatcher.remove(job);
              removed++;
            }
          }
          return removed;
        });
  }

  private static OffsetPass start(Scanner records) throws RocksDBException {
    if (!records.seek(EVERY_KEY, EVERY_KEY)) {
      return new OffsetPass(0, 0, 0);
    }
    long first = JobTables.id(records.key());
    return new OffsetPass(first, first, records.seekLast() ? JobTables.id(records.key()) : first);
  }

  private static Stretch read(Scanner records, OffsetPass pass, int limit) throws RocksDBException {
    List<Row> rows = new ArrayList<>();
    boolean more = records.seek(EVERY_KEY, JobTables.idKey(pass.next()));
    for (; more; more = records.next()) {
      Job job = Job.decode(JobTables.id(records.key()), records.value());
      rows.add(sighting(job));
      if (rows.size() >= limit) {
        return pass.through(job.id(), rows);
      }
    }
    return Stretch.last(rows);
  }

  private static Row sighting(Job job) {
    StoredRow row = job.row();
    return OffsetPass.row(row.subject(), row.generation(), job.id());
  }
}
