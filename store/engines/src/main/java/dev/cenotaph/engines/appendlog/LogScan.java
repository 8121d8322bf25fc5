package dev.cenotaph.engines.appendlog;

import dev.cenotaph.engines.OffsetPass;
import dev.cenotaph.participant.RowScan;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** Reads the segments' records one after another, and never asks the index for a subject. */
record LogScan(SegmentFolder segments) implements RowScan {
  @Override
  public Stretch scan(String cursor, int limit) throws IOException {
    OffsetPass pass =
        cursor.isEmpty()
            ? new OffsetPass(0, 0, segments.writing(segments::lastOffset))
            : OffsetPass.parse(cursor);
    return segments.reading(() -> read(pass, limit));
  }

  @Override
  public long remove(List<Row> rows) throws IOException {
    return segments.writing(
        () -> {
          long removed = 0;
          for (Row row : rows) {
            removed += remove(row) ? 1 : 0;
          }
          return removed;
        });
  }

  private Stretch read(OffsetPass pass, int limit) throws IOException {
    List<Row> rows = new ArrayList<>();
    int read = 0;
    for (Segment segment : segments.from(pass.next())) {
      long end = segment.end();
      long place = segment.placeOf(pass.next());
      RecordReader records = segment.records(RecordReader.DENSE_BYTES);
      for (; place < end; place = Place.after(place, records.length())) {
        records.moveTo(Place.position(place));
        if (!segment.isRemoved(place)) {
          rows.add(sighting(records));
        }
        if (++read >= limit) {
          return pass.through(records.offset(), rows);
        }
      }
    }
    return Stretch.last(rows);
  }

  private boolean remove(Row row) throws IOException {
    long offset = OffsetPass.offsetOf(row);
    Segment segment = segments.from(offset).get(0);
    long place = segment.placeOf(offset);
    boolean present =
        place < segment.end()
            && !segment.isRemoved(place)
            && sighting(segment.records(RecordReader.SPARSE_BYTES).moveTo(Place.position(place)))
                .equals(row);
    if (present) {
      segment.setRemoved(place, true);
    }
    return present;
  }

  private static Row sighting(RecordReader record) {
    return OffsetPass.row(record.subject(), record.generation(), record.offset());
  }
}
