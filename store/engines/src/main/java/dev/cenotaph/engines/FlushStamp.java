package dev.cenotaph.engines;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/**
 * A file among an engine's own that repeats how far they go. It shows when they have been put back
 * without the {@link ResumePoint} beside them.
 *
 * @param flush counts the checkpoints, since one may add sweeps and no record
 */
public record FlushStamp(long offset, long flush) {
  public static final String NAME = "flushed";

  private static final Comparator<FlushStamp> BY_AGE =
      Comparator.comparingLong(FlushStamp::offset).thenComparingLong(FlushStamp::flush);

  static @Nullable FlushStamp read(Path folder) throws IOException {
    byte[] saved = cell(folder).read();
    if (saved == null) {
      return null;
    }
    ByteBuffer fields = ByteBuffer.wrap(saved);
    return new FlushStamp(fields.getLong(), fields.getLong());
  }

  void write(Path folder) throws IOException {
    cell(folder).write(ByteBuffer.allocate(2 * Long.BYTES).putLong(offset).putLong(flush).array());
  }

  boolean isBefore(FlushStamp other) {
    return BY_AGE.compare(this, other) < 0;
  }

  private static RecordCell cell(Path folder) {
    return new RecordCell(folder, NAME, 1);
  }
}
