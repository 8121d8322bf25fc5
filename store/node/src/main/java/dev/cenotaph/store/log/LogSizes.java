package dev.cenotaph.store.log;

import dev.cenotaph.protocol.Limits;

/**
 * How large the parts of a log grow. A simulation makes them tiny, so that short runs reach them.
 *
 * @param frameBytes a frame ends with the record that takes it past this size
 * @param recordBytes no encoded record is longer
 */
public record LogSizes(long segmentBytes, int frameBytes, int recordBytes) {
  public static LogSizes withSegmentsOf(long segmentBytes) {
    return new LogSizes(segmentBytes, 2 << 20, Limits.VALUE_BYTES + 1024);
  }
}
