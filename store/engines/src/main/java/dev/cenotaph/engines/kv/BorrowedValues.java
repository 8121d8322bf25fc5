package dev.cenotaph.engines.kv;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import dev.cenotaph.core.Io;
import dev.cenotaph.engines.BorrowedSegments;
import dev.cenotaph.engines.PackedPut;
import dev.cenotaph.engines.SegmentSums;
import dev.cenotaph.protocol.Ids;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;

/**
 * The values that a key-value table leaves in the log's segments until its next purge.
 *
 * <p>Such a row has its offset inverted, and a <em>place</em> for its value: varints of the offset
 * less the segment's name, the position and the length, and then the value's CRC-32C. RocksDB may
 * flush a row that is later replayed, and then borrows anew, so the offset alone names no segment.
 */
final class BorrowedValues implements Closeable {
  /**
   * About 2 GiB, after which values are written into the table until the next purge. It bounds what
   * overwritten values can waste, and what a purge reads at random, which must fit the page cache.
   */
  private static final int MOST_SEGMENTS = 256;

  private static final int MOST_PLACE_BYTES = 32;

  final BorrowedSegments segments;
  final SegmentSums sums;
  private final PackedPut place = new PackedPut();

  /** A value's segment, and where it is in that. */
  record Place(long segment, BorrowedSegments.Extent extent) {
    /** From an entry's whole value. */
    static Place of(byte[] stored) throws IOException {
      int header = KeyValueEngine.HEADER_BYTES;
      CodedInputStream in = CodedInputStream.newInstance(stored, header, stored.length - header);
      return new Place(
          ~ByteBuffer.wrap(stored).getLong(Long.BYTES) - in.readSInt64(),
          new BorrowedSegments.Extent(in.readUInt64(), in.readUInt32(), in.readFixed32()));
    }

    ByteString readWith(BorrowedSegments.Reader reader) throws IOException {
      return ByteString.copyFrom(reader.read(segment, extent));
    }
  }

  BorrowedValues(Path folder) throws IOException {
    segments = new BorrowedSegments(folder, MOST_SEGMENTS);
    sums = new SegmentSums(folder, segments);
    place.bytes = new byte[2 * Ids.MAX_LENGTH + MOST_PLACE_BYTES];
  }

  /** Whether a row that has this in place of its offset borrows its value. */
  static boolean isPlace(long storedOffset) {
    return storedOffset < 0;
  }

  /** The put as the table is to store it, until the next call. On the engine loop. */
  PackedPut toStore(PackedPut put) throws IOException {
    BorrowedSegments.Extent value = segments.borrow(put);
    if (value == null) {
      return put;
    }
    sums.borrowed(segments.newest(), value);
    System.arraycopy(put.bytes, put.subjectAt, place.bytes, 0, put.subjectLength);
    System.arraycopy(put.bytes, put.keyAt, place.bytes, put.subjectLength, put.keyLength);
    place.subjectLength = put.subjectLength;
    place.keyAt = put.subjectLength;
    place.keyLength = put.keyLength;
    place.valueAt = place.keyAt + put.keyLength;
    var out = CodedOutputStream.newInstance(place.bytes, place.valueAt, MOST_PLACE_BYTES);
    out.writeSInt64NoTag(put.offset - segments.newest());
    out.writeUInt64NoTag(value.position());
    out.writeUInt32NoTag(value.length());
    out.writeFixed32NoTag(value.checksum());
    place.valueLength = out.getTotalBytesWritten();
    place.offset = ~put.offset;
    place.generation = put.generation;
    return place;
  }

  /** Makes durable all that the rows so far need. */
  void sync() throws IOException {
    segments.sync();
    sums.save();
  }

  /** No segment is dropped between taking the rows and adding these. */
  void snapshot(Path root, Io.Action takeRows) throws IOException {
    segments.snapshot(
        root,
        () -> {
          takeRows.run();
          sums.saveIn(root);
        });
  }

  @Override
  public void close() throws IOException {
    segments.close();
  }
}
