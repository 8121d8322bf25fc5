package dev.cenotaph.store.log;

import com.google.protobuf.CodedOutputStream;
import dev.cenotaph.core.Io;
import dev.cenotaph.core.Loop;
import dev.cenotaph.engines.Change;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongConsumer;

/**
 * Encodes all that is waiting straight into one buffer, and commits that with one write and one
 * sync. One task goes on for as long as there are records, so a busy log wakes no thread. Callers
 * bound what they have waiting.
 */
final class GroupCommit {
  private final Appender appender;
  private final ValueFiles files;
  private final ChangeSink sink;
  private final LongConsumer syncNanos;
  private final Queue<Append> waiting = new ConcurrentLinkedQueue<>();
  private final Loop loop;
  private final int frameBytes;
  private final AtomicBoolean draining = new AtomicBoolean();
  private volatile long durableOffset;

  private final byte[] buffer;
  private final List<Append> encoded = new ArrayList<>();
  private List<Change> changes = new ArrayList<>();
  private CodedOutputStream out;
  private long offset;
  private long fencePosition;

  GroupCommit(
      Appender appender, long offset, ValueFiles files, ChangeSink sink, LogEnvironment env) {
    this.appender = appender;
    this.offset = offset;
    this.files = files;
    this.sink = sink;
    durableOffset = offset;
    loop = env.writer();
    syncNanos = env.syncNanos();
    frameBytes = env.sizes().frameBytes();
    buffer = new byte[frameBytes + env.sizes().recordBytes()];
    out = emptyFrame();
    // The first task marks the end that this start found as synced.
    wake();
  }

  void submit(Append append) {
    waiting.add(append);
    wake();
  }

  private void wake() {
    if (!draining.get() && draining.compareAndSet(false, true)) {
      loop.execute(() -> Io.run(this::drain));
    }
  }

  Appender appender() {
    return appender;
  }

  long durableOffset() {
    return durableOffset;
  }

  /** A failure ends the process, since nothing can be known of a write whose sync failed. */
  private void drain() throws IOException {
    do {
      while (!waiting.isEmpty()) {
        for (Append next = waiting.poll(); next != null; next = waiting.poll()) {
          encode(next);
        }
        commit();
      }
      // A busy log needs no marks, because each frame shows that the one before was synced.
      appender.markSynced();
      draining.set(false);
    } while (!waiting.isEmpty() && draining.compareAndSet(false, true));
  }

  private void encode(Append append) throws IOException {
    fencePosition = Math.max(fencePosition, append.fencePosition());
    for (int i = 0, size = append.size(); i < size; i++) {
      if (out.getTotalBytesWritten() >= frameBytes) {
        commit();
      }
      changes.add(RecordCodec.encode(append.record(i, offset + 1), offset, out, files));
      offset++;
    }
    encoded.add(append);
  }

  private void commit() {
    long began = loop.nanos();
    appender.append(buffer, out.getTotalBytesWritten(), offset, fencePosition);
    syncNanos.accept(loop.nanos() - began);
    durableOffset = offset;
    // The engine's queue comes first, so that a read sent after an answer waits for the records.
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
}
