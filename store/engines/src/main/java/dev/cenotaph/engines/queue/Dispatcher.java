package dev.cenotaph.engines.queue;

import com.google.common.primitives.Longs;
import dev.cenotaph.engines.Change;
import dev.cenotaph.engines.PendingDeletes;
import dev.cenotaph.engines.StoredRow;
import dev.cenotaph.engines.WorkBudget;
import dev.cenotaph.engines.kv.Batch;
import dev.cenotaph.engines.kv.IdWalk;
import dev.cenotaph.engines.kv.PageBuilder;
import dev.cenotaph.engines.kv.Rocks;
import dev.cenotaph.engines.kv.Scanner;
import dev.cenotaph.engines.kv.Sweeper;
import dev.cenotaph.participant.Swept;
import dev.cenotaph.participant.Target;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.rocksdb.RocksDBException;

/**
 * Moves a queue's jobs between waiting, taken, dead and gone, on the engine loop.
 *
 * <p>First deliveries follow a cursor that passes each id once, so finished jobs' tombstones all
 * lie behind it. They rewrite no record: one saved mark says how far they have got.
 */
final class Dispatcher {
  private static final byte[] EVERY_KEY = {};
  private static final byte[] DELIVERED_THROUGH = {1};
  private static final byte LOGGED = 1;
  private static final int UNLOGGED_AT_ONCE = 4096;
  private static final long IDS_BETWEEN_FLOORS = 1024;

  /** How long an exhausted job waits for its log record before it is found again. */
  private static final long EXHAUSTED_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final Rocks rocks;
  private final JobTables tables;
  private final Batch batch;
  private final Sweeper sweeper;
  final PendingDeletes deletes;
  private final Leases leases = new Leases();

  /** Every job with a lower id is taken, dead or erased. */
  private long cursor = 1;

  private volatile long deliveredThrough;

  /** No job has a lower id. */
  private volatile long floor;

  private long floorRaisedAt;
  private long highestAcknowledged;

  /** The first job in the batch that has yet to be written. */
  private long firstUnwritten;

  private List<Long> exhausted = new ArrayList<>();

  /**
   * Whether any dead letter exists. Most queues have none, and so need not write a tombstone to
   * that table for each job.
   */
  private volatile boolean anyDead;

  Dispatcher(Rocks rocks, JobTables tables, Batch batch) throws RocksDBException {
    this.rocks = rocks;
    this.tables = tables;
    this.batch = batch;
    sweeper = new Sweeper(tables.bySubject(), batch, new Records());
    deletes = new PendingDeletes(new JobDeleter(rocks, tables, () -> anyDead));
    byte[] mark = tables.marks().get(DELIVERED_THROUGH);
    deliveredThrough = mark == null ? 0 : Longs.fromByteArray(mark);
    try (Scanner dead = tables.dead().inOrder()) {
      anyDead = dead.seek(EVERY_KEY, EVERY_KEY);
    }
  }

  /** What a sweep of the index means for the jobs themselves. */
  private final class Records implements Sweeper.Dependants {
    @Override
    public void delete(byte[] entry) throws RocksDBException {
      deleteRecord(JobTables.id(entry));
    }

    /**
     * A job that is newer than a tombstone was passed over as hidden. A reopening makes it live,
     * and is followed by a sweep.
     */
    @Override
    public void spare(byte[] entry) {
      cursor = Math.min(cursor, JobTables.id(entry));
    }
  }

  /** The job with its first delivery counted, if it has had one. Any thread may call. */
  Job counted(Job job) {
    return job.row().deliveries() == 0 && job.id() <= deliveredThrough
        ? job.withDeliveries(1)
        : job;
  }

  /** An id below every job's, up to which the index holds only tombstones. Any thread may call. */
  long belowOldest() {
    return Math.max(0, floor - 1);
  }

  void apply(List<Change> changes) throws IOException, RocksDBException {
    batch.begin();
    firstUnwritten = Long.MAX_VALUE;
    WorkBudget deleting = WorkBudget.oneStep();
    for (Change change : changes) {
      if (change instanceof Change.Put put) {
        enqueue(put);
      } else if (change instanceof Change.Delete delete) {
        delete(delete, deleting);
      } else if (change instanceof Change.Ack ack) {
        acknowledge(ack.jobId());
      } else if (change instanceof Change.DeadLetter dead) {
        bury(dead.jobId());
      }
    }
    batch.write();
    if (!changes.isEmpty()) {
      tables.keys().written(changes.get(changes.size() - 1).offset());
    }
    raiseFloorIfDue();
  }

  /** Lets every taken job wait again. */
  void releaseTaken() {
    leases.clear();
    exhausted.clear();
    cursor = Math.max(1, floor);
  }

  List<Long> takeExhausted() {
    if (exhausted.isEmpty()) {
      return List.of();
    }
    List<Long> found = exhausted;
    exhausted = new ArrayList<>();
    return found;
  }

  List<Long> unlogged(long after) throws RocksDBException {
    List<Long> found = new ArrayList<>();
    try (Scanner dead = tables.dead().inOrder()) {
      boolean more = dead.seek(EVERY_KEY, JobTables.idKey(after + 1));
      for (; more && found.size() < UNLOGGED_AT_ONCE; more = dead.next()) {
        if (dead.value().length == 0) {
          found.add(JobTables.id(dead.key()));
        }
      }
    }
    return found;
  }

  List<Swept> sweep(List<Target> targets, int limit) throws RocksDBException {
    return sweeper.sweep(targets, limit);
  }

  /** Deletes a job, whether or not the index has it. */
  void remove(Job job) throws RocksDBException {
    batch.begin();
    deleteJob(job.row().subject(), job.id());
    batch.write();
  }

  /** One call to take jobs. */
  record Request(
      PageBuilder taken,
      long nowNanos,
      long endNanos,
      Predicate<StoredRow> shown,
      WorkBudget budget) {}

  void take(Request request) throws IOException, RocksDBException {
    batch.begin();
    // All are found before any is leased again, or a visibility of zero would deliver one twice.
    redeliver(request);
    if (cursor != IdWalk.END && hasRoom(request) && !request.budget().isSpent()) {
      deliverWaiting(request);
    }
    batch.write();
    for (StoredRow job : request.taken().rows()) {
      leases.add(
          new Leases.Lease(job.offset(), request.endNanos(), job.subject(), job.deliveries()));
    }
    raiseFloorIfDue();
  }

  /**
   * A copy that hands nothing out goes by the acks, or its first take as primary would have to pass
   * the tombstone of every job finished before.
   */
  private void raiseFloorIfDue() throws IOException, RocksDBException {
    long reached = Math.max(deliveredThrough, highestAcknowledged);
    if (reached - floorRaisedAt < IDS_BETWEEN_FLOORS) {
      return;
    }
    floorRaisedAt = reached;
    long oldest =
        tables.records().walk(EVERY_KEY, WorkBudget.oneStep()).from(floor, (id, entry) -> false);
    floor = oldest == IdWalk.END ? reached : oldest;
  }

  private void redeliver(Request request) throws IOException, RocksDBException {
    while (!request.taken().isFull() && !request.budget().isSpent()) {
      Leases.Lease ended = leases.removeEnded(request.nowNanos());
      if (ended == null) {
        return;
      }
      request.budget().spend(1);
      Job job = tables.job(ended.jobId());
      if (job != null) {
        deliver(job, ended.deliveries(), request);
      }
    }
  }

  private void deliverWaiting(Request request) throws IOException, RocksDBException {
    IdWalk.Visitor whileThereIsRoom =
        (id, record) -> {
          boolean room = hasRoom(request);
          if (room) {
            deliver(Job.decode(id, record.value()), 0, request);
          }
          return room;
        };
    cursor = tables.records().walk(EVERY_KEY, request.budget()).from(cursor, whileThereIsRoom);
    batch.value(Long.BYTES).putLong(deliveredThrough);
    batch.put(tables.marks(), DELIVERED_THROUGH);
  }

  private boolean hasRoom(Request request) {
    return !request.taken().isFull()
        && leases.size() + request.taken().rows().size() < QueueEngine.MAX_TAKEN;
  }

  /** A job that is not shown is erased or deleted, and is left for whoever removes it. */
  private void deliver(Job job, int before, Request request) throws IOException, RocksDBException {
    StoredRow row = counted(job).row();
    if (job.dead() || leases.holds(job.id()) || !request.shown().test(row)) {
      return;
    }
    if (before >= QueueEngine.MAX_DELIVERIES) {
      exhausted.add(job.id());
      leases.add(
          new Leases.Lease(job.id(), request.nowNanos() + EXHAUSTED_NANOS, row.subject(), before));
      return;
    }
    Job delivered = job.withDeliveries(before + 1);
    // The saved count is only for listings.
    if (before > 0 || row.deliveries() > 1) {
      save(delivered);
    }
    deliveredThrough = Math.max(deliveredThrough, job.id());
    request.taken().add(delivered.row());
  }

  private void enqueue(Change.Put put) throws IOException, RocksDBException {
    var row =
        new StoredRow(put.offset(), put.subject(), put.generation(), put.key(), put.value(), 0);
    save(new Job(row, false));
    tables.index(row, batch);
    sweeper.written(put.subject(), put.generation());
    cursor = Math.min(cursor, put.offset());
    firstUnwritten = Math.min(firstUnwritten, put.offset());
    if (put.offset() < floor) {
      floor = put.offset();
    }
  }

  private void acknowledge(long id) throws RocksDBException {
    highestAcknowledged = Math.max(highestAcknowledged, id);
    Leases.Lease lease = leases.remove(id);
    if (lease != null) {
      deleteJob(lease.subject(), id);
      return;
    }
    if (id >= firstUnwritten) {
      batch.write();
      firstUnwritten = Long.MAX_VALUE;
    }
    Job job = tables.job(id);
    if (job != null) {
      deleteJob(job.row().subject(), id);
    }
  }

  private void bury(long id) throws IOException, RocksDBException {
    // The job may have been enqueued or finished earlier in this very batch.
    batch.write();
    PendingDeletes.View deleted = deletes.view();
    Job job = tables.job(id);
    if (job != null && !deleted.hides(job.row())) {
      save(new Job(job.withDeliveries(QueueEngine.MAX_DELIVERIES).row(), true));
      batch.value(1).put(LOGGED);
      batch.put(tables.dead(), JobTables.idKey(id));
      anyDead = true;
      leases.remove(id);
    }
  }

  private void delete(Change.Delete delete, WorkBudget budget)
      throws IOException, RocksDBException {
    batch.write();
    tables.keys().written(delete.offset());
    deletes.apply(
        delete,
        () ->
            rocks.call(
                () -> {
                  List<Long> jobs = new ArrayList<>();
                  tables.visit(delete, budget, jobs::add);
                  for (long id : jobs) {
                    deleteJob(delete.subject(), id);
                  }
                  return true;
                }));
  }

  private void save(Job job) throws IOException, RocksDBException {
    job.encode(batch);
    batch.put(tables.records(), JobTables.idKey(job.id()));
  }

  private void deleteJob(String subject, long id) throws RocksDBException {
    batch.delete(tables.bySubject(), JobTables.subjectKey(subject, id));
    deleteRecord(id);
  }

  private void deleteRecord(long id) throws RocksDBException {
    batch.delete(tables.records(), JobTables.idKey(id));
    if (anyDead) {
      batch.delete(tables.dead(), JobTables.idKey(id));
    }
    leases.remove(id);
  }
}
