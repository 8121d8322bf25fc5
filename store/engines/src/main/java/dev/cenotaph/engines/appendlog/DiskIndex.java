package dev.cenotaph.engines.appendlog;

import static java.nio.file.StandardOpenOption.READ;

import com.google.common.primitives.ImmutableIntArray;
import dev.cenotaph.core.BulkFiles;
import dev.cenotaph.core.Checksum;
import dev.cenotaph.engines.HashFilter;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongPredicate;

/**
 * The index of a sealed segment, in a file that never changes.
 *
 * <p>The file's head, about three bytes for each subject, is mapped: a filter, the marks, and where
 * each bucket starts. A bucket is a CRC-32C and then, for each of its runs, the hash, the size and
 * the places, all as longs. A long run's places come after the buckets, in blocks that each start
 * with a CRC-32C, and its entry says where. So a small subject costs one read.
 */
final class DiskIndex implements Index, Closeable {
  private static final int RUNS_PER_BUCKET = 32;
  private static final int SHORT_RUN = 8;
  private static final int BLOCK_PLACES = 1023;
  private static final int BLOCK_BYTES = (1 + BLOCK_PLACES) * Long.BYTES;

  private final SharedFile file;
  private final HashFilter filter;
  private final LongBuffer marks;
  private final LongBuffer bucketStarts;

  /** The sizes of the head's three parts, in longs. They follow the header and a checksum. */
  private record Head(int filter, int marks, int bucketStarts) {
    static final int SIZES_AT = FileHeader.BYTES + Integer.BYTES;

    /** Leaves the filter's blocks aligned with cache lines. */
    static final int PARTS_AT = 32;

    int bytes() {
      return PARTS_AT + Long.BYTES * (filter + marks + bucketStarts);
    }

    LongBuffer filterIn(ByteBuffer file) {
      return part(file, 0, filter);
    }

    LongBuffer marksIn(ByteBuffer file) {
      return part(file, filter, marks);
    }

    LongBuffer bucketStartsIn(ByteBuffer file) {
      return part(file, filter + marks, bucketStarts);
    }

    private static LongBuffer part(ByteBuffer file, int start, int length) {
      return file.slice(PARTS_AT + start * Long.BYTES, length * Long.BYTES).asLongBuffer();
    }
  }

  DiskIndex(Path path) throws IOException {
    file = SharedFile.open(path, READ);
    try {
      ByteBuffer start = file.read(0, Head.PARTS_AT);
      FileHeader.INDEX.check(start, path);
      int checksum = start.getInt();
      Head head = new Head(start.getInt(), start.getInt(), start.getInt());
      if (head.bytes() < Head.PARTS_AT || head.bytes() > file.channel().size()) {
        throw FileHeader.damaged(path);
      }
      ByteBuffer mapped = file.channel().map(FileChannel.MapMode.READ_ONLY, 0, head.bytes());
      if (checksum != Checksum.of(mapped, Head.SIZES_AT, head.bytes())) {
        throw FileHeader.damaged(path);
      }
      filter = new HashFilter(head.filterIn(mapped));
      marks = head.marksIn(mapped);
      bucketStarts = head.bucketStartsIn(mapped);
    } catch (IOException e) {
      file.close();
      throw e;
    }
  }

  /** Writes and syncs the index of a segment that takes no more records. */
  static void write(MemoryIndex source, Path path) throws IOException {
    int runs = source.runCount();
    int buckets = 1 + runs / RUNS_PER_BUCKET;
    long[] marks = source.marks();
    Head head = new Head(HashFilter.wordsFor(runs), marks.length, buckets + 1);

    // Positions here count longs. A bucket's size is first summed where its end will be.
    int[] starts = new int[buckets + 1];
    int blockLongs = 0;
    for (int run = 0; run < runs; run++) {
      int size = source.size(run);
      starts[HashFilter.spread(source.hash(run), buckets) + 1] += entryLongs(size);
      blockLongs += blocksLongs(size);
    }
    starts[0] = head.bytes() / Long.BYTES;
    for (int bucket = 0; bucket < buckets; bucket++) {
      starts[bucket + 1] += starts[bucket] + 1;
    }
    long[] longs = new long[starts[buckets] + blockLongs];
    int[] partStarts = fillBuckets(source, starts, longs);
    ByteBuffer out = ByteBuffer.allocate(longs.length * Long.BYTES);
    out.asLongBuffer().put(longs);

    FileHeader.INDEX.write(out).putInt(0);
    out.putInt(head.filter()).putInt(head.marks()).putInt(head.bucketStarts());
    head.filterIn(out).put(filterOf(source));
    head.marksIn(out).put(marks);
    head.bucketStartsIn(out)
        .put(Arrays.stream(starts).mapToLong(at -> (long) at * Long.BYTES).toArray());
    for (int part = 0; part + 1 < partStarts.length; part++) {
      addChecksum(out, partStarts[part] * Long.BYTES, partStarts[part + 1] * Long.BYTES);
    }
    out.putInt(FileHeader.BYTES, Checksum.of(out, Head.SIZES_AT, head.bytes()));
    try (OutputStream file = BulkFiles.create(path)) {
      file.write(out.array());
    }
  }

  /** Answers from memory. */
  boolean mayHold(long hash) {
    return filter.mayHold(hash);
  }

  @Override
  public List<Run> runs(long hash) throws IOException {
    return mayHold(hash)
        ? runsIn(HashFilter.spread(hash, bucketStarts.limit() - 1), found -> found == hash)
        : List.of();
  }

  void check() throws IOException {
    for (int bucket = 0; bucket < bucketStarts.limit() - 1; bucket++) {
      for (Run run : runsIn(bucket, any -> true)) {
        for (int i = 0; i < run.size(); i += BLOCK_PLACES) {
          run.place(i);
        }
      }
    }
  }

  private List<Run> runsIn(int bucket, LongPredicate hashes) throws IOException {
    long start = bucketStarts.get(bucket);
    LongBuffer entries = readChecked(start, (int) (bucketStarts.get(bucket + 1) - start));
    List<Run> found = new ArrayList<>(1);
    for (int at = 0; at < entries.limit(); ) {
      int size = (int) entries.get(at + 1);
      if (hashes.test(entries.get(at))) {
        found.add(
            size <= SHORT_RUN
                ? new ShortRun(entries.slice(at + 2, size))
                : new LongRun(entries.get(at + 2), size));
      }
      at += entryLongs(size);
    }
    return found;
  }

  @Override
  public long placeNear(long offset) {
    return Index.search(marks::get, marks.limit() / 2, offset);
  }

  @Override
  public void close() throws IOException {
    file.close();
  }

  private static int entryLongs(int runSize) {
    return 2 + (runSize <= SHORT_RUN ? runSize : 1);
  }

  private static int blocksLongs(int runSize) {
    return runSize <= SHORT_RUN ? 0 : runSize + (runSize + BLOCK_PLACES - 1) / BLOCK_PLACES;
  }

  private static LongBuffer filterOf(MemoryIndex source) {
    LongBuffer words = LongBuffer.allocate(HashFilter.wordsFor(source.runCount()));
    HashFilter filter = new HashFilter(words);
    for (int run = 0; run < source.runCount(); run++) {
      filter.add(source.hash(run));
    }
    return words;
  }

  /**
   * Fills the buckets and the blocks after them, leaving room for their checksums. Returns where
   * each of those parts starts, and where the last ends.
   */
  private static int[] fillBuckets(MemoryIndex source, int[] starts, long[] file) {
    int buckets = starts.length - 1;
    int[] lastFilled = starts.clone();
    int blocksAt = starts[buckets];
    ImmutableIntArray.Builder partStarts = ImmutableIntArray.builder().addAll(starts);
    for (int run = 0; run < source.runCount(); run++) {
      long hash = source.hash(run);
      int size = source.size(run);
      int bucket = HashFilter.spread(hash, buckets);
      int at = lastFilled[bucket] + 1;
      lastFilled[bucket] += entryLongs(size);
      file[at] = hash;
      file[at + 1] = size;
      if (size <= SHORT_RUN) {
        source.copyPlaces(run, 0, size, file, at + 2);
        continue;
      }
      file[at + 2] = (long) blocksAt * Long.BYTES;
      for (int first = 0; first < size; first += BLOCK_PLACES) {
        int places = Math.min(BLOCK_PLACES, size - first);
        source.copyPlaces(run, first, places, file, blocksAt + 1);
        blocksAt += 1 + places;
        partStarts.add(blocksAt);
      }
    }
    return partStarts.build().toArray();
  }

  private static void addChecksum(ByteBuffer out, int start, int end) {
    out.putLong(start, Checksum.of(out, start + Long.BYTES, end));
  }

  /** A damaged index must not hide a record from both the sweeper and the verifier. */
  private LongBuffer readChecked(long start, int length) throws IOException {
    ByteBuffer bytes = file.read(start, length);
    if (bytes.getLong() != Checksum.of(bytes, Long.BYTES, length)) {
      throw FileHeader.damaged(file.path());
    }
    return bytes.asLongBuffer();
  }

  private record ShortRun(LongBuffer places) implements Run {
    @Override
    public int size() {
      return places.limit();
    }

    @Override
    public long place(int i) {
      return places.get(i);
    }
  }

  private final class LongRun implements Run {
    private final long start;
    private final int size;
    private LongBuffer block = LongBuffer.allocate(0);
    private int blockNumber = -1;

    LongRun(long start, int size) {
      this.start = start;
      this.size = size;
    }

    @Override
    public int size() {
      return size;
    }

    @Override
    public long place(int i) throws IOException {
      int wanted = i / BLOCK_PLACES;
      if (wanted != blockNumber) {
        int places = Math.min(BLOCK_PLACES, size - wanted * BLOCK_PLACES);
        block = readChecked(start + (long) wanted * BLOCK_BYTES, (1 + places) * Long.BYTES);
        blockNumber = wanted;
      }
      return block.get(i % BLOCK_PLACES);
    }
  }
}
