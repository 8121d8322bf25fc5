package dev.cenotaph.engines.appendlog;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.hash.Hashing;
import java.io.IOException;
import java.util.List;
import java.util.function.IntToLongFunction;

/** Finds a segment's records by subject or by offset. Removing a record never changes it. */
interface Index {
  /** The offset and place of one record in so many are kept, as a mark. */
  int ROWS_PER_MARK = 32;

  static long hash(String id) {
    byte[] bytes = id.getBytes(ISO_8859_1);
    return hash(bytes, 0, bytes.length);
  }

  static long hash(byte[] bytes, int from, int length) {
    return Hashing.farmHashFingerprint64().hashBytes(bytes, from, length).asLong();
  }

  /** The runs of every subject that has this hash. Each subject's come oldest first. */
  List<Run> runs(long hash) throws IOException;

  /** A place at, or shortly before, the first record whose offset is at least this. */
  long placeNear(long offset);

  /** Does {@link #placeNear} on marks given as alternating offsets and places. */
  static long search(IntToLongFunction marks, int count, long offset) {
    int low = 0;
    for (int high = count; low < high; ) {
      int middle = (low + high) >>> 1;
      if (marks.applyAsLong(2 * middle) <= offset) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low == 0 ? Place.FIRST : marks.applyAsLong(2 * low - 1);
  }
}
