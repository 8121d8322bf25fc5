package dev.cenotaph.engines.appendlog;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.primitives.Longs;
import dev.cenotaph.engines.Change;
import dev.cenotaph.engines.Changes;
import dev.cenotaph.engines.PackedPut;
import dev.cenotaph.engines.Page;
import dev.cenotaph.engines.PendingDeletes;
import dev.cenotaph.engines.Purge;
import dev.cenotaph.engines.RowEngine;
import dev.cenotaph.engines.StoredRow;
import dev.cenotaph.engines.WorkBudget;
import dev.cenotaph.engines.kv.PageBuilder;
import dev.cenotaph.participant.ReadFilter;
import dev.cenotaph.participant.RowScan;
import dev.cenotaph.participant.Swept;
import dev.cenotaph.participant.Target;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongSupplier;

/**
 * A segmented append log. Listings are in the order of offsets, and a cursor is an offset in
 * decimal: the page starts after it.
 */
public final class AppendLogEngine implements RowEngine {
  private static final int SEGMENT_ROWS = 1 << 21;

  private final SegmentFolder segments;
  private final LogSweeper sweeper;
  private final LogDeleter deleter;
  private final LongSupplier freeBytes;

  public AppendLogEngine(Path folder) throws IOException {
    this(folder, SEGMENT_ROWS);
  }

  AppendLogEngine(Path folder, int segmentRows) throws IOException {
    this(folder, segmentRows, folder.toFile()::getUsableSpace);
  }

  AppendLogEngine(Path folder, int segmentRows, LongSupplier freeBytes) throws IOException {
    this.freeBytes = freeBytes;
    segments = new SegmentFolder(folder, segmentRows);
    sweeper = new LogSweeper(segments);
    deleter = new LogDeleter(segments);
  }

  @Override
  public void apply(List<Change> changes) throws IOException {
    deleter.pending.awaitRoom();
    segments.writing(
        () -> {
          Changes.visit(changes, new Applying());
          segments.publish();
          return true;
        });
  }

  @Override
  public List<Swept> sweep(List<Target> targets, int limit) throws IOException {
    return Swept.ofCounts(segments.writing(() -> sweeper.sweep(targets, limit)), limit);
  }

  @Override
  public void flush() throws IOException {
    deleter.pending.awaitAll();
    segments.flush();
  }

  @Override
  public void snapshot(Path folder) throws IOException {
    deleter.pending.awaitAll();
    segments.snapshot(folder);
  }

  @Override
  public long lastAddedIn(Path snapshot) throws IOException {
    try (var copy = new SegmentFolder(snapshot, SEGMENT_ROWS)) {
      return copy.lastOffset();
    }
  }

  @Override
  public void check() throws IOException {
    RowEngine.super.check();
    for (Segment segment : segments.all()) {
      segment.checkIndexes();
    }
  }

  @Override
  public long[] count(List<Target> targets, WorkBudget budget) throws IOException {
    deleter.pending.await(targets, budget);
    return segments.reading(() -> new LogVerifier(segments).count(targets, budget));
  }

  @Override
  public RowScan rawScan() {
    return new LogScan(segments);
  }

  @Override
  public void purge(Purge purge) throws IOException {
    new LogPurger(segments, sweeper, purge, freeBytes).run();
  }

  @Override
  public Optional<StoredRow> get(String subject, String key, ReadFilter filter, WorkBudget budget)
      throws IOException {
    return segments.reading(() -> find(subject, key, filter, budget));
  }

  @Override
  public Page list(String subject, String cursor, int limit, ReadFilter filter, WorkBudget budget)
      throws IOException {
    return segments.reading(() -> pageOf(subject, cursor, new Pager(limit, filter, budget)));
  }

  @Override
  public Page scan(String cursor, int limit, ReadFilter filter, WorkBudget budget)
      throws IOException {
    return segments.reading(() -> pageOfAll(cursor, new Pager(limit, filter, budget)));
  }

  @Override
  public void close() throws IOException {
    deleter.pending.close();
    segments.close();
  }

  private Optional<StoredRow> find(String subject, String key, ReadFilter filter, WorkBudget budget)
      throws IOException {
    if (filter.deadThrough(subject) == Long.MAX_VALUE) {
      return Optional.empty();
    }
    PendingDeletes.View deletes = deleter.pending.view();
    SubjectRecords records = new SubjectRecords(subject, budget);
    AtomicReference<StoredRow> newest = new AtomicReference<>();
    SubjectRecords.Visitor untilShown =
        (record, place) -> {
          if (filter.shows(subject, record.generation())) {
            newest.set(record.row());
          }
          return newest.get() == null;
        };
    for (Segment segment : segments.all().reverse()) {
      if (!records.visitKey(segment, key, untilShown)) {
        break;
      }
    }
    return Optional.ofNullable(newest.get()).filter(row -> !deletes.hides(row));
  }

  private Page pageOf(String subject, String cursor, Pager page) throws IOException {
    long from = offsetAfter(cursor);
    if (page.filter.deadThrough(subject) != Long.MAX_VALUE) {
      SubjectRecords records = new SubjectRecords(subject, page.budget);
      for (Segment segment : segments.from(from)) {
        if (!records.visit(segment, segment.placeOf(from), (record, place) -> page.offer(record))) {
          break;
        }
      }
    }
    return page.finish();
  }

  private Page pageOfAll(String cursor, Pager page) throws IOException {
    long from = offsetAfter(cursor);
    for (Segment segment : segments.from(from)) {
      long end = segment.end();
      long place = segment.placeOf(from);
      RecordReader records = segment.records(RecordReader.DENSE_BYTES);
      for (; place < end; place = Place.after(place, records.length())) {
        page.budget.spend(1);
        records.moveTo(Place.position(place));
        if (!(segment.isRemoved(place) ? page.pass(records) : page.offer(records))) {
          return page.finish();
        }
      }
    }
    return page.finish();
  }

  /** Takes one batch of changes. */
  private final class Applying implements Changes.Visitor {
    private final WorkBudget deleting = WorkBudget.oneStep();

    @Override
    public void put(PackedPut put) throws IOException {
      if (put.offset > segments.lastOffset()) {
        segments.append(put);
      } else {
        putBack(put);
      }
    }

    @Override
    public void keyed(PackedPut put, Change change) throws IOException {
      put(put);
    }

    @Override
    public void other(Change change) throws IOException {
      if (change instanceof Change.Put put) {
        put(PackedPut.of(put));
      } else if (change instanceof Change.Delete delete) {
        deleter.apply(delete, deleting);
      }
    }
  }

  /** Collects one page. Its methods say whether it wants another record. */
  private final class Pager {
    final ReadFilter filter;
    final WorkBudget budget;
    private final PendingDeletes.View deletes = deleter.pending.view();
    private final PageBuilder page;
    private String next = "";

    Pager(int limit, ReadFilter filter, WorkBudget budget) {
      this.filter = filter;
      this.budget = budget;
      page = new PageBuilder(limit);
    }

    boolean offer(RecordReader record) throws IOException {
      if (filter.shows(record.subject(), record.generation())) {
        StoredRow row = record.row();
        if (!deletes.hides(row)) {
          page.add(row);
        }
      }
      return pass(record);
    }

    boolean pass(RecordReader record) {
      if (page.isFull() || budget.isSpent()) {
        next = Long.toString(record.offset());
      }
      return next.isEmpty();
    }

    /** A delete that began meanwhile must not leave only a key's older rows in the page. */
    Page finish() {
      return new Page(page.rows().stream().filter(row -> !deletes.hides(row)).toList(), next);
    }
  }

  /**
   * Replays a record that the log already holds. A redone sweep may have removed it, so it is put
   * back where it was; whatever rightly removed it is replayed after it.
   */
  private void putBack(PackedPut put) throws IOException {
    Segment segment = segments.from(put.offset).get(0);
    long place = segment.placeOf(put.offset);
    RecordReader record = segment.records(RecordReader.SPARSE_BYTES);
    checkState(
        place < segment.end()
            && record.moveTo(Place.position(place)).offset() == put.offset
            && record.subject().equals(put.subject()),
        "The write log and the append log disagree at offset %s",
        put.offset);
    if (segment.isRemoved(place)) {
      segment.setRemoved(place, false);
      sweeper.forget();
    }
  }

  private static long offsetAfter(String cursor) {
    Long offset = Longs.tryParse(cursor.isEmpty() ? "0" : cursor);
    if (offset == null || offset < 0 || offset == Long.MAX_VALUE) {
      throw new IllegalArgumentException("A cursor of an append log must be an offset");
    }
    return offset + 1;
  }
}
