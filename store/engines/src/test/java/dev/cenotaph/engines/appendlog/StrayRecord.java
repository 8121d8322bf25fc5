package dev.cenotaph.engines.appendlog;

import dev.cenotaph.engines.Change;
import dev.cenotaph.engines.PackedPut;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/** Appends a record that the index lists under another subject. */
public final class StrayRecord {
  private StrayRecord() {}

  /** Only into the folder of an engine that is closed. */
  public static void plant(Path folder, Change.Put row) throws Exception {
    // The record is indexed and sealed under another name, and then changed.
    String alias = "?".repeat(row.subject().length());
    Path file;
    int position;
    ByteBuffer record = ByteBuffer.allocate(RecordReader.MAX_BYTES);
    RecordReader.encode(PackedPut.of(row), record);
    try (SegmentFolder segments = new SegmentFolder(folder, 1 << 10)) {
      segments.append(
          PackedPut.of(
              new Change.Put(row.offset(), alias, row.generation(), row.key(), row.value())));
      segments.publish();
      Segment last = segments.all().reverse().get(0);
      file = folder.resolve(last.state().name().records());
      position = Place.position(last.end()) - record.position();
      long place = last.placeOf(row.offset());
      last.setRemoved(place, true);
      segments.sealForPurge();
      last.setRemoved(place, false);
      segments.flush();
    }
    try (SharedFile records = SharedFile.open(file, StandardOpenOption.WRITE)) {
      records.write(position, record.flip());
    }
  }
}
