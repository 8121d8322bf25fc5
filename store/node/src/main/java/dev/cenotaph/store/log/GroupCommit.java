package dev.cenotaph.store.log;

import dev.cenotaph.core.Io;
import dev.cenotaph.core.Loop;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Writes one epoch of a log, in two steps that overlap. Callers bound what they have waiting. Any
 * thread may call.
 *
 * <ol>
 *   <li>The loop of the rounds makes one frame of all that is waiting, and sends it to the
 *       followers. It never waits for the disk.
 *   <li>The writer's loop logs all the frames that are ready, with one write and one sync. So a
 *       slow disk gets fewer and larger syncs, and delays no follower.
 * </ol>
 */
public final class GroupCommit {
  /** A frame on its way to the disk, the appends that end in it, and whether followers have it. */
  private record Unsynced(FrameBuilder.Sealed sealed, List<Append> ending, boolean published) {}

  private final Appender appender;
  private final ValueFiles files;
  private final CommitQueue commits;
  private final Consumer<Frame> followers;
  private final LongConsumer syncNanos;
  private final Loop rounds;
  private final Loop writer;
  private final int bytesPerSync;
  private final Queue<Append> waiting = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean framing = new AtomicBoolean();

  /** How many frames wait for the writer to publish them. No later one may pass them. */
  private final AtomicInteger unpublished = new AtomicInteger();

  // These belong to the loop of the rounds.
  private final FrameBuilder frame;
  private List<Append> encoded = new ArrayList<>();

  // These change under this object's lock, which is never held while anything else is called.
  private final Queue<Unsynced> unsynced = new ArrayDeque<>();
  private volatile boolean syncing;
  private volatile boolean closed;

  /** With no followers, a frame is committed by this copy's sync alone. */
  GroupCommit(
      Appender appender,
      ValueFiles files,
      CommitQueue commits,
      @Nullable Consumer<Frame> followers,
      LogEnvironment env) {
    this.appender = appender;
    this.files = files;
    this.commits = commits;
    this.followers = followers == null ? frame -> {} : followers;
    if (followers == null) {
      commits.replicated(Long.MAX_VALUE);
    }
    rounds = env.rounds();
    writer = env.writer();
    syncNanos = env.syncNanos();
    bytesPerSync = env.sizes().frameBytes();
    frame = new FrameBuilder(env.sizes(), appender.offset());
    // The first task marks the end that this start found as synced.
    wakeWriter();
  }

  /** Queues records, in the order of the calls. */
  public void append(Append append) {
    waiting.add(append);
    if (closed) {
      close();
    } else if (!framing.get() && framing.compareAndSet(false, true)) {
      rounds.execute(() -> Io.run(this::makeFrames));
    }
  }

  /** Says that a follower which counts has synced the log up to here. */
  public void replicated(long offset) {
    commits.replicated(offset);
  }

  /**
   * Takes no more records. Those that are being logged can still commit, and a task that the
   * writer's loop is given after this call finds them all synced.
   */
  public void close() {
    synchronized (this) {
      closed = true;
    }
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
    return !isWriting() && commits.isEmpty();
  }

  /** Whether records are waiting for this copy's disk, or on their way to it. */
  public boolean isWriting() {
    return framing.get() || syncing;
  }

  private void makeFrames() throws IOException {
    // The loop has other work, so a turn ends with the append that fills a frame.
    boolean filled = false;
    for (Append next; !filled && (next = waiting.poll()) != null; ) {
      if (closed) {
        next.abandoned(false);
      } else {
        filled = encode(next);
      }
    }
    if (!encoded.isEmpty()) {
      send();
    }
    framing.set(false);
    if (!waiting.isEmpty() && framing.compareAndSet(false, true)) {
      rounds.execute(() -> Io.run(this::makeFrames));
    }
  }

  /** Says whether that filled a frame. */
  private boolean encode(Append append) throws IOException {
    boolean filled = false;
    long fencePosition = append.fencePosition();
    for (int i = 0, size = append.size(); i < size; i++) {
      if (frame.isFull()) {
        send();
        filled = true;
      }
      frame.judgedAt(fencePosition);
      append.encode(i, frame);
    }
    encoded.add(append);
    return filled;
  }

  private void send() {
    FrameBuilder.Sealed sealed = frame.seal();
    List<Append> ending = encoded;
    encoded = new ArrayList<>(ending.size());
    // Moving an upload's value into the log takes a sync, so the writer publishes such a frame.
    boolean publishes = !closed && sealed.staged().isEmpty() && unpublished.get() == 0;
    if (publishes) {
      followers.accept(sealed.frame());
    } else {
      unpublished.incrementAndGet();
    }
    if (!handToWriter(new Unsynced(sealed, ending, publishes))) {
      ending.forEach(append -> append.abandoned(true));
    }
  }

  private synchronized boolean handToWriter(Unsynced next) {
    if (!closed) {
      unsynced.add(next);
      wakeWriter();
    }
    return !closed;
  }

  private synchronized void wakeWriter() {
    if (!syncing) {
      syncing = true;
      writer.execute(() -> Io.run(this::syncAll));
    }
  }

  /** A failure ends the process, since nothing can be known of a write whose sync failed. */
  private void syncAll() throws IOException {
    do {
      for (List<Unsynced> group = nextGroup(); !group.isEmpty(); group = nextGroup()) {
        sync(group);
      }
      // A busy log needs no marks, because each frame shows that the one before was synced.
      appender.markSynced();
    } while (hasMoreToSync());
  }

  private synchronized List<Unsynced> nextGroup() {
    List<Unsynced> group = new ArrayList<>();
    for (int bytes = 0; bytes < bytesPerSync && !unsynced.isEmpty(); ) {
      FrameBuilder.Sealed next = unsynced.element().sealed();
      if (!group.isEmpty() && !next.staged().isEmpty()) {
        // Earlier frames do not wait while an upload is moved in.
        break;
      }
      bytes += next.frame().records().size();
      group.add(unsynced.remove());
    }
    return group;
  }

  private synchronized boolean hasMoreToSync() {
    syncing = !unsynced.isEmpty();
    return syncing;
  }

  private void sync(List<Unsynced> group) throws IOException {
    List<Frame> frames = new ArrayList<>(group.size());
    for (Unsynced next : group) {
      for (FrameBuilder.Staged staged : next.sealed().staged()) {
        files.adopt(staged.value(), staged.offset());
      }
      Frame each = next.sealed().frame();
      commits.add(new CommitQueue.Entry(each.last(), new OwnRecords(each, files), next.ending()));
      frames.add(each);
      if (!next.published()) {
        followers.accept(each);
        unpublished.decrementAndGet();
      }
    }
    long offset = frames.get(frames.size() - 1).last();
    long began = writer.nanos();
    appender.append(frames);
    syncNanos.accept(writer.nanos() - began);
    commits.synced(offset);
  }
}
