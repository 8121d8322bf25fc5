package dev.cenotaph.engines.queue;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Stopwatch;
import com.google.common.base.Ticker;
import com.google.common.primitives.Longs;
import dev.cenotaph.engines.Change;
import dev.cenotaph.engines.JobQueue;
import dev.cenotaph.engines.Page;
import dev.cenotaph.engines.PendingDeletes;
import dev.cenotaph.engines.Purge;
import dev.cenotaph.engines.StoredRow;
import dev.cenotaph.engines.WorkBudget;
import dev.cenotaph.engines.kv.Batch;
import dev.cenotaph.engines.kv.IdWalk;
import dev.cenotaph.engines.kv.PageBuilder;
import dev.cenotaph.engines.kv.Rocks;
import dev.cenotaph.engines.kv.RowKeys;
import dev.cenotaph.engines.kv.Scanner;
import dev.cenotaph.participant.ReadFilter;
import dev.cenotaph.participant.RowScan;
import dev.cenotaph.participant.Swept;
import dev.cenotaph.participant.Target;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongFunction;
import java.util.function.LongUnaryOperator;
import java.util.function.Predicate;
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

  private static final byte[] EVERY_KEY = {};
  private static final String NOT_A_CURSOR = "The cursor is not one that this queue gave";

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
    dispatcher = rocks.call(() -> new Dispatcher(rocks, tables, batch));
  }

  @Override
  public void apply(List<Change> changes) throws IOException {
    dispatcher.deletes.awaitRoom();
    rocks.call(
        () -> {
          dispatcher.apply(changes);
          return true;
        });
  }

  @Override
  public List<Swept> sweep(List<Target> targets, int limit) throws IOException {
    return rocks.call(() -> dispatcher.sweep(targets, limit));
  }

  @Override
  public List<StoredRow> take(int max, Duration visibility, ReadFilter filter, WorkBudget budget)
      throws IOException {
    Duration now = sinceOpen.elapsed();
    PageBuilder taken = new PageBuilder(max);
    var request =
        new Dispatcher.Request(
            taken, now.toNanos(), now.plus(visibility).toNanos(), shownBy(filter), budget);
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
  public Map<Long, String> subjectsOf(List<Long> offsets) throws IOException {
    return rocks.call(
        () -> {
          Map<Long, String> subjects = new HashMap<>();
          for (long offset : offsets) {
            Job job = tables.job(offset);
            if (job != null) {
              subjects.put(offset, job.row().subject());
            }
          }
          return subjects;
        });
  }

  @Override
  public void lead(LongUnaryOperator ids) {
    dispatcher.releaseTaken();
    idOfOffset = ids;
  }

  @Override
  public void flush() throws IOException {
    dispatcher.deletes.awaitAll();
    rocks.flush();
  }

  @Override
  public void snapshot(Path folder) throws IOException {
    dispatcher.deletes.awaitAll();
    rocks.snapshot(folder);
  }

  @Override
  public long lastAddedIn(Path snapshot) throws IOException {
    try (var copy = new Rocks(snapshot, JobTables.FAMILIES)) {
      return copy.call(
          () -> {
            try (Scanner records = JobTables.of(copy).records().inOrder()) {
              return records.seekLast() ? JobTables.id(records.key()) : 0L;
            }
          });
    }
  }

  @Override
  public void check() throws IOException {
    rocks.check();
  }

  @Override
  public long[] count(List<Target> targets, WorkBudget budget) throws IOException {
    dispatcher.deletes.await(targets, budget);
    return rocks.call(() -> new QueueVerifier(tables, budget).count(targets));
  }

  @Override
  public boolean metDamage() {
    return rocks.metDamage();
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
  public Optional<StoredRow> get(String subject, String key, ReadFilter filter, WorkBudget budget)
      throws IOException {
    return rocks.call(
        () -> {
          PendingDeletes.View deletes = dispatcher.deletes.view();
          AtomicReference<Job> newest = new AtomicReference<>();
          JobKeys.Visitor untilShown =
              id -> {
                Job job = tables.job(id);
                if (job != null && filter.shows(subject, job.row().generation())) {
                  newest.set(job);
                }
                return newest.get() == null;
              };
          if (filter.shows(subject, Long.MAX_VALUE)) {
            var undeleted = new JobKeys.Ids(deletes.deletedBelow(subject, key), IdWalk.END);
            tables.keys().visit(subject, key, undeleted, budget, untilShown);
          }
          return Optional.ofNullable(newest.get())
              .filter(job -> !deletes.hides(job.row()))
              .map(this::row);
        });
  }

  @Override
  public Page list(String subject, String cursor, int limit, ReadFilter filter, WorkBudget budget)
      throws IOException {
    byte[] prefix = RowKeys.prefix(subject);
    long from = cursor.isEmpty() ? 0 : idAfter(prefix, cursor);
    if (!filter.shows(subject, Long.MAX_VALUE)) {
      return new Page(List.of(), "");
    }
    return page(
        new Listing(
            tables.bySubject().walk(prefix, budget),
            (id, entry) -> tables.job(id),
            id -> RowKeys.cursor(JobTables.subjectKey(subject, id))),
        from,
        limit,
        filter);
  }

  @Override
  public Page scan(String cursor, int limit, ReadFilter filter, WorkBudget budget)
      throws IOException {
    Listing.Decoder record = (id, entry) -> Job.decode(id, entry.value());
    var listing = new Listing(tables.records().walk(EVERY_KEY, budget), record, Long::toString);
    return page(listing, idAfter(cursor), limit, filter);
  }

  @Override
  public Page deadLetters(String cursor, int limit, ReadFilter filter, WorkBudget budget)
      throws IOException {
    Listing.Decoder ifDead =
        (id, entry) -> {
          Job job = tables.job(id);
          return job != null && job.dead() ? job : null;
        };
    var listing = new Listing(tables.dead().walk(EVERY_KEY, budget), ifDead, Long::toString);
    return page(listing, idAfter(cursor), limit, filter);
  }

  @Override
  public Depth depth(long most, WorkBudget budget) throws IOException {
    // Passing the entries of finished jobs takes time that no budget sees.
    budget.nextStep();
    return rocks.call(
        () -> {
          long dead = tables.dead().count(Long.MAX_VALUE, budget);
          return new Depth(Math.max(0, tables.bySubject().count(dead + most, budget) - dead), dead);
        });
  }

  @Override
  public void close() {
    dispatcher.deletes.close();
    rocks.close();
    batch.close();
  }

  /** A way to list jobs, and to make the cursor that continues after an id. */
  private record Listing(IdWalk walk, Decoder decoder, LongFunction<String> cursor) {
    /** Gives the job that an entry stands for, or null if there is none. */
    interface Decoder {
      @Nullable Job job(long id, Scanner entry) throws RocksDBException;
    }
  }

  private Page page(Listing listing, long from, int limit, ReadFilter filter) throws IOException {
    Predicate<StoredRow> shown = shownBy(filter);
    PageBuilder page = new PageBuilder(limit);
    IdWalk.Visitor untilFull =
        (id, entry) -> {
          if (page.isFull()) {
            return false;
          }
          Job job = listing.decoder.job(id, entry);
          if (job != null && shown.test(job.row())) {
            page.add(row(job));
          }
          return true;
        };
    // A busy queue's tables begin with a tombstone for each job that it has finished of late.
    long first = Math.max(from, dispatcher.belowOldest() + 1);
    long next = rocks.call(() -> listing.walk.from(first, untilFull));
    return new Page(page.rows(), next == IdWalk.END ? "" : listing.cursor.apply(next - 1));
  }

  /** A read must ask for this before it looks at any job. */
  private Predicate<StoredRow> shownBy(ReadFilter filter) {
    PendingDeletes.View deletes = dispatcher.deletes.view();
    return job -> filter.shows(job.subject(), job.generation()) && !deletes.hides(job);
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

  private static long idAfter(String cursor) {
    Long id = Longs.tryParse(cursor.isEmpty() ? "0" : cursor);
    checkArgument(id != null && id >= 0 && id < IdWalk.END, NOT_A_CURSOR);
    return id + 1;
  }

  /** For a cursor of one subject's jobs. */
  private static long idAfter(byte[] prefix, String cursor) {
    byte[] after = RowKeys.resume(prefix, cursor);
    checkArgument(after.length == prefix.length + Long.BYTES + 1, NOT_A_CURSOR);
    return idAfter(Long.toString(JobTables.id(Arrays.copyOf(after, after.length - 1))));
  }
}
