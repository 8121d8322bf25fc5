package dev.cenotaph.participant;

import dev.cenotaph.core.Disk;
import dev.cenotaph.core.RecordFile;
import dev.cenotaph.protocol.v1.RefusalBatch;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Optional;

/**
 * Audit events that are durable here but not yet in the audit log. One thread uses it. A restart
 * ships them all again, and the audit log keeps each once.
 */
final class Spool implements AutoCloseable {
  private final RecordFile file;
  private long next;
  private long afterNext;

  /** Where the durable records end. A failed append may leave bytes beyond. */
  private volatile long end;

  Spool(Disk disk) {
    file = new RecordFile(disk.open("spool"), "audit spool", 1);
    next = file.start();
    end = file.end();
  }

  /** Any thread may ask. */
  long bytes() {
    return end - file.start();
  }

  void add(RefusalBatch batch) {
    if (file.end() != end) {
      file.cutTo(end);
    }
    file.appendDurably(batch.toByteArray());
    end = file.end();
  }

  /** The oldest batch not yet shipped. When there is none, the file is emptied. */
  Optional<RefusalBatch> oldest() throws IOException {
    if (next == end) {
      next = file.start();
      end = next;
      file.cutTo(next);
      return Optional.empty();
    }
    byte[] record = file.read(next);
    if (record == null) {
      throw new UncheckedIOException(new IOException("The audit spool is damaged at " + next));
    }
    afterNext = RecordFile.after(next, record);
    return Optional.of(RefusalBatch.parseFrom(record));
  }

  /** Passes over the batch that {@link #oldest} gave last. */
  void shipped() {
    next = afterNext;
  }

  @Override
  public void close() {
    file.close();
  }
}
