package dev.cenotaph.engines;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Splitter;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import dev.cenotaph.participant.RowScan;
import java.util.List;

/**
 * How far a {@link RowScan} has got through rows that are in order of offset. Its end is fixed when
 * it starts, or writes could outrun it for ever.
 */
public record OffsetPass(long first, long next, long last) {
  public static OffsetPass parse(String cursor) {
    List<String> parts = Splitter.on('-').splitToList(cursor);
    checkArgument(parts.size() == 3, "The cursor is not from this scan");
    return new OffsetPass(
        Long.parseLong(parts.get(0)), Long.parseLong(parts.get(1)), Long.parseLong(parts.get(2)));
  }

  public static RowScan.Row row(String subject, long generation, long offset) {
    return new RowScan.Row(subject, generation, ByteString.copyFrom(Longs.toByteArray(offset)));
  }

  public static long offsetOf(RowScan.Row row) {
    return Longs.fromByteArray(row.locator().toByteArray());
  }

  /** A stretch that ends with the record at this offset. */
  public RowScan.Stretch through(long offset, List<RowScan.Row> rows) {
    if (offset >= last) {
      return RowScan.Stretch.last(rows);
    }
    String cursor = first + "-" + (offset + 1) + "-" + last;
    return new RowScan.Stretch(rows, cursor, cursor, (offset - first + 1.0) / (last - first + 1));
  }
}
