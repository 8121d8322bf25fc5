package dev.cenotaph.core;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.primitives.Bytes;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.cenotaph.protocol.v1.Fence;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.regex.Pattern;

/**
 * One file of the fence log. It remembers the offset and hash at the start of every block of 64
 * entries, so that any entry or hash costs one short read. One thread appends; any may read what
 * has been appended.
 */
final class FenceSegment {
  static final int CAPACITY = 1 << 18;

  private static final int BLOCK = 64;
  private static final Pattern ANY_FORMAT = Pattern.compile("cenotaph fences \\d+\n");
  private static final byte[] FORMAT = "cenotaph fences 1\n".getBytes(US_ASCII);

  /** The format line, then the chain's hash before the first entry. */
  private static final int HEADER_BYTES = FORMAT.length + FenceChain.HASH_BYTES;

  private final Disk.File file;
  private final byte[] hashBefore;

  /** Grown by copying, so that a short log costs little. */
  private volatile Block[] blocks = new Block[1];

  private volatile Tail tail;

  @SuppressWarnings("ArrayRecordComponent") // A hash is never compared or changed through these.
  private record Block(int offset, byte[] hashBefore) {}

  @SuppressWarnings("ArrayRecordComponent")
  private record Tail(int count, int bytes, byte[] hash) {}

  /** Starts an empty segment that continues a chain, replacing whatever the file held. */
  FenceSegment(Disk.File file, byte[] hashBefore) {
    this.file = file;
    this.hashBefore = hashBefore;
    tail = new Tail(0, HEADER_BYTES, hashBefore);
    file.truncate(0);
    file.append(Bytes.concat(FORMAT, hashBefore));
  }

  /**
   * Loads up to {@code limit} entries that continue the chain from the hash in the file's header.
   * It changes nothing, so segments can be loaded side by side and their links checked afterwards.
   */
  FenceSegment(Disk.File file, long limit, Consumer<byte[]> loadedIds) {
    this.file = file;
    byte[] bytes = file.read(0, (int) file.size());
    boolean whole = bytes.length >= HEADER_BYTES;
    // A crash can tear the format line too, so only a whole one speaks of another release.
    if (whole
        && ANY_FORMAT.matcher(new String(bytes, 0, HEADER_BYTES, US_ASCII)).lookingAt()
        && !startsWith(bytes, FORMAT)) {
      throw new IllegalStateException("The fence log was written by a later release");
    }
    whole &= startsWith(bytes, FORMAT);
    hashBefore = whole ? Arrays.copyOfRange(bytes, FORMAT.length, HEADER_BYTES) : new byte[0];
    tail = new Tail(0, HEADER_BYTES, hashBefore);
    if (whole) {
      Io.run(() -> load(bytes, Math.min(limit, CAPACITY), loadedIds));
    }
  }

  boolean follows(byte[] hash) {
    return Arrays.equals(hashBefore, hash);
  }

  /** Drops whatever follows the entries that were loaded. */
  void cutTail() {
    file.truncate(tail.bytes);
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

  void append(List<Fence> fences) {
    byte[] buffer = new byte[fences.size() * FenceCodec.MAX_RECORD_BYTES];
    CodedOutputStream out = CodedOutputStream.newInstance(buffer);
    Tail start = tail;
    FenceChain chain = new FenceChain(start.hash);
    int count = start.count;
    for (Fence fence : fences) {
      beginRecord(count++, start.bytes + out.getTotalBytesWritten(), chain);
      byte[] id = fence.getSubject().getBytes(ISO_8859_1);
      int check = chain.add(id, fence.getGeneration());
      Io.run(() -> FenceCodec.write(id, fence.getGeneration(), check, out));
    }
    file.append(Arrays.copyOf(buffer, out.getTotalBytesWritten()));
    tail = new Tail(count, start.bytes + out.getTotalBytesWritten(), chain.hash());
  }

  /** Reads {@code count} entries, at least one, from the index {@code first}, counted from 0. */
  List<Fence> read(int first, int count) {
    Tail end = tail;
    int nextBlock = (first + count - 1) / BLOCK + 1;
    int from = blocks[first / BLOCK].offset;
    int to = nextBlock * BLOCK < end.count ? blocks[nextBlock].offset : end.bytes;
    CodedInputStream in = CodedInputStream.newInstance(file.read(from, to - from));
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
    return FenceChain.after(
        blocks[index / BLOCK].hashBefore, read(index - index % BLOCK, index % BLOCK + 1));
  }

  private void load(byte[] bytes, long limit, Consumer<byte[]> loadedIds) throws IOException {
    CodedInputStream in = CodedInputStream.newInstance(bytes);
    in.skipRawBytes(HEADER_BYTES);
    FenceChain chain = new FenceChain(hashBefore);
    int count = 0;
    int end = HEADER_BYTES;
    try {
      while (count < limit && !in.isAtEnd()) {
        beginRecord(count, end, chain);
        byte[] id = FenceCodec.readId(in).getBytes(ISO_8859_1);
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
    // The chain may have taken in a torn record, so its hash is worked out again from the file.
    tail = new Tail(count, end, hashBefore);
    tail = count == 0 ? tail : new Tail(count, end, hashThrough(count - 1));
  }

  private void beginRecord(int index, int offset, FenceChain chain) {
    if (index % BLOCK == 0) {
      int block = index / BLOCK;
      Block[] grown = block < blocks.length ? blocks : Arrays.copyOf(blocks, 2 * block);
      grown[block] = new Block(offset, chain.hash());
      blocks = grown;
    }
  }

  private static boolean startsWith(byte[] bytes, byte[] prefix) {
    return bytes.length >= prefix.length
        && Arrays.equals(bytes, 0, prefix.length, prefix, 0, prefix.length);
  }
}
