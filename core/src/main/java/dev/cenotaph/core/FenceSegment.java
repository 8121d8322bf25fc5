package dev.cenotaph.core;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.cenotaph.protocol.v1.Fence;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/**
 * One file of the fence log. It remembers the offset and hash at the start of every block of 64
 * entries, so that any entry or hash costs one short read. One thread appends; any may read what
 * has been appended.
 */
final class FenceSegment {
  static final int CAPACITY = 1 << 18;

  private static final int BLOCK = 64;
  private static final byte[] MAGIC = "cenotaph fences ".getBytes(US_ASCII);
  private static final byte[] HEADER = "cenotaph fences 1\n".getBytes(US_ASCII);

  private final Disk.File file;

  /** Grown by copying, so that a short log costs little. */
  private volatile Block[] blocks = new Block[1];

  private volatile Tail tail;

  @SuppressWarnings("ArrayRecordComponent") // A hash is never compared or changed through these.
  private record Block(int offset, byte[] hashBefore) {}

  @SuppressWarnings("ArrayRecordComponent")
  private record Tail(int count, int bytes, byte[] hash) {}

  /** Loads up to {@code limit} entries that continue the chain, and cuts off whatever follows. */
  FenceSegment(Disk.File file, byte[] hashBefore, int limit, Consumer<Fence> loaded) {
    this.file = file;
    tail = new Tail(0, HEADER.length, hashBefore);
    byte[] bytes = file.read(0, (int) file.size());
    if (startsWith(bytes, HEADER)) {
      Io.run(() -> load(bytes, limit, loaded));
      file.truncate(tail.bytes);
    } else if (bytes.length >= HEADER.length && startsWith(bytes, MAGIC)) {
      throw new IllegalStateException("The fence log was written by a later release");
    } else {
      file.truncate(0);
      file.append(HEADER);
    }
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
    Tail end = tail;
    int start = end.bytes;
    for (Fence fence : fences) {
      byte[] hash = FenceCodec.chain(end.hash, fence);
      Io.run(() -> FenceCodec.write(fence, hash, out));
      end = advance(end, start + out.getTotalBytesWritten(), hash);
    }
    file.append(Arrays.copyOf(buffer, out.getTotalBytesWritten()));
    tail = end;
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
            in.readFixed32();
          }
        });
    return fences;
  }

  /** The chain's hash through the entry at {@code index}. */
  byte[] hashThrough(int index) {
    byte[] hash = blocks[index / BLOCK].hashBefore;
    for (Fence fence : read(index - index % BLOCK, index % BLOCK + 1)) {
      hash = FenceCodec.chain(hash, fence);
    }
    return hash;
  }

  private void load(byte[] bytes, int limit, Consumer<Fence> loaded) throws IOException {
    CodedInputStream in = CodedInputStream.newInstance(bytes);
    in.skipRawBytes(HEADER.length);
    Tail end = tail;
    try {
      while (end.count < limit && !in.isAtEnd()) {
        Fence fence = FenceCodec.read(in);
        byte[] hash = FenceCodec.chain(end.hash, fence);
        if (in.readFixed32() != FenceCodec.check(hash)) {
          break;
        }
        end = advance(end, in.getTotalBytesRead(), hash);
        loaded.accept(fence);
      }
    } catch (InvalidProtocolBufferException torn) {
      // A crash cut the last record short.
    }
    tail = end;
  }

  private Tail advance(Tail end, int bytes, byte[] hash) {
    if (end.count % BLOCK == 0) {
      int block = end.count / BLOCK;
      Block[] grown = block < blocks.length ? blocks : Arrays.copyOf(blocks, 2 * block);
      grown[block] = new Block(end.bytes, end.hash);
      blocks = grown;
    }
    return new Tail(end.count + 1, bytes, hash);
  }

  private static boolean startsWith(byte[] bytes, byte[] prefix) {
    return bytes.length >= prefix.length
        && Arrays.equals(bytes, 0, prefix.length, prefix, 0, prefix.length);
  }
}
