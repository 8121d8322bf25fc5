package dev.cenotaph.engines.appendlog;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Lists;
import com.google.common.io.Closer;
import com.google.common.io.MoreFiles;
import dev.cenotaph.core.DiskBudget;
import dev.cenotaph.core.DurableFiles;
import dev.cenotaph.core.Io;
import dev.cenotaph.engines.BorrowedSegments;
import dev.cenotaph.engines.FlushStamp;
import dev.cenotaph.engines.PackedPut;
import dev.cenotaph.engines.ReadsInProgress;
import dev.cenotaph.engines.ScratchCopy;
import dev.cenotaph.engines.SharedHeap;
import dev.cenotaph.engines.WriteBehind;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The log's folder: appends to the last segment, seals full ones in the background, and saves the
 * manifest. It opens exactly as the last manifest left it.
 */
final class SegmentFolder implements Closeable {
  /**
   * For the logs' unsealed indexes. Each log may also be sealing one and rebuilding another for a
   * purge. Very small segments would use up the process's files.
   */
  static final SharedHeap INDEXES = new SharedHeap(8, 4 << 20, Long.MAX_VALUE);

  private static final int MAX_BYTES = 256 << 20;

  /** A snapshot seals a larger last segment, to link it instead of copying it. */
  private static final int MAX_COPIED_BYTES = 16 << 20;

  /** This much is still in the processor's cache when it is written. */
  private static final int WRITE_BYTES = 128 << 10;

  private final Path folder;
  private final BorrowedSegments borrowed;
  private final Segment.Home home;
  private final int maxRows;
  private final SharedHeap.Share heap;
  private final WriteBehind behind;
  private final ByteBuffer unwritten = ByteBuffer.allocate(WRITE_BYTES + RecordReader.MAX_BYTES);
  private WriteBehind.@Nullable Tail tail;
  private final Lock writer = new ReentrantLock();

  private final ReadsInProgress reads = new ReadsInProgress();

  /** Segments that a purge has taken out of the view, and whose files are still there. */
  private final List<Segment> replaced = new ArrayList<>();

  private volatile View view =
      new View(ImmutableList.of(), CompletableFuture.completedFuture(null));

  /** The segments, and when all but the last of them will have been sealed. */
  private record View(
      ImmutableList<Segment> segments, CompletableFuture<?> sealed, @Nullable Segment newest) {
    View(ImmutableList<Segment> segments, CompletableFuture<?> sealed) {
      this(segments, sealed, segments.isEmpty() ? null : segments.get(segments.size() - 1));
    }

    View plus(Segment last, CompletableFuture<?> othersSealed) {
      return new View(
          ImmutableList.<Segment>builder().addAll(segments).add(last).build(), othersSealed);
    }

    Segment last() {
      return Objects.requireNonNull(newest);
    }

    void awaitSealed() throws IOException {
      try {
        sealed.join();
      } catch (CompletionException e) {
        throw new IOException("Cannot seal a segment of the append log", e.getCause());
      }
    }
  }

  SegmentFolder(Path folder, int maxRows) throws IOException {
    this.folder = folder;
    this.maxRows = maxRows;
    DurableFiles.createFolder(folder);
    if (MoreFiles.listFiles(folder).stream().allMatch(SegmentFolder::isDraft)) {
      Manifest.write(folder, List.of());
    }
    borrowed = new BorrowedSegments(folder);
    home = new Segment.Home(folder, borrowed);
    heap = INDEXES.join();
    behind = new WriteBehind(folder);
    try {
      open(Manifest.read(folder));
    } catch (IOException e) {
      close();
      throw e;
    }
  }

  /** Oldest first. */
  ImmutableList<Segment> all() {
    return view.segments();
  }

  /** The segments that can hold this offset or a higher one. */
  ImmutableList<Segment> from(long offset) {
    ImmutableList<Segment> all = all();
    int found = Collections.binarySearch(Lists.transform(all, Segment::firstOffset), offset);
    return all.subList(found >= 0 ? found : Math.max(0, -found - 2), all.size());
  }

  long lastOffset() {
    Segment last = view.newest();
    return last == null ? 0 : last.lastOffset();
  }

  /** Adds a record, which readers see after the next {@link #publish}. */
  void append(PackedPut put) throws IOException {
    if (unwritten.position() >= WRITE_BYTES) {
      publish();
    }
    Segment last = view.newest();
    if (last == null || isFull(last.wholeNext()) || last.indexHeapBytes() >= heap.bytes()) {
      roll(put.offset);
    }
    last().append(put, unwritten);
  }

  void publish() throws IOException {
    if (unwritten.position() > 0) {
      Segment last = last();
      if (tail == null) {
        tail = behind.follow(last.recordsFile(), Place.position(last.end()));
      }
      last.write(unwritten);
      tail.grewTo(Place.position(last.end()));
    }
  }

  /** Runs work that appends or removes, while no purge swaps a segment. */
  <T> T writing(Io.Call<T> work) throws IOException {
    writer.lock();
    try {
      return work.call();
    } finally {
      writer.unlock();
    }
  }

  /** Runs work that reads, while no purge closes a segment. */
  <T> T reading(Io.Call<T> work) throws IOException {
    return reads.reading(work);
  }

  /**
   * Returns the sealed segments, which by then hold every record that had been removed, and every
   * value that had been borrowed. The last of the list is the segment after them.
   */
  List<Segment> sealForPurge() throws IOException {
    View now =
        writing(
            () -> {
              borrowed.cut();
              return rollIf(last -> last.hasRemovals() || last.borrows());
            });
    now.awaitSealed();
    return now.segments();
  }

  BorrowedSegments borrowed() {
    return borrowed;
  }

  /** Puts a sealed copy in place of neighbouring segments, just after running {@code first}. */
  synchronized void replace(List<Segment> old, Segment copy, Runnable first) throws IOException {
    writing(
        () -> {
          first.run();
          List<Segment> all = new ArrayList<>(all());
          all.set(all.indexOf(old.get(0)), copy);
          all.removeAll(old);
          view = new View(ImmutableList.copyOf(all), view.sealed());
          return replaced.addAll(old);
        });
  }

  /** Saves a manifest that no longer names the replaced segments, and then deletes them. */
  void dropReplaced() throws IOException {
    List<Segment> old;
    synchronized (this) {
      old = List.copyOf(replaced);
      if (old.isEmpty()) {
        return;
      }
      save(view);
    }
    // Readers that start from now on have the new view.
    reads.awaitEarlier();
    // This takes seconds, for which a flush must not wait.
    for (Segment segment : old) {
      segment.discard();
    }
    DurableFiles.sync(folder);
    synchronized (this) {
      replaced.removeAll(old);
    }
  }

  synchronized void flush() throws IOException {
    behind.catchUp();
    save(view);
  }

  /** Flushes first, or a crash could reopen a linked segment as the last one and cut it short. */
  synchronized void snapshot(Path copy) throws IOException {
    behind.catchUp();
    View saved = rollIf(last -> Place.position(last.end()) >= MAX_COPIED_BYTES);
    List<Segment.State> states = save(saved);
    DurableFiles.createFolder(copy);
    for (Segment segment : saved.segments()) {
      if (segment.equals(saved.last())) {
        segment.copyInto(copy);
      } else {
        segment.linkInto(copy);
      }
    }
    borrowed.snapshot(copy, () -> {});
    Manifest.write(copy, states);
  }

  @Override
  public synchronized void close() throws IOException {
    heap.close();
    behind.close();
    try (Closer closer = Closer.create()) {
      closer.register(borrowed);
      all().forEach(closer::register);
      replaced.forEach(closer::register);
    }
  }

  /** Starts a new segment if the last one passes the test. */
  private View rollIf(Predicate<Segment> test) throws IOException {
    return writing(
        () -> {
          if (!all().isEmpty() && test.test(last())) {
            roll(lastOffset() + 1);
          }
          return view;
        });
  }

  /** A later sync would succeed without the lost pages, and a manifest would then cover them. */
  private void orHalt(Io.Action sync) {
    try {
      sync.run();
    } catch (IOException e) {
      throw new UncheckedIOException(
          ScratchCopy.spoilOrHalt(folder, "Cannot sync the append log", e));
    }
  }

  private static boolean isDraft(Path file) {
    return MoreFiles.getFileExtension(file).equals("new");
  }

  private List<Segment.State> save(View saved) throws IOException {
    saved.awaitSealed();
    List<Segment.State> states = saved.segments().stream().map(Segment::state).toList();
    if (!states.isEmpty()) {
      orHalt(saved.last()::sync);
    }
    borrowed.sync();
    Manifest.write(folder, states);
    return states;
  }

  private void open(List<Segment.State> states) throws IOException {
    Set<Path> needed =
        new HashSet<>(
            Set.of(
                folder.resolve(Manifest.NAME),
                folder.resolve(BorrowedSegments.FOLDER),
                folder.resolve(FlushStamp.NAME)));
    for (int i = 0; i < states.size(); i++) {
      Segment.State state = states.get(i);
      needed.add(folder.resolve(state.name().records()));
      if (i < states.size() - 1) {
        state.name().files().forEach(part -> needed.add(folder.resolve(part)));
        view = view.plus(Segment.openSealed(home, state), view.sealed());
      } else {
        view = view.plus(Segment.openLast(home, state, maxRows), view.sealed());
      }
    }
    // A killed process may have left a manifest whose name only the page cache holds.
    DurableFiles.sync(folder);
    for (Path file : MoreFiles.listFiles(folder)) {
      if (!needed.contains(file)) {
        Files.delete(file);
      }
    }
    borrowed.dropAfter(lastOffset());
  }

  private Segment last() {
    return view.last();
  }

  /** Whether a purge may join segments into one that ends here, whatever subjects they have. */
  boolean mayJoinUpTo(long end) {
    return !isFull(end) && Place.ordinal(end) < heap.bytes() / MemoryIndex.MOST_BYTES_PER_ROW;
  }

  /** Whether a segment that ends at this place takes no more. */
  private boolean isFull(long end) {
    return Place.ordinal(end) >= maxRows || Place.position(end) >= MAX_BYTES;
  }

  /** Waiting for the previous seal keeps at most two segments' indexes in memory. */
  private void roll(long firstOffset) throws IOException {
    publish();
    try (var unused = view.sealed().isDone() ? null : DiskBudget.node().hurry()) {
      view.awaitSealed();
    }
    Segment fresh = Segment.create(home, new Segment.Name(firstOffset, 0), maxRows);
    CompletableFuture<?> sealed = view.sealed();
    if (!all().isEmpty()) {
      Segment full = last();
      sealed = CompletableFuture.runAsync(() -> orHalt(full::seal), behind::execute);
    }
    view = view.plus(fresh, sealed);
    tail = null;
  }
}
