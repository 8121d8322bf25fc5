package dev.cenotaph.core;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Reads a file of checksummed records, and tells a torn tail from damage.
 *
 * <p>The rule is the same for every format: <b>bad bytes are a torn write only if nothing shows
 * that they were once synced</b>. A sound record further on shows it. So that the last record has
 * such a witness too, a writer follows a sync with a <em>sync mark</em>, which is an empty record
 * that it need not sync. A file that was synced whole before a manifest named it has no tail to
 * tear, so its readers need no scan and take every bad byte for damage.
 */
public final class RecordScan {
  private static final int WINDOW_BYTES = 64 << 10;

  /** Reads a stretch that lies wholly inside the file. */
  public interface Source {
    ByteBuffer read(long position, int length) throws IOException;
  }

  /**
   * Where the sound records stop.
   *
   * @param damaged false if nothing but a torn write lies beyond
   */
  public record End(long position, boolean damaged) {}

  private final Framing framing;
  private final Source source;
  private final long size;

  public RecordScan(Framing framing, Source source, long size) {
    this.framing = framing;
    this.source = source;
    this.size = size;
  }

  /** The whole record at a position, or null if no sound one starts there. */
  public @Nullable ByteBuffer recordAt(long position) throws IOException {
    if (position + framing.headerBytes() > size) {
      return null;
    }
    long length = framing.length(source.read(position, framing.headerBytes()), 0);
    if (length < 0 || length > Math.min(size - position, Integer.MAX_VALUE)) {
      return null;
    }
    ByteBuffer record = source.read(position, (int) length);
    return framing.isSound(record) ? record : null;
  }

  /** Passes over records for as long as they are sound and the reader accepts them. */
  public End walk(long start, Predicate<ByteBuffer> reader) throws IOException {
    long position = start;
    for (ByteBuffer record; (record = recordAt(position)) != null && reader.test(record); ) {
      position = aligned(position + record.limit());
    }
    return new End(position, recordAfter(position) < size);
  }

  /**
   * Where the first record past a position starts, or else the file's size. It tries every
   * position, because the damage may be in a length.
   */
  public long recordAfter(long position) throws IOException {
    int header = framing.headerBytes();
    for (long start = aligned(position + 1); start + header <= size; start += WINDOW_BYTES) {
      ByteBuffer window = source.read(start, (int) Math.min(WINDOW_BYTES + header, size - start));
      int last = Math.min(WINDOW_BYTES - 1, window.limit() - header);
      for (int at = 0; at <= last; at += framing.alignment()) {
        if (startsRecord(window, at, start + at)) {
          return start + at;
        }
      }
    }
    return size;
  }

  private boolean startsRecord(ByteBuffer window, int at, long position) throws IOException {
    long length = framing.length(window, at);
    if (length < 0 || framing.checksHeaders()) {
      return length >= 0 && framing.followsSync(window, at);
    }
    return at + length <= window.limit()
        ? framing.isSound(window.slice(at, (int) length))
        : position + length <= size && recordAt(position) != null;
  }

  private long aligned(long position) {
    return (position + framing.alignment() - 1) / framing.alignment() * framing.alignment();
  }
}
