package dev.cenotaph.client;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.UnsafeByteOperations;
import dev.cenotaph.protocol.PackedWrites;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;

/**
 * Writes that leave in one message, and their bytes. A write is encoded as it is added, by the
 * thread that made it and still has it in its cache. Not thread-safe.
 */
final class PackedBatch {
  private PendingWrite[] writes = new PendingWrite[8];
  private byte[] bytes;
  private int first;
  private int end;
  private int firstByte;
  private int endByte;

  PackedBatch(int expectedBytes) {
    bytes = new byte[expectedBytes];
  }

  void add(PendingWrite pending) {
    if (bytes.length - endByte < pending.bytes) {
      bytes = Arrays.copyOf(bytes, Math.max(2 * bytes.length, endByte + pending.bytes));
    }
    if (end == writes.length) {
      writes = Arrays.copyOf(writes, 4 * end);
    }
    Write write = pending.write;
    ByteString value = write.delete() ? null : write.value();
    CodedOutputStream out = CodedOutputStream.newInstance(bytes, endByte, pending.bytes);
    try {
      PackedWrites.write(out, write.subject(), write.generation(), write.key(), value, null);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    pending.packedBytes = out.getTotalBytesWritten();
    endByte += pending.packedBytes;
    writes[end++] = pending;
  }

  int size() {
    return end - first;
  }

  int length() {
    return endByte - firstByte;
  }

  PendingWrite oldest() {
    return writes[first];
  }

  PendingWrite removeOldest() {
    firstByte += oldest().packedBytes;
    return writes[first++];
  }

  PendingWrite[] writes() {
    return Arrays.copyOfRange(writes, first, end);
  }

  ByteString packed() {
    return UnsafeByteOperations.unsafeWrap(bytes, firstByte, length());
  }
}
