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
 *   <li>The writer's loop logs all the frames that wait for it, and has them synced together. While
 *       several wait, no further frame is made. So a writer that is held up gets larger frames.
 * </ol>
 */
public final class GroupCommit {
  private static final int MOST_WAITING = 3;

  /** A frame on its way to the disk, the appends that end in it, and whether followers have it. */
  private record Unsynced(FrameBuilder.Sealed sealed, List<Append> ending, boolean published) {}

  private final Appender appender;
  private final ValueFiles files;
  private final CommitQueue commits;
  private final Consumer<Frame> followers;
  private final LongConsumer written;
  private final LongConsumer syncNanos;
  private final Loop rounds;
  private final Loop writer;

  private final Queue<Append> waiting = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean framing = new AtomicBoolean();

  /** How many frames wait for the writer to publish them. No later one may pass them. */
  private final AtomicInteger unpublished = new AtomicInteger();

  // These belong to the loop of the rounds.
  private final FrameBuilder frame;
  private List<Append> encoded = new ArrayList<>();

  // These change under this object's lock, which is never held while anything else is called.
  private final Queue<Unsynced> unsynced = new ArrayDeque<>();
  private boolean awaitsWriter;
  private volatile boolean syncing;
  private volatile boolean closed;

  /** With no followers, a frame is committed by this copy's sync alone. */
  GroupCommit(
      Appender appender,
      ValueFiles files,
      CommitQueue commits,
      @Nullable Consumer<Frame> followers,
      LongConsumer written,
      LogEnvironment env) {
    this.appender = appender;
    this.files = files;
    this.commits = commits;
    this.written = written;
    this.followers = followers == null ? frame -> {} : followers;
    if (followers == null) {
      commits.replicated(Long.MAX_VALUE);
    }
    rounds = env.rounds();
    writer = env.writer();
    syncNanos = env.syncNanos();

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
      wakeRounds();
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
      if (!closed) {
        closed = true;
        writer.execute(appender::finishSyncs);
      }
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
    // The disk may have hung, and these callers must not wait for it.
    for (Unsynced dropped : dropUnsynced()) {
      dropped.ending().forEach(append -> append.abandoned(true));
    }
    return commits.abandon();
  }

  /** Whether every frame so far is committed. */
  public boolean isSettled() {
    return !isWriting() && commits.isEmpty();
  }

  /** Whether records are waiting for this copy's disk, or on their way to it. */
  public boolean isWriting() {
    return framing.get() || syncing || appender.offset() < appender.written();
  }

  private void wakeRounds() {
    rounds.execute(() -> Io.run(this::makeFrame));
  }

  private void makeFrame() throws IOException {
    if (mustAwaitWriter()) {
      return;
    }
    for (Append next; !frame.hasEnough() && (next = waiting.poll()) != null; ) {
      if (closed) {
        next.abandoned(false);
      } else {
        encode(next);
      }
    }
    if (!encoded.isEmpty()) {
      send();
    }
    framing.set(false);
    if (!waiting.isEmpty() && framing.compareAndSet(false, true)) {
      wakeRounds();
    }
  }

  private synchronized boolean mustAwaitWriter() {
    awaitsWriter = unsynced.size() >= MOST_WAITING;
    return awaitsWriter;
  }

  private void encode(Append append) throws IOException {
    long fencePosition = append.fencePosition();
    for (int i = 0, size = append.size(); i < size; i++) {
      if (frame.isFull()) {
        send();
      }
      frame.judgedAt(fencePosition);
      append.encode(i, frame);
    }
    encoded.add(append);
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
      for (List<Unsynced> next = nextToSync(); !next.isEmpty(); next = nextToSync()) {
        sync(next);
      }
      // A busy log needs no marks, because each frame shows that the one before was synced.
      appender.markSynced();
    } while (hasMoreToSync());
  }

  /** Moving an upload in takes a sync of its own, for which the frames before it do not wait. */
  private synchronized List<Unsynced> nextToSync() {
    List<Unsynced> next = new ArrayList<>(MOST_WAITING);
    while (!unsynced.isEmpty()
        && (next.isEmpty() || unsynced.element().sealed().staged().isEmpty())) {
      next.add(unsynced.remove());
    }
    if (awaitsWriter && unsynced.size() < MOST_WAITING) {
      awaitsWriter = false;
      wakeRounds();
    }
    return next;
  }

  private synchronized List<Unsynced> dropUnsynced() {
    List<Unsynced> dropped = List.copyOf(unsynced);
    unsynced.clear();
    return dropped;
  }

  private synchronized boolean hasMoreToSync() {
    syncing = !unsynced.isEmpty();
    return syncing;
  }

  private void sync(List<Unsynced> together) throws IOException {
    List<Frame> frames = new ArrayList<>(together.size());
    List<Records> records = new ArrayList<>(together.size());
    for (Unsynced next : together) {
      frames.add(next.sealed().frame());
      records.add(queueForCommit(next));
    }
    long offset = frames.get(frames.size() - 1).last();
    long began = writer.nanos();
    appender.append(
        frames,
        stored -> {
          written.accept(offset);
          for (int i = 0; i < stored.size(); i++) {
            records.get(i).storedAs(List.of(stored.get(i)));
          }
        },
        () -> {
          syncNanos.accept(writer.nanos() - began);
          commits.synced(offset);
          markIfIdle();
        });
  }

  private void markIfIdle() {
    if (!syncing) {
      appender.markSynced();
    }
  }

  private Records queueForCommit(Unsynced next) throws IOException {
    for (FrameBuilder.Staged staged : next.sealed().staged()) {
      files.adopt(staged.value(), staged.offset());
    }
    Frame made = next.sealed().frame();
    Records records = Records.own(made, files);
    commits.add(new CommitQueue.Entry(made.last(), records, next.ending()));
    if (!next.published()) {
      followers.accept(made);
      unpublished.decrementAndGet();
    }
    return records;
  }
}
