package dev.cenotaph.store.log;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.CodedOutputStream;
import dev.cenotaph.core.Fatal;
import dev.cenotaph.engines.Change;
import dev.cenotaph.protocol.Limits;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongConsumer;

/**
 * The log's thread. It encodes all that is waiting straight into one buffer, and commits that with
 * one write and one sync. Callers bound what they have waiting.
 */
final class GroupCommit implements Closeable {
  /** A frame ends with the record that takes it past this size. */
  private static final int FRAME_BYTES = 2 << 20;

  private static final int MAX_RECORD_BYTES = Limits.VALUE_BYTES + 1024;

  private final Appender appender;
  private final ValueFiles files;
  private final ChangeSink sink;
  private final LongConsumer syncNanos;
  private final Queue<Append> waiting = new ConcurrentLinkedQueue<>();
  private final Thread thread = new Thread(this::run, "log");
  private volatile boolean closing;
  private volatile long durableOffset;

  private final byte[] buffer = new byte[FRAME_BYTES + MAX_RECORD_BYTES];
  private final List<Append> encoded = new ArrayList<>();
  private List<Change> changes = new ArrayList<>();
  private CodedOutputStream out = emptyFrame();
  private long offset;
  private long fencePosition;

  GroupCommit(
      Appender appender, long offset, ValueFiles files, ChangeSink sink, LongConsumer syncNanos) {
    this.syncNanos = syncNanos;
    this.appender = appender;
    this.offset = offset;
    this.files = files;
    this.sink = sink;
    durableOffset = offset;
    thread.setDaemon(true);
    thread.start();
  }

  void submit(Append append) {
    waiting.add(append);
    LockSupport.unpark(thread);
  }

  Appender appender() {
    return appender;
  }

  long durableOffset() {
    return durableOffset;
  }

  private void run() {
    try {
      while (true) {
        Append next = waiting.poll();
        if (next != null) {
          encode(next);
        } else if (!changes.isEmpty()) {
          commit();
        } else if (closing) {
          appender.markSynced();
          return;
        } else {
          // A busy log needs no marks, because each frame vouches for the one before.
          appender.markSynced();
          LockSupport.park(this);
        }
      }
    } catch (IOException | RuntimeException | Error e) {
      Fatal.halt("Cannot write the log", e);
    }
  }

  private void encode(Append append) throws IOException {
    fencePosition = Math.max(fencePosition, append.fencePosition());
    for (int i = 0, size = append.size(); i < size; i++) {
      if (out.getTotalBytesWritten() >= FRAME_BYTES) {
        commit();
      }
      changes.add(RecordCodec.encode(append.record(i, offset + 1), offset, out, files));
      offset++;
    }
    encoded.add(append);
  }

  private void commit() throws IOException {
    long began = System.nanoTime();
    appender.append(buffer, out.getTotalBytesWritten(), offset, fencePosition);
    syncNanos.accept(System.nanoTime() - began);
    durableOffset = offset;
    // The engine's queue gets the records first, so that a read sent after an answer waits for
    // them.
    CompletableFuture<Void> applied = sink.apply(changes, offset);
    for (Append append : encoded) {
      append.synced(applied);
    }
    encoded.clear();
    changes = new ArrayList<>();
    out = emptyFrame();
  }

  private CodedOutputStream emptyFrame() {
    int start = SegmentFile.FRAME_HEADER_BYTES;
    return CodedOutputStream.newInstance(
        buffer, start, buffer.length - start - SegmentFile.ALIGNMENT);
  }

  /** Commits what is waiting, and stops. */
  @Override
  public void close() throws IOException {
    closing = true;
    LockSupport.unpark(thread);
    Uninterruptibles.joinUninterruptibly(thread);
    appender.close();
  }
}
