package dev.cenotaph.store.log;

import dev.cenotaph.core.Disk;
import dev.cenotaph.core.Loop;
import dev.cenotaph.core.RecordFile;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Lets all the logs of a node share one sync. A log writes its last segment as ever, and the
 * journal syncs a copy of those bytes in its stead. A <em>checkpoint</em> syncs the segments and
 * deletes the copies. After a crash, {@link JournalFiles#replay} writes them to the segments again.
 * See journal/one-sync-for-a-node.md. Thread-safe.
 */
public final class NodeJournal implements AutoCloseable {
  /** Up to this many logs each sync by themselves, on threads of their own. */
  public static final int FEW_LOGS = 4;

  private static final Duration RETRY = Duration.ofSeconds(10);

  /**
   * What a journal needs besides its folder. It closes neither loop.
   *
   * @param allowed whether every release that may open the node's folders knows of journals
   * @param fileBytes a checkpoint begins once a file has grown to this size
   */
  public record Setting(Loop writer, Loop keeper, BooleanSupplier allowed, long fileBytes) {}

  private record Waiting(
      JournaledSegment segment,
      List<byte[]> entries,
      Consumer<@Nullable UncheckedIOException> ended) {}

  /** One file, and the segments of which it has bytes. */
  private record Part(long number, RecordFile file, Set<JournaledSegment> segments) {}

  private final Disk folder;
  private final Setting setting;
  private final AtomicInteger logs = new AtomicInteger();
  private final Queue<Waiting> waiting = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean flushIsDue = new AtomicBoolean();
  private final AtomicBoolean checkpointIsDue = new AtomicBoolean();

  /** The files on the disk, oldest first. */
  private final Queue<Part> parts = new ConcurrentLinkedQueue<>();

  /** Held for a whole checkpoint. It is taken before this object's lock, which writes hold. */
  private final Object checkpointing = new Object();

  private volatile @Nullable Part current;
  private @Nullable UncheckedIOException failure;

  /** The folder must have been {@linkplain JournalFiles#replay replayed}. */
  public NodeJournal(Disk folder, Setting setting) {
    this.folder = folder;
    this.setting = setting;
  }

  /** For the log of one shard, which may be open only once at a time. */
  public SharedSyncs of(int shard) {
    return new SharedSyncs() {
      @Override
      public void join() {
        logs.incrementAndGet();
      }

      @Override
      public Disk.File cover(Disk.File segment, long logId, long sequence) {
        return new JournaledSegment(
            NodeJournal.this, segment, new JournalFiles.Segment(shard, logId, sequence));
      }

      @Override
      public void forget() {
        NodeJournal.this.forget(name -> name.shard() == shard);
      }

      @Override
      public void forget(long sequence) {
        NodeJournal.this.forget(name -> name.shard() == shard && name.sequence() == sequence);
      }

      @Override
      public void leave() {
        logs.decrementAndGet();
        forget();
      }
    };
  }

  boolean isCrowded() {
    return logs.get() > FEW_LOGS;
  }

  boolean takesWrites() {
    return isCrowded() && setting.allowed.getAsBoolean();
  }

  /** Has entries synced soon, together with whatever else is waiting by then. */
  void add(
      JournaledSegment segment,
      List<byte[]> entries,
      Consumer<@Nullable UncheckedIOException> ended) {
    waiting.add(new Waiting(segment, entries, ended));
    if (!flushIsDue.get() && !flushIsDue.getAndSet(true)) {
      setting.writer.execute(
          () -> {
            flushIsDue.set(false);
            flush();
          });
    }
  }

  /** Returns once an entry is synced, and all that were added before it. */
  void addNow(JournaledSegment segment, byte[] entry) {
    waiting.add(new Waiting(segment, List.of(entry), ended -> {}));
    flush();
  }

  /** Nothing can be known of a write whose sync failed, so no later one counts either. */
  private synchronized void flush() {
    List<Waiting> batch = new ArrayList<>();
    for (Waiting next; (next = waiting.poll()) != null; ) {
      batch.add(next);
    }
    if (failure == null && !batch.isEmpty()) {
      try {
        append(batch);
      } catch (UncheckedIOException e) {
        failure = e;
      }
    }
    for (Waiting each : batch) {
      each.ended.accept(failure);
    }
    if (failure != null) {
      throw failure;
    }
  }

  private void append(Collection<Waiting> batch) {
    Part part = Objects.requireNonNullElseGet(current, () -> begin(create(1)));
    List<byte[]> entries = new ArrayList<>();
    for (Waiting each : batch) {
      part.segments.add(each.segment);
      entries.addAll(each.entries);
    }
    part.file.appendDurably(JournalFiles.record(entries));
    if (part.file.end() >= setting.fileBytes && !checkpointIsDue.getAndSet(true)) {
      setting.keeper.execute(() -> trimThrough(part.number));
    }
  }

  private Part create(long number) {
    return new Part(number, JournalFiles.open(folder, number), ConcurrentHashMap.newKeySet());
  }

  private synchronized Part begin(Part next) {
    parts.add(next);
    current = next;
    return next;
  }

  /** A segment whose sync has failed ends the process at its next write. */
  private void trimThrough(long number) {
    try {
      checkpoint(number);
      checkpointIsDue.set(false);
    } catch (UncheckedIOException e) {
      LoggerFactory.getLogger(NodeJournal.class).warn("Cannot trim the journal: {}", e.toString());
      setting.keeper.schedule(RETRY, () -> trimThrough(number));
    }
  }

  private void forget(Predicate<JournalFiles.Segment> which) {
    flush();
    parts.stream()
        .filter(part -> part.segments.stream().map(JournaledSegment::name).anyMatch(which))
        .mapToLong(Part::number)
        .max()
        .ifPresent(this::checkpoint);
  }

  /** Does away with the files up to this one. Writes go on meanwhile, into the next. */
  private void checkpoint(long through) {
    synchronized (checkpointing) {
      if (Objects.requireNonNull(current).number == through) {
        begin(create(through + 1));
      }
      while (parts.element().number <= through) {
        dropOldest();
      }
    }
  }

  private void dropOldest() {
    Part oldest = parts.element();
    oldest.segments.forEach(JournaledSegment::sync);
    oldest.file.close();
    JournalFiles.delete(folder, oldest.number);
    parts.remove();
  }

  /** Call it once the logs and the loops are closed. It leaves no file. */
  @Override
  public void close() {
    synchronized (checkpointing) {
      while (!parts.isEmpty()) {
        dropOldest();
      }
    }
  }
}
