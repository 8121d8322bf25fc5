package dev.cenotaph.core;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.cenotaph.protocol.v1.Fence;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;

/**
 * One file of the fence log. It remembers the offset and hash at the start of every block of 64
 * entries, so that any entry or hash costs one short read. One thread appends; any may read what
 * has been appended.
 *
 * <p>Each entry's check depends on all before it, so nothing after a bad one can be verified, and
 * the log ends there whether it was torn or damaged. A store node fetches the rest again. The
 * authority compares the head with its snapshot's, and does not start if they differ.
 */
final class FenceSegment {
  static final int CAPACITY = 1 << 18;
  static final int BLOCK = 64;
  static final int BLOCKS = CAPACITY / BLOCK;

  private static final Pattern ANY_FORMAT = Pattern.compile("cenotaph fences \\d+\n");
  private static final byte[] FORMAT = "cenotaph fences 1\n".getBytes(US_ASCII);

  /** The format line, then the chain's hash before the first entry. */
  private static final int HEADER_BYTES = FORMAT.length + FenceChain.HASH_BYTES;

  private final Disk.File file;
  private final byte[] hashBefore;

  /**
   * The checksum of every byte that was loaded or appended, so that a cache never covers damage
   * that came later.
   */
  private final CRC32C checksum = new CRC32C();

  /** Grown by copying, so that a short log costs little. */
  private volatile int[] offsets = new int[1];

  /** The hashes before the blocks, end to end. */
  private volatile byte[] links = new byte[FenceChain.HASH_BYTES];

  /** Each block's CRC-32C, so that damage after the load cannot make an erased subject live. */
  private volatile int[] blockSums = new int[1];

  private final CRC32C lastBlock = new CRC32C();

  private volatile Tail tail;
  private boolean cached;

  @SuppressWarnings("ArrayRecordComponent") // The hash is never compared or changed through it.
  private record Tail(int count, int bytes, byte[] hash, int lastBlockSum) {}

  /** Starts an empty segment that continues a chain, replacing whatever the file held. */
  FenceSegment(Disk.File file, byte[] hashBefore) {
    this.file = file;
    this.hashBefore = hashBefore;
    tail = new Tail(0, HEADER_BYTES, hashBefore, 0);
    file.truncate(0);
    write(Bytes.concat(FORMAT, hashBefore));
  }

  /**
   * Loads the entries that continue the chain from the hash in the file's header. It changes
   * nothing, so segments can be loaded side by side and their links checked afterwards.
   */
  FenceSegment(Disk.File file, HashCache cache, Consumer<byte[]> loadedIds) {
    this.file = file;
    byte[] bytes = file.read(0, (int) file.size());
    boolean whole = bytes.length >= HEADER_BYTES;
    // A crash can tear the format line too, so only a complete one is taken as another release's
    // version.
    if (whole
        && ANY_FORMAT.matcher(new String(bytes, 0, HEADER_BYTES, US_ASCII)).lookingAt()
        && !startsWith(bytes, FORMAT)) {
      throw new IllegalStateException("The fence log was written by a later release");
    }
    whole &= startsWith(bytes, FORMAT);
    hashBefore = whole ? Arrays.copyOfRange(bytes, FORMAT.length, HEADER_BYTES) : new byte[0];
    tail = new Tail(0, HEADER_BYTES, hashBefore, 0);
    if (whole) {
      checksum.update(bytes);
      Optional<byte[]> vouched = cache.linksFor(checksum);
      if (vouched.isPresent()) {
        Io.run(() -> loadCached(bytes, vouched.get(), loadedIds));
      } else {
        Io.run(() -> loadAndCheck(bytes, loadedIds));
      }
    }
  }

  boolean follows(byte[] hash) {
    return Arrays.equals(hashBefore, hash);
  }

  /** Drops whatever follows the entries that were loaded. */
  void cutTail() {
    file.truncate(tail.bytes);
  }

  /** Saves the hashes of a full segment, unless it was loaded with a cache that fits. */
  void cacheHashes(Disk disk, String name) {
    if (!cached) {
      HashCache.write(disk, name, links, checksum);
      cached = true;
    }
  }

  boolean isCached() {
    return cached;
  }

  int count() {
    return tail.count;
  }

  byte[] hash() {
    return tail.hash;
  }

  Disk.File file() {
    return file;
  }

  /** Appends the batch's fences from one index up to, not including, another. */
  void append(FenceBatch batch, int from, int to) {
    byte[] buffer = new byte[(to - from) * FenceCodec.MAX_RECORD_BYTES];
    CodedOutputStream out = CodedOutputStream.newInstance(buffer);
    Tail start = tail;
    int count = start.count;
    Io.run(
        () -> {
          for (int i = from; i < to; i++) {
            if ((count + i - from) % BLOCK == 0) {
              beginBlock(
                  count + i - from, start.bytes + out.getTotalBytesWritten(), batch.links[i]);
            }
            int check = Ints.fromByteArray(batch.links[i + 1]);
            FenceCodec.write(batch.ids[i], batch.fences.get(i).getGeneration(), check, out);
          }
        });
    write(Arrays.copyOf(buffer, out.getTotalBytesWritten()));
    int end = start.bytes + out.getTotalBytesWritten();
    int sum = sumBlocks(buffer, start.bytes, end, count, count + to - from);
    tail = new Tail(count + to - from, end, batch.links[to], sum);
  }

  /** Reads {@code count} entries, at least one, from the index {@code first}, counted from 0. */
  List<Fence> read(int first, int count) {
    Tail end = tail;
    int nextBlock = (first + count - 1) / BLOCK + 1;
    int from = offsets[first / BLOCK];
    int to = nextBlock * BLOCK < end.count ? offsets[nextBlock] : end.bytes;
    byte[] blocks = file.read(from, to - from);
    for (int block = first / BLOCK; block < nextBlock; block++) {
      boolean last = (block + 1) * BLOCK >= end.count;
      int blockEnd = last ? end.bytes : offsets[block + 1];
      int found = Checksum.of(ByteBuffer.wrap(blocks), offsets[block] - from, blockEnd - from);
      if (found != (last ? end.lastBlockSum : blockSums[block])) {
        throw new UncheckedIOException(new IOException("The fence log is damaged on disk"));
      }
    }
    CodedInputStream in = CodedInputStream.newInstance(blocks);
    List<Fence> fences = new ArrayList<>(count);
    Io.run(
        () -> {
          for (int i = 0; i < first % BLOCK; i++) {
            FenceCodec.skip(in);
          }
          while (fences.size() < count) {
            fences.add(FenceCodec.read(in));
          }
        });
    return fences;
  }

  /** The chain's hash through the entry at {@code index}. */
  byte[] hashThrough(int index) {
    int at = index / BLOCK * FenceChain.HASH_BYTES;
    byte[] before = Arrays.copyOfRange(links, at, at + FenceChain.HASH_BYTES);
    return new FenceBatch(before, read(index - index % BLOCK, index % BLOCK + 1)).end();
  }

  private void write(byte[] bytes) {
    file.append(bytes);
    checksum.update(bytes);
  }

  private void loadCached(byte[] bytes, byte[] vouched, Consumer<byte[]> loadedIds)
      throws IOException {
    CodedInputStream in = CodedInputStream.newInstance(bytes);
    in.skipRawBytes(HEADER_BYTES);
    int[] starts = new int[BLOCKS];
    for (int i = 0; i < CAPACITY; i++) {
      if (i % BLOCK == 0) {
        starts[i / BLOCK] = in.getTotalBytesRead();
      }
      loadedIds.accept(FenceCodec.readId(in));
      in.readUInt64();
      in.readFixed32();
    }
    offsets = starts;
    blockSums = new int[BLOCKS];
    links = vouched;
    cached = true;
    endAt(bytes, CAPACITY, in.getTotalBytesRead());
  }

  private void loadAndCheck(byte[] bytes, Consumer<byte[]> loadedIds) throws IOException {
    CodedInputStream in = CodedInputStream.newInstance(bytes);
    in.skipRawBytes(HEADER_BYTES);
    FenceChain chain = new FenceChain(hashBefore);
    int count = 0;
    int end = HEADER_BYTES;
    try {
      while (count < CAPACITY && !in.isAtEnd()) {
        if (count % BLOCK == 0) {
          beginBlock(count, end, chain.hash());
        }
        byte[] id = FenceCodec.readId(in);
        if (chain.add(id, in.readUInt64()) != in.readFixed32()) {
          break;
        }
        count++;
        end = in.getTotalBytesRead();
        loadedIds.accept(id);
      }
    } catch (InvalidProtocolBufferException torn) {
      // A crash cut the last record short.
    }
    checksum.reset();
    checksum.update(bytes, 0, end);
    // The chain may have taken in a torn record, so its hash is worked out again from the file.
    endAt(bytes, count, end);
  }

  private void endAt(byte[] loaded, int count, int end) {
    int sum = sumBlocks(loaded, 0, end, 0, count);
    tail = new Tail(count, end, hashBefore, sum);
    tail = count == 0 ? tail : new Tail(count, end, hashThrough(count - 1), sum);
  }

  /**
   * Adds new entries, which fill the file from one offset to another, to their blocks' checksums.
   * Returns the last block's.
   */
  private int sumBlocks(byte[] bytes, int start, int end, int firstEntry, int endEntry) {
    for (int block = firstEntry / BLOCK; block * BLOCK < endEntry; block++) {
      if (block * BLOCK >= firstEntry) {
        lastBlock.reset();
      }
      int from = Math.max(offsets[block], start);
      int to = (block + 1) * BLOCK < endEntry ? offsets[block + 1] : end;
      lastBlock.update(bytes, from - start, to - from);
      blockSums[block] = (int) lastBlock.getValue();
    }
    return (int) lastBlock.getValue();
  }

  private void beginBlock(int index, int offset, byte[] hashBefore) {
    int block = index / BLOCK;
    if (block == offsets.length) {
      offsets = Arrays.copyOf(offsets, 2 * block);
      blockSums = Arrays.copyOf(blockSums, 2 * block);
      links = Arrays.copyOf(links, 2 * links.length);
    }
    // Readers learn of the block through the tail, which is written afterwards.
    offsets[block] = offset;
    System.arraycopy(hashBefore, 0, links, block * FenceChain.HASH_BYTES, FenceChain.HASH_BYTES);
  }

  private static boolean startsWith(byte[] bytes, byte[] prefix) {
    return bytes.length >= prefix.length
        && Arrays.equals(bytes, 0, prefix.length, prefix, 0, prefix.length);
  }
}
