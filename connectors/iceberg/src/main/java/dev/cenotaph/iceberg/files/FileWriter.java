package dev.cenotaph.iceberg.files;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import org.apache.iceberg.io.PositionOutputStream;

/** A stream into a new file. Once a call has failed, {@link #close} fails too. */
final class FileWriter extends PositionOutputStream {
  private final Storage.Sink sink;
  private final OutputStream out;
  private long position;
  private boolean closed;
  private boolean sound = true;

  FileWriter(Storage.Sink sink) {
    this.sink = sink;
    out = new BufferedOutputStream(sink, 256 << 10);
  }

  @Override
  public long getPos() {
    return position;
  }

  @Override
  public void write(int one) throws IOException {
    write(new byte[] {(byte) one}, 0, 1);
  }

  @Override
  public void write(byte[] bytes, int from, int length) throws IOException {
    requireSound();
    sound = false;
    out.write(bytes, from, length);
    position += length;
    sound = true;
  }

  @Override
  public void close() throws IOException {
    if (!closed) {
      closed = true;
      try (sink) {
        requireSound();
        sound = false;
        out.flush();
      }
      sound = true;
    }
    requireSound();
  }

  private void requireSound() throws IOException {
    if (!sound) {
      throw new IOException("An earlier write failed");
    }
  }
}
