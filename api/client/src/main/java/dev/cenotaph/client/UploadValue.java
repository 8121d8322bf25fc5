package dev.cenotaph.client;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;

/** An upload's value in pieces, which can be asked for again from the first. Not thread-safe. */
interface UploadValue extends AutoCloseable {
  int PIECE_BYTES = 256 << 10;

  static UploadValue of(ByteString value) {
    return index -> {
      int from = index * PIECE_BYTES;
      return value.substring(from, Math.min(value.size(), from + PIECE_BYTES));
    };
  }

  static UploadValue of(InputStream value) {
    return new Streamed(value, Streamed.JVM_ROOM);
  }

  /** Pieces are asked for in order. The first that is short, or empty, is the last. */
  ByteString piece(int index) throws IOException;

  /** Whether the pieces that have been given can be given again. */
  default boolean repeatable() {
    return true;
  }

  @Override
  default void close() {}

  /** Keeps the pieces in memory. A temporary file would leave personal data on the app's disk. */
  final class Streamed implements UploadValue {
    private static final Semaphore JVM_ROOM =
        new Semaphore((int) Math.min(1 << 20, Runtime.getRuntime().maxMemory() / 4 / PIECE_BYTES));

    private final InputStream source;
    private final Semaphore room;
    private final List<ByteString> kept = new ArrayList<>();
    private boolean repeatable = true;

    /** {@code room} has a permit for each piece that may be kept. */
    Streamed(InputStream source, Semaphore room) {
      this.source = source;
      this.room = room;
    }

    @Override
    public ByteString piece(int index) throws IOException {
      if (index < kept.size()) {
        return kept.get(index);
      }
      ByteString piece = UnsafeByteOperations.unsafeWrap(source.readNBytes(PIECE_BYTES));
      if (repeatable && room.tryAcquire()) {
        kept.add(piece);
      } else {
        close();
      }
      return piece;
    }

    @Override
    public boolean repeatable() {
      return repeatable;
    }

    @Override
    public void close() {
      repeatable = false;
      room.release(kept.size());
      kept.clear();
    }
  }
}
