package dev.cenotaph.store;

import com.google.protobuf.ByteString;
import dev.cenotaph.engines.Value;
import java.io.IOException;
import java.nio.file.Path;

/**
 * One value that arrives in pieces. Past 1 MiB it goes to a file, so every method may block. One
 * thread calls at a time.
 */
public interface Upload extends AutoCloseable {
  /** The disk has no room for the value. Nothing else has failed, so it may be sent again later. */
  final class NoRoom extends IOException {
    private static final long serialVersionUID = 1;

    public NoRoom(Path folder) {
      super(
          "The disk of " + folder + " is nearly full, so only deletes are taken. Free some space");
    }
  }

  /** Adds a piece, or returns false if that would pass the store's limit on a value's size. */
  boolean append(ByteString piece) throws IOException;

  /** Syncs the value, which must then be passed to {@link Store#write} exactly once. */
  Value finish() throws IOException;

  /** Discards the value, unless it was finished. */
  @Override
  void close();
}
