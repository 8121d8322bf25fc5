package dev.cenotaph.store.log;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import dev.cenotaph.core.Io;
import dev.cenotaph.core.Loop;
import dev.cenotaph.engines.Change;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Writes one epoch of a log. It encodes all that is waiting straight into one buffer, and logs that
 * with one write and one sync. One task goes on for as long as there are records, so a busy log
 * wakes no thread. Callers bound what they have waiting. Any thread may call.
 */
public final class GroupCommit {
  private final Appender appender;
  private final ValueFiles files;
  private final CommitQueue commits;
  private final @Nullable Consumer<Frame> followers;
  private final LongConsumer syncNanos;
  private final Queue<Append> waiting = new ConcurrentLinkedQueue<>();
  private final Loop loop;
  private final int frameBytes;
  private final AtomicBoolean draining = new AtomicBoolean();
  private volatile boolean closed;

  private final byte[] buffer;
  private List<Append> encoded = new ArrayList<>();
  private List<Change> changes = new ArrayList<>();
  private CodedOutputStream out;
  private long offset;
  private long fencePosition;

  /** With no followers, a frame is committed by this copy's sync alone. */
  GroupCommit(
      Appender appender,
      ValueFiles files,
      CommitQueue commits,
      @Nullable Consumer<Frame> followers,
      LogEnvironment env) {
    this.appender = appender;
    offset = appender.offset();
    this.files = files;
    this.commits = commits;
    this.followers = followers;
    if (followers == null) {
      commits.replicated(Long.MAX_VALUE);
    }
    loop = env.writer();
    syncNanos = env.syncNanos();
    frameBytes = env.sizes().frameBytes();
    buffer = new byte[frameBytes + env.sizes().recordBytes()];
    out = emptyFrame();
    // The first task marks the end that this start found as synced.
    wake();
  }

  /** Queues records, in the order of the calls. */
  public void append(Append append) {
    waiting.add(append);
    if (closed) {
      close();
    } else {
      wake();
    }
  }

  /** Says that a follower which counts has synced the log up to here. */
  public void replicated(long offset) {
    commits.replicated(offset);
  }

  /** Takes no more records. Those that are being logged can still commit. */
  public void close() {
    closed = true;
    for (Append next = waiting.poll(); next != null; next = waiting.poll()) {
      next.abandoned(false);
    }
  }

  public boolean isClosed() {
    return closed;
  }

  /** Commits nothing more, and returns the end of what it has given to the engine. */
  public long abandon() {
    close();
    return commits.abandon();
  }

  /** Whether every frame so far is committed. */
  public boolean isSettled() {
    return !draining.get() && commits.isEmpty();
  }

  /** Whether records are waiting for this copy's disk, or on their way to it. */
  public boolean isWriting() {
    return draining.get();
  }

  private void wake() {
    if (!draining.get() && draining.compareAndSet(false, true)) {
      loop.execute(() -> Io.run(this::drain));
    }
  }

  /** A failure ends the process, since nothing can be known of a write whose sync failed. */
  private void drain() throws IOException {
    do {
      while (!waiting.isEmpty()) {
        for (Append next = waiting.poll(); next != null; next = waiting.poll()) {
          if (closed) {
            next.abandoned(false);
          } else {
            encode(next);
          }
        }
        if (!encoded.isEmpty()) {
          commit();
        }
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
    int length = out.getTotalBytesWritten();
    commits.add(new CommitQueue.Entry(offset, changes, encoded));
    if (followers != null) {
      // The followers sync while this copy does.
      ByteString records = ByteString.copyFrom(buffer, SegmentFile.FRAME_HEADER_BYTES, length);
      followers.accept(new Frame(appender.offset(), offset, fencePosition, records));
    }
    long began = loop.nanos();
    appender.append(buffer, length, offset, fencePosition);
    syncNanos.accept(loop.nanos() - began);
    commits.synced(offset);
    encoded = new ArrayList<>();
    changes = new ArrayList<>();
    out = emptyFrame();
  }

  private CodedOutputStream emptyFrame() {
    int start = SegmentFile.FRAME_HEADER_BYTES;
    return CodedOutputStream.newInstance(
        buffer, start, buffer.length - start - SegmentFile.ALIGNMENT);
  }
}
