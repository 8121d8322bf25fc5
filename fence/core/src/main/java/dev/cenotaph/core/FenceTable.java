package dev.cenotaph.core;

import io.grpc.netty.shaded.io.netty.buffer.ByteBuf;
import io.grpc.netty.shaded.io.netty.buffer.Unpooled;
import java.nio.ByteOrder;
import java.nio.LongBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * One of the index's hash tables, of a fixed length, with linear probing. An entry is eight bytes:
 * the upper half of the id's hash, then the position. It is not thread-safe, and a use after {@link
 * #free} may crash the process.
 *
 * <p>A large table lies outside the heap. There it would make the heap grow during collections, in
 * long pauses, and no heap size would suit every length of log.
 */
final class FenceTable {
  static final long MAX_POSITION = 0xffff_ffffL;

  /** Longer tables go off the heap, so all the tables together take at most 4 MiB of it. */
  private static final int LONGEST_ON_HEAP = 2048;

  static final long[] NO_POSITIONS = {};

  private final @Nullable ByteBuf memory;
  private final LongBuffer slots;
  private final int length;
  private int size;

  /** A table that this many entries fill to 60%. */
  FenceTable(int entries) {
    length = entries + entries * 2 / 3 + 2;
    if (length <= LONGEST_ON_HEAP) {
      memory = null;
      slots = LongBuffer.allocate(length);
    } else {
      // Unlike the JDK's own buffers, Netty's can be freed without waiting for a collection.
      int bytes = length * Long.BYTES;
      memory = Unpooled.directBuffer(bytes, bytes).setZero(0, bytes);
      slots = memory.nioBuffer(0, bytes).order(ByteOrder.nativeOrder()).asLongBuffer();
    }
  }

  static long entry(long hash, long position) {
    return (hash & ~MAX_POSITION) | position;
  }

  /** Whether that many more entries leave it at most 75% full. */
  boolean hasRoomFor(int more) {
    return (size + more) * 4L <= length * 3L;
  }

  /** The copy will be half full. */
  FenceTable copyWithRoomFor(int more) {
    FenceTable larger = new FenceTable((size + more) * 6 / 5);
    for (int i = 0; i < length; i++) {
      long entry = slots.get(i);
      if (entry != 0) {
        larger.insert(entry);
      }
    }
    return larger;
  }

  void insert(long entry) {
    int i = home(entry);
    while (slots.get(i) != 0) {
      i = next(i);
    }
    slots.put(i, entry);
    size++;
  }

  /** The entry in the first slot that a search for this hash probes. */
  long atHome(long hash) {
    return slots.get(home(hash));
  }

  /** The positions of the entries with this hash, ascending. */
  long[] positions(long hash) {
    long[] found = NO_POSITIONS;
    int count = 0;
    long entry;
    for (int i = home(hash); (entry = slots.get(i)) != 0; i = next(i)) {
      if ((entry ^ hash) >>> 32 == 0) {
        if (count == found.length) {
          found = Arrays.copyOf(found, 2 * count + 1);
        }
        found[count++] = entry & MAX_POSITION;
      }
    }
    Arrays.sort(found, 0, count);
    return count == found.length ? found : Arrays.copyOf(found, count);
  }

  void free() {
    if (memory != null) {
      memory.release();
    }
  }

  private int home(long hash) {
    return (int) (((hash >>> 32) * length) >>> 32);
  }

  private int next(int slot) {
    return slot + 1 == length ? 0 : slot + 1;
  }
}
