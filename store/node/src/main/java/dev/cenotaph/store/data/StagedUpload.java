package dev.cenotaph.store.data;

import com.google.common.io.ByteStreams;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.cenotaph.core.BulkFiles;
import dev.cenotaph.engines.Value;
import dev.cenotaph.participant.Tombstones;
import dev.cenotaph.protocol.Limits;
import dev.cenotaph.store.Upload;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.CRC32C;
import java.util.zip.CheckedOutputStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** Gathers a value in memory while it fits in a log frame, and in a side file after that. */
public final class StagedUpload implements Upload, Staging.Open {
  private final Staging staging;
  private final String subject;
  private final long generation;
  private final long limitBytes;
  private Path path;
  private ByteString small = ByteString.EMPTY;
  private @Nullable CheckedOutputStream file;
  private long size;
  private boolean erased;

  public StagedUpload(Staging staging, String subject, long generation, long limitBytes) {
    this.staging = staging;
    this.subject = subject;
    this.generation = generation;
    this.limitBytes = limitBytes;
    path = staging.newPath();
    staging.opened(this);
  }

  @Override
  public synchronized boolean append(ByteString piece) throws IOException {
    if (size + piece.size() > limitBytes) {
      return false;
    }
    size += piece.size();
    if (erased) {
      return true;
    }
    small = small.concat(piece);
    if (size > Limits.VALUE_BYTES) {
      staging.claim(small.size());
      file = staging.onDisk(this::spill);
      small = ByteString.EMPTY;
    }
    return true;
  }

  private CheckedOutputStream spill() throws IOException {
    if (file == null) {
      file = new CheckedOutputStream(BulkFiles.createForCaller(path), new CRC32C());
    }
    small.writeTo(file);
    return file;
  }

  @Override
  public synchronized Value finish() throws IOException {
    if (file == null) {
      return new Value.InMemory(small);
    }
    CheckedOutputStream whole = file;
    Value.InFile value =
        staging.onDisk(
            () -> {
              whole.close();
              return Staging.seal(path, (int) whole.getChecksum().getValue());
            });
    file = null;
    path = value.file();
    return value;
  }

  public String subject() {
    return subject;
  }

  public long generation() {
    return generation;
  }

  /** Part of a value that is in a file. Any thread may call. It fails once that file has gone. */
  public ByteString read(long from, int length) throws IOException {
    byte[] bytes = new byte[length];
    try (InputStream in = open()) {
      in.skipNBytes(from);
      ByteStreams.readFully(in, bytes);
    }
    return UnsafeByteOperations.unsafeWrap(bytes);
  }

  private synchronized InputStream open() throws IOException {
    return Files.newInputStream(path);
  }

  /**
   * An erased upload goes on as an empty value, so that the gate refuses it and the refusal is
   * audited.
   */
  @Override
  public synchronized void purge(Tombstones tombstones) {
    if (tombstones.cover(subject, generation)) {
      erased = true;
      small = ByteString.EMPTY;
      close();
    }
  }

  @Override
  public synchronized void close() {
    staging.closed(this);
    if (file != null) {
      try {
        file.close();
      } catch (IOException e) {
        LoggerFactory.getLogger(StagedUpload.class)
            .warn("Cannot close a discarded value: {}", e.toString());
      }
      file = null;
      Staging.discard(path);
    }
  }
}
