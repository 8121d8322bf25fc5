package dev.cenotaph.engines.queue;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import dev.cenotaph.engines.Change;
import dev.cenotaph.engines.StoredRow;
import dev.cenotaph.engines.WorkBudget;
import dev.cenotaph.engines.kv.Batch;
import dev.cenotaph.engines.kv.IdWalk;
import dev.cenotaph.engines.kv.Rocks;
import dev.cenotaph.engines.kv.RowKeys;
import dev.cenotaph.engines.kv.Table;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;

/**
 * A queue's tables. A job's record stays in one place whether it is waiting, taken or dead.
 *
 * @param records each {@link Job}, by id
 * @param bySubject each job's generation and key, by subject and id. In id order, a sweep's deletes
 *     run through the records rather than jumping about in them.
 * @param dead the ids of jobs that were made dead letters; the record has the last word. The value
 *     is empty unless the death is known to be in the log.
 * @param marks one entry: the highest id that has been handed out
 * @param keys finds jobs in {@code bySubject} by key
 */
record JobTables(Table records, Table bySubject, Table dead, Table marks, JobKeys keys) {
  static final List<Rocks.Family> FAMILIES =
      List.of(
          new Rocks.Family("jobs-1", Rocks.Layout.IN_ORDER),
          new Rocks.Family("jobs-by-subject-1", Rocks.Layout.BY_SUBJECT),
          new Rocks.Family("dead-jobs-1", Rocks.Layout.IN_ORDER),
          new Rocks.Family("job-marks-1", Rocks.Layout.IN_ORDER));

  static JobTables of(Rocks rocks) {
    List<Table> tables = FAMILIES.stream().map(rocks::table).toList();
    return new JobTables(
        tables.get(0), tables.get(1), tables.get(2), tables.get(3), new JobKeys(tables.get(1)));
  }

  @Nullable Job job(long id) throws RocksDBException {
    byte[] record = records.get(idKey(id));
    return record == null ? null : Job.decode(id, record);
  }

  /** Visits the jobs that a delete removes. */
  void visit(Change.Delete delete, WorkBudget budget, JobKeys.Visitor visitor)
      throws IOException, RocksDBException {
    keys.visit(
        delete.subject(), delete.key(), new JobKeys.Ids(0, delete.offset()), budget, visitor);
  }

  static byte[] idKey(long id) {
    return Longs.toByteArray(id);
  }

  void index(StoredRow job, Batch batch) throws RocksDBException {
    byte[] key = job.key().getBytes(US_ASCII);
    batch.value(Long.BYTES + key.length).putLong(job.generation()).put(key);
    batch.put(bySubject, subjectKey(job.subject(), job.offset()));
    keys.enqueued(job.subject(), job.offset());
  }

  static byte[] subjectKey(String subject, long id) {
    return Bytes.concat(RowKeys.prefix(subject), idKey(id));
  }

  /** The id with which every key ends. */
  static long id(byte[] key) {
    return IdWalk.id(key);
  }
}
