package dev.cenotaph.protocol;

import com.google.protobuf.ByteOutput;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** The array behind a {@link ByteString}, for code that reads bytes where they lie. */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
public record ByteRange(byte[] array, int from, int to) {
  /** The caller must not change the array. It is a copy only if no one array holds the bytes. */
  public static ByteRange of(ByteString bytes) {
    var finder = new Finder();
    try {
      UnsafeByteOperations.unsafeWriteTo(bytes, finder);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    ByteRange last = finder.last;
    return last != null && last.length() == bytes.size()
        ? last
        : new ByteRange(bytes.toByteArray(), 0, bytes.size());
  }

  public int length() {
    return to - from;
  }

  /** A byte string shows its own arrays to an output, one call for each piece. */
  private static final class Finder extends ByteOutput {
    @Nullable ByteRange last;

    @Override
    public void writeLazy(byte[] array, int from, int length) {
      last = new ByteRange(array, from, from + length);
    }

    @Override
    public void writeLazy(ByteBuffer piece) {}

    @Override
    public void write(byte value) {}

    @Override
    public void write(byte[] array, int from, int length) {}

    @Override
    public void write(ByteBuffer piece) {}
  }
}
