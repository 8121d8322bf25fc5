package dev.cenotaph.engines.blob;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.io.ByteStreams;
import com.google.common.io.MoreFiles;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.cenotaph.core.BulkFiles;
import dev.cenotaph.core.Checksum;
import dev.cenotaph.core.DurableFiles;
import dev.cenotaph.core.Io;
import dev.cenotaph.engines.BorrowedSegments;
import dev.cenotaph.engines.LogSegment;
import dev.cenotaph.engines.PackedPut;
import dev.cenotaph.engines.ScratchCopy;
import dev.cenotaph.engines.Snapshots;
import dev.cenotaph.engines.Value;
import dev.cenotaph.engines.WriteBehind;
import dev.cenotaph.participant.Throttle;
import dev.cenotaph.protocol.Limits;
import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import org.jspecify.annotations.Nullable;

/**
 * The files that hold blobs' bytes, end to end and with nothing else. A pack is written once, and
 * is then <em>sealed</em>: synced, and never changed. A segment of the write log may serve as a
 * pack too. It always has other bytes, so the next purge replaces it. Thread-safe.
 */
final class Packs {
  static final int PACK_BYTES = 64 << 20;

  /** Segments of shorter blobs would be mostly waste, and be copied at once. */
  private static final int LEAST_BORROWED_BYTES = 512;

  private static final int READ_BYTES = 128 << 10;

  private static final byte[] FORMAT = "cenotaph blobs 2\n".getBytes(US_ASCII);

  private final Path folder;
  private final Map<Long, Long> sealedSizes = new ConcurrentHashMap<>();

  /** After a power cut the index may name a pack that was lost, so no name is used twice. */
  private final SecureRandom names = new SecureRandom();

  /** The segment that blobs last came from. One thread at a time borrows and ends loans. */
  private @Nullable LogSegment offered;

  /** That segment's name as a pack, if it was lent. The log may still add to it. */
  private volatile @Nullable Long borrowed;

  /** The same, but it outlasts the loan. */
  private volatile @Nullable Long lastBorrowed;

  Packs(Path root) throws IOException {
    folder = root.resolve("packs");
    Path format = root.resolve("format");
    if (!Files.exists(format)) {
      DurableFiles.createFolder(folder);
      DurableFiles.replace(format, FORMAT);
    } else if (!Arrays.equals(Files.readAllBytes(format), FORMAT)) {
      throw new IOException(format + " names a format that this release cannot read");
    }
    for (Path file : MoreFiles.listFiles(folder)) {
      sealedSizes.put(
          HexFormat.fromHexDigitsToLong(String.valueOf(file.getFileName())), Files.size(file));
    }
  }

  /** The sealed packs as they are now, with their sizes in bytes. */
  Map<Long, Long> sealed() {
    return Map.copyOf(sealedSizes);
  }

  /** Throws {@link java.nio.file.NoSuchFileException} if a small blob's pack has been deleted. */
  Value read(Extent extent) throws IOException {
    if (extent.length() > Limits.VALUE_BYTES) {
      return new Value.InFile(file(extent.pack()), extent.length(), extent.checksum());
    }
    ByteString bytes = readUnchecked(extent);
    if (checksum(bytes) != extent.checksum()) {
      throw new IOException(file(extent.pack()) + " is damaged");
    }
    return new Value.InMemory(bytes);
  }

  /** Says where the blob will stay in its segment of the log, or gives null if it cannot. */
  @Nullable Extent borrow(PackedPut put) throws IOException {
    LogSegment segment = put.segment;
    long start = put.bytesInSegmentAt + put.valueAt;
    if (segment == null || put.valueLength < LEAST_BORROWED_BYTES || start > PACK_BYTES) {
      return null;
    }
    if (!segment.equals(offered)) {
      endLoan();
      long name = names.nextLong();
      borrowed = segment.linkAs(new LogSegment.Name(file(name))) ? name : null;
      lastBorrowed = borrowed == null ? lastBorrowed : borrowed;
      offered = segment;
    }
    Long pack = borrowed;
    ByteBuffer bytes = ByteBuffer.wrap(put.bytes, put.valueAt, put.valueLength);
    return pack == null ? null : new Extent(pack, (int) start, put.valueLength, Checksum.of(bytes));
  }

  /**
   * Counts the borrowed segment as sealed. Later blobs borrow afresh, from the log as it is then.
   */
  void endLoan() throws IOException {
    Long pack = borrowed;
    if (pack != null) {
      sealedSizes.put(pack, Files.size(file(pack)));
    }
    borrowed = null;
    offered = null;
  }

  /** Makes the borrowed segments durable. */
  void sync() throws IOException {
    Long last = lastBorrowed;
    if (last != null) {
      BorrowedSegments.syncNewest(file(last));
    }
    DurableFiles.sync(folder);
  }

  /** Fills a new folder with the packs so far. None is deleted between the two steps. */
  synchronized void snapshot(Path root, Io.Action first) throws IOException {
    Path to = new Packs(root).folder;
    first.run();
    Long growing = borrowed;
    Set<Long> all = new HashSet<>(sealed().keySet());
    if (growing != null) {
      all.add(growing);
    }
    Long last = lastBorrowed;
    for (long pack : all) {
      // One segment has several names if its loan ended and it was borrowed again.
      if (last != null && all.contains(last) && Files.isSameFile(file(pack), file(last))) {
        BulkFiles.copy(file(pack), to.resolve(file(pack).getFileName()));
      } else {
        Snapshots.share(file(pack), to);
      }
    }
    DurableFiles.sync(to);
  }

  /** Slowly, and for one thread at a time. A reader that has a pack open can finish. */
  void delete(Collection<Long> packs, Throttle throttle) throws IOException {
    for (long pack : packs) {
      long size = withdraw(pack);
      try {
        BulkFiles.unlink(file(pack));
      } catch (IOException e) {
        sealedSizes.put(pack, size);
        throw e;
      }
      DurableFiles.sync(folder);
      throttle.rest();
    }
  }

  /** Waits for a snapshot in progress, and keeps the pack out of the next. */
  private synchronized long withdraw(long pack) {
    return Objects.requireNonNull(sealedSizes.remove(pack));
  }

  /** Makes a sealed pack of a file that holds one blob. */
  private Extent keep(Value.InFile blob) throws IOException {
    long pack = names.nextLong();
    try (var in =
        new CheckedInputStream(new BufferedInputStream(blob.open(), READ_BYTES), new CRC32C())) {
      ByteStreams.exhaust(in);
      Snapshots.shareAs(blob.file(), file(pack));
      DurableFiles.sync(folder);
      sealedSizes.put(pack, blob.size());
      return new Extent(pack, 0, Math.toIntExact(blob.size()), (int) in.getChecksum().getValue());
    }
  }

  private ByteString readUnchecked(Extent extent) throws IOException {
    ByteBuffer bytes = ByteBuffer.allocate(extent.length());
    if (bytes.hasRemaining()) {
      try (FileChannel file = FileChannel.open(file(extent.pack()))) {
        while (bytes.hasRemaining()) {
          if (file.read(bytes, (long) extent.start() + bytes.position()) < 0) {
            throw new EOFException(file(extent.pack()) + " is cut short");
          }
        }
      }
    }
    return UnsafeByteOperations.unsafeWrap(bytes.array());
  }

  private Path file(long pack) {
    return folder.resolve(HexFormat.of().toHexDigits(pack));
  }

  private static int checksum(ByteString bytes) {
    return Checksum.of(bytes.asReadOnlyByteBuffer());
  }

  /** Makes a pack's file, and decides how its bytes reach the device. */
  interface Creator {
    OutputStream create(Path file) throws IOException;
  }

  /** Fills one pack after another, for one thread at a time. What it adds can be read at once. */
  final class Writer implements AutoCloseable {
    private @Nullable OutputStream out;
    private long pack;
    private int size;
    private final Creator creator;
    private final BooleanSupplier sealsQuickly;

    /** For a thread that may wait for the disk's budget. */
    Writer() {
      this(BulkFiles::create, () -> true);
    }

    /** For the engine loop. */
    Writer(WriteBehind behind) {
      this(behind::create, behind::isCaughtUp);
    }

    private Writer(Creator creator, BooleanSupplier sealsQuickly) {
      this.creator = creator;
      this.sealsQuickly = sealsQuickly;
    }

    Extent add(Value value) throws IOException {
      if (value instanceof Value.InFile large && large.mayBeKept()) {
        return keep(large);
      }
      if (value.size() > Limits.VALUE_BYTES) {
        try (Writer alone = new Writer(BulkFiles::createForCaller, () -> true);
            var in = new CheckedInputStream(value.open(), new CRC32C())) {
          return alone.append(in, () -> (int) in.getChecksum().getValue());
        }
      }
      ByteString bytes = value.load();
      return append(bytes.newInput(), () -> checksum(bytes));
    }

    /**
     * Copies a blob with its old checksum, so that any damage stays detectable and does not stop
     * the copying.
     */
    Extent copy(Extent small) throws IOException {
      return append(readUnchecked(small).newInput(), small::checksum);
    }

    /** Makes all that was added durable. The next blob begins a new pack. */
    void seal() {
      if (out != null) {
        try {
          out.close();
          DurableFiles.sync(file(pack));
          DurableFiles.sync(folder);
          sealedSizes.put(pack, Files.size(file(pack)));
        } catch (IOException e) {
          out = null;
          throw new UncheckedIOException(
              ScratchCopy.spoilOrHalt(folder, "Cannot sync a pack of blobs", e));
        }
        out = null;
      }
    }

    @Override
    public void close() {
      seal();
    }

    private Extent append(InputStream bytes, IntSupplier checksum) throws IOException {
      if (size >= (sealsQuickly.getAsBoolean() ? PACK_BYTES : 4 * PACK_BYTES)) {
        seal();
      }
      if (out == null) {
        pack = names.nextLong();
        size = 0;
        out = creator.create(file(pack));
      }
      int start = size;
      size += Math.toIntExact(bytes.transferTo(out));
      return new Extent(pack, start, size - start, checksum.getAsInt());
    }
  }
}
