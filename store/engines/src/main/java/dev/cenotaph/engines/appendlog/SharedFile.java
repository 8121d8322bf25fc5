package dev.cenotaph.engines.appendlog;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.OpenOption;
import java.nio.file.Path;

/**
 * A file that many threads use by position. It is not mapped, because every mapped page that a
 * reader touched would count towards the process's memory. An interrupt closes it.
 */
record SharedFile(Path path, FileChannel channel) implements Closeable {
  static SharedFile open(Path path, OpenOption... options) throws IOException {
    return new SharedFile(path, FileChannel.open(path, options));
  }

  ByteBuffer read(long position, int length) throws IOException {
    return read(position, ByteBuffer.allocate(length));
  }

  /** Fills a cleared buffer to its limit, and returns it ready for reading. */
  ByteBuffer read(long position, ByteBuffer buffer) throws IOException {
    while (buffer.hasRemaining()) {
      if (channel.read(buffer, position + buffer.position()) < 0) {
        throw FileHeader.damaged(path);
      }
    }
    return buffer.flip();
  }

  /** Writes a buffer whose position is 0. */
  void write(long position, ByteBuffer buffer) throws IOException {
    while (buffer.hasRemaining()) {
      channel.write(buffer, position + buffer.position());
    }
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }
}
