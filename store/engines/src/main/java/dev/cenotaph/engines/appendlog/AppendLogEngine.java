package dev.cenotaph.engines.appendlog;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.primitives.Longs;
import dev.cenotaph.core.Io;
import dev.cenotaph.engines.Change;
import dev.cenotaph.engines.Page;
import dev.cenotaph.engines.Purge;
import dev.cenotaph.engines.RowEngine;
import dev.cenotaph.engines.StoredRow;
import dev.cenotaph.engines.kv.PageBuilder;
import dev.cenotaph.participant.ReadFilter;
import dev.cenotaph.participant.RowScan;
import dev.cenotaph.participant.Target;
import dev.cenotaph.participant.Verifier;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.StampedLock;
import java.util.function.LongSupplier;

/**
 * A segmented append log. Listings are in the order of offsets, and a cursor is an offset in
 * decimal: the page starts after it.
 */
public final class AppendLogEngine implements RowEngine {
  private static final int SEGMENT_ROWS = 1 << 21;

  /** Bounds the work of one page of a scan that meets only removed or hidden records. */
  private static final int SCAN_RECORDS = 100_000;

  private final SegmentFolder segments;
  private final LogSweeper sweeper;
  private final LongSupplier freeBytes;

  /** Held while a delete marks several records, of which a reader must see all or none. */
  private final StampedLock deleting = new StampedLock();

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
  }

  @Override
  public void apply(List<Change> changes) throws IOException {
    segments.writing(
        () -> {
          for (Change change : changes) {
            if (change instanceof Change.Put put) {
              if (put.offset() > segments.lastOffset()) {
                segments.append(put);
              } else {
                putBack(put);
              }
            } else if (change instanceof Change.Delete delete) {
              delete(delete);
            }
          }
          segments.publish();
          return true;
        });
  }

  @Override
  public long[] sweep(List<Target> targets, int limit) throws IOException {
    return segments.writing(() -> sweeper.sweep(targets, limit));
  }

  @Override
  public void flush() throws IOException {
    segments.flush();
  }

  @Override
  public void snapshot(Path folder) throws IOException {
    segments.snapshot(folder);
  }

  @Override
  public void check() throws IOException {
    RowEngine.super.check();
    for (Segment segment : segments.all()) {
      segment.checkIndexes();
    }
  }

  @Override
  public Verifier verifier() {
    return targets -> segments.reading(() -> new LogVerifier(segments).count(targets));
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
  public Optional<StoredRow> get(String subject, String key, ReadFilter filter) throws IOException {
    return betweenDeletes(() -> find(subject, key, filter));
  }

  @Override
  public Page list(String subject, String cursor, int limit, ReadFilter filter) throws IOException {
    return betweenDeletes(() -> pageOf(subject, cursor, limit, filter));
  }

  @Override
  public Page scan(String cursor, int limit, ReadFilter filter) throws IOException {
    return betweenDeletes(() -> pageOfAll(cursor, limit, filter));
  }

  @Override
  public void close() throws IOException {
    segments.close();
  }

  /** Only a read that has met a delete takes the lock, and so can hold up the next one. */
  private <T> T betweenDeletes(Io.Call<T> read) throws IOException {
    long stamp = deleting.tryOptimisticRead();
    if (stamp != 0) {
      T result = segments.reading(read);
      if (deleting.validate(stamp)) {
        return result;
      }
    }
    stamp = deleting.readLock();
    try {
      return segments.reading(read);
    } finally {
      deleting.unlockRead(stamp);
    }
  }

  private Optional<StoredRow> find(String subject, String key, ReadFilter filter)
      throws IOException {
    if (filter.deadThrough(subject) == Long.MAX_VALUE) {
      return Optional.empty();
    }
    SubjectRecords records = new SubjectRecords(subject);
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
    return Optional.ofNullable(newest.get());
  }

  private Page pageOf(String subject, String cursor, int limit, ReadFilter filter)
      throws IOException {
    long from = offsetAfter(cursor);
    PageBuilder page = new PageBuilder(limit);
    if (filter.deadThrough(subject) == Long.MAX_VALUE) {
      return new Page(page.rows(), "");
    }
    SubjectRecords records = new SubjectRecords(subject);
    SubjectRecords.Visitor collect =
        (record, place) -> {
          if (filter.shows(subject, record.generation())) {
            page.add(record.row());
          }
          return !page.isFull();
        };
    for (Segment segment : segments.from(from)) {
      if (!records.visit(segment, segment.placeOf(from), collect)) {
        return new Page(
            page.rows(), Long.toString(page.rows().get(page.rows().size() - 1).offset()));
      }
    }
    return new Page(page.rows(), "");
  }

  private Page pageOfAll(String cursor, int limit, ReadFilter filter) throws IOException {
    long from = offsetAfter(cursor);
    PageBuilder page = new PageBuilder(limit);
    int budget = SCAN_RECORDS;
    for (Segment segment : segments.from(from)) {
      long end = segment.end();
      long place = segment.placeOf(from);
      RecordReader records = segment.records(RecordReader.DENSE_BYTES);
      for (; place < end; place = Place.after(place, records.length())) {
        records.moveTo(Place.position(place));
        if (!segment.isRemoved(place) && filter.shows(records.subject(), records.generation())) {
          page.add(records.row());
        }
        if (page.isFull() || --budget == 0) {
          return new Page(page.rows(), Long.toString(records.offset()));
        }
      }
    }
    return new Page(page.rows(), "");
  }

  /**
   * Replays a record that the log already holds. A redone sweep may have removed it, so it is put
   * back where it was; whatever rightly removed it is replayed after it.
   */
  private void putBack(Change.Put put) throws IOException {
    Segment segment = segments.from(put.offset()).get(0);
    long place = segment.placeOf(put.offset());
    RecordReader record = segment.records(RecordReader.SPARSE_BYTES);
    checkState(
        place < segment.end()
            && record.moveTo(Place.position(place)).offset() == put.offset()
            && record.subject().equals(put.subject()),
        "The write log and the append log disagree at offset %s",
        put.offset());
    if (segment.isRemoved(place)) {
      segment.setRemoved(place, false);
      sweeper.forget();
    }
  }

  private void delete(Change.Delete delete) throws IOException {
    segments.publish();
    SubjectRecords records = new SubjectRecords(delete.subject());
    List<Runnable> marks = new ArrayList<>();
    for (Segment segment : segments.all()) {
      records.visitKey(
          segment,
          delete.key(),
          (record, place) -> {
            if (record.offset() < delete.offset()) {
              marks.add(() -> segment.setRemoved(place, true));
            }
            return true;
          });
    }
    if (marks.size() <= 1) {
      marks.forEach(Runnable::run);
      return;
    }
    long stamp = deleting.writeLock();
    try {
      marks.forEach(Runnable::run);
    } finally {
      deleting.unlockWrite(stamp);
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
