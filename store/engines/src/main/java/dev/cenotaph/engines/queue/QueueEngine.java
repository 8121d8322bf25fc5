package dev.cenotaph.engines.queue;

import com.google.common.base.Stopwatch;
import com.google.common.base.Ticker;
import com.google.common.primitives.Longs;
import dev.cenotaph.engines.Change;
import dev.cenotaph.engines.JobQueue;
import dev.cenotaph.engines.Page;
import dev.cenotaph.engines.Purge;
import dev.cenotaph.engines.StoredRow;
import dev.cenotaph.engines.kv.Batch;
import dev.cenotaph.engines.kv.Listing;
import dev.cenotaph.engines.kv.PageBuilder;
import dev.cenotaph.engines.kv.Rocks;
import dev.cenotaph.engines.kv.RowKeys;
import dev.cenotaph.engines.kv.Scanner;
import dev.cenotaph.participant.ReadFilter;
import dev.cenotaph.participant.RowScan;
import dev.cenotaph.participant.Target;
import dev.cenotaph.participant.Verifier;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;

/**
 * A durable queue in RocksDB. Only taken jobs cost memory.
 *
 * <p>Hand-outs are not in the write log. A restart or takeover makes every taken job wait again, a
 * crash may forget the deliveries since the last flush, and each copy counts only its own. Acks and
 * dead letters are in the log, so every copy has them.
 */
public final class QueueEngine implements JobQueue {
  /** A job whose visibility runs out this many times becomes a dead letter. */
  public static final int MAX_DELIVERIES = 5;

  /** While this many jobs are taken, only those whose visibility has run out are handed out. */
  public static final int MAX_TAKEN = 500_000;

  private final Rocks rocks;
  private final JobTables tables;
  private final Batch batch;
  private final Dispatcher dispatcher;
  private final Stopwatch sinceOpen;
  private volatile LongUnaryOperator idOfOffset = LongUnaryOperator.identity();

  public QueueEngine(Path folder) throws IOException {
    this(folder, Ticker.systemTicker());
  }

  QueueEngine(Path folder, Ticker clock) throws IOException {
    rocks = new Rocks(folder, JobTables.FAMILIES);
    tables = JobTables.of(rocks);
    batch = rocks.newBatch();
    sinceOpen = Stopwatch.createStarted(clock);
    dispatcher = rocks.call(() -> new Dispatcher(tables, batch));
  }

  @Override
  public void apply(List<Change> changes) throws IOException {
    rocks.call(
        () -> {
          dispatcher.apply(changes);
          return true;
        });
  }

  @Override
  public long[] sweep(List<Target> targets, int limit) throws IOException {
    return rocks.call(() -> dispatcher.sweep(targets, limit));
  }

  @Override
  public List<StoredRow> take(int max, Duration visibility, ReadFilter filter) throws IOException {
    Duration now = sinceOpen.elapsed();
    PageBuilder taken = new PageBuilder(max);
    var request =
        new Dispatcher.Request(taken, now.toNanos(), now.plus(visibility).toNanos(), filter);
    return rocks.call(
        () -> {
          dispatcher.take(request);
          return taken.rows().stream().map(this::named).toList();
        });
  }

  @Override
  public List<Long> exhausted() {
    return dispatcher.takeExhausted();
  }

  @Override
  public List<Long> unloggedDeadLetters(long after) throws IOException {
    return rocks.call(() -> dispatcher.unlogged(after));
  }

  @Override
  public void lead(LongUnaryOperator ids) {
    dispatcher.releaseTaken();
    idOfOffset = ids;
  }

  @Override
  public void flush() throws IOException {
    rocks.flush();
  }

  @Override
  public void snapshot(Path folder) throws IOException {
    rocks.snapshot(folder);
  }

  @Override
  public void check() throws IOException {
    rocks.check();
  }

  @Override
  public Verifier verifier() {
    return new QueueVerifier(rocks, tables);
  }

  @Override
  public RowScan rawScan() {
    return new QueueScan(rocks, tables, dispatcher);
  }

  @Override
  public void purge(Purge purge) throws IOException {
    rocks.purge(purge);
  }

  @Override
  public Optional<StoredRow> get(String subject, String key, ReadFilter filter) throws IOException {
    return rocks.call(
        () -> {
          AtomicReference<StoredRow> newest = new AtomicReference<>();
          JobKeys.Visitor untilShown =
              id -> {
                Job job = tables.job(id);
                if (job != null && filter.shows(subject, job.row().generation())) {
                  newest.set(row(job));
                }
                return newest.get() == null;
              };
          if (filter.shows(subject, Long.MAX_VALUE)) {
            tables.keys().visit(subject, key, untilShown);
          }
          return Optional.ofNullable(newest.get());
        });
  }

  @Override
  public Page list(String subject, String cursor, int limit, ReadFilter filter) throws IOException {
    Listing listing = new Listing(this::indexed, RowKeys::cursor);
    // A busy subject's index begins with a tombstone for each job that it has finished of late.
    String after =
        cursor.isEmpty()
            ? RowKeys.cursor(JobTables.subjectKey(subject, dispatcher.belowOldest()))
            : cursor;
    return rocks.call(() -> listing.ofSubject(tables.bySubject(), subject, after, limit, filter));
  }

  @Override
  public Page scan(String cursor, int limit, ReadFilter filter) throws IOException {
    Listing listing = byId(entry -> row(Job.decode(JobTables.id(entry.key()), entry.value())));
    return rocks.call(() -> listing.from(tables.records(), after(cursor), limit, filter));
  }

  @Override
  public Page deadLetters(String cursor, int limit, ReadFilter filter) throws IOException {
    Listing listing =
        byId(
            entry -> {
              Job job = tables.job(JobTables.id(entry.key()));
              return job != null && job.dead() ? row(job) : null;
            });
    return rocks.call(() -> listing.from(tables.dead(), after(cursor), limit, filter));
  }

  @Override
  public void close() {
    rocks.close();
    batch.close();
  }

  private @Nullable StoredRow indexed(Scanner entry) throws RocksDBException {
    Job job = tables.job(JobTables.id(entry.key()));
    return job == null ? null : row(job);
  }

  private StoredRow row(Job job) {
    return named(dispatcher.counted(job).row());
  }

  private StoredRow named(StoredRow job) {
    if (job.deliveries() == 0) {
      return job;
    }
    long id = idOfOffset.applyAsLong(job.offset());
    return new StoredRow(
        id, job.subject(), job.generation(), job.key(), job.value(), job.deliveries());
  }

  private static Listing byId(Listing.Decoder decoder) {
    return new Listing(decoder, key -> Long.toString(JobTables.id(key)));
  }

  private static byte[] after(String cursor) {
    Long id = Longs.tryParse(cursor.isEmpty() ? "0" : cursor);
    if (id == null || id < 0) {
      throw new IllegalArgumentException("The cursor is not one that this queue gave");
    }
    return JobTables.idKey(id + 1);
  }
}
