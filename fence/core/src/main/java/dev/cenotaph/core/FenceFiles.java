package dev.cenotaph.core;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import dev.cenotaph.protocol.Generations;
import dev.cenotaph.protocol.v1.Fence;
import dev.cenotaph.protocol.v1.LogHead;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The files and the index behind a {@link FenceLog} and its views. Thread-safe. An entry is in the
 * index no later than {@link #head} shows it.
 */
final class FenceFiles implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(FenceLog.class);
  private static final int LOAD_AT_ONCE = 16;
  private static final int RECENT_HEADS = 64;

  private final Disk disk;
  private final byte[] origin;
  private final FenceIndex index;
  private final List<FenceSegment> segments = new CopyOnWriteArrayList<>();

  /** Held by whoever appends. It is not the lock of a sync, which a loop must never wait for. */
  private final Object appending = new Object();

  /** A node's copies ask for the same few heads, each of which takes a block to work out. */
  private final AtomicReferenceArray<@Nullable LogHead> recentHeads =
      new AtomicReferenceArray<>(RECENT_HEADS);

  private long indexed;
  private int syncedSegments;
  private long syncedThrough;
  private @Nullable UncheckedIOException failedSync;
  private volatile long noReopeningAfter;
  private volatile LogHead head;

  /** Opens the log, up to the first entry that is torn or damaged. */
  FenceFiles(Disk disk, String clusterId) {
    this.disk = disk;
    origin = Hashing.sha256().hashString(clusterId, StandardCharsets.UTF_8).asBytes();
    List<Disk.File> files = openFiles();
    index = new FenceIndex((files.size() - 1L) * FenceSegment.CAPACITY);
    long found = bytesOf(files);
    while (!ended()) {
      loadNextFew(files);
    }
    for (int beyond = files.size() - 1; beyond >= segments.size(); beyond--) {
      files.get(beyond).close();
      disk.delete(fileName(beyond));
    }
    long dropped = found - bytesOf(files.subList(0, segments.size()));
    if (dropped > 0) {
      LOG.warn(
          "Dropped {} torn or damaged bytes after entry {} of the fence log", dropped, indexed);
    }
    // The last segment may hold what a failed sync left to the page cache.
    last().file().rewrite(0, last().file().size());
    noReopeningAfter = indexed;
    head = head(indexed, last().hash());
  }

  LogHead head() {
    return head;
  }

  LogHead headAt(long position) {
    LogHead now = head;
    checkArgument(position <= now.getPosition(), "The log ends before %s", position);
    if (position == now.getPosition()) {
      return now;
    }
    int place = (int) (position % RECENT_HEADS);
    LogHead known = recentHeads.get(place);
    if (known == null || known.getPosition() != position) {
      known =
          head(position, position == 0 ? origin : segment(position).hashThrough(slot(position)));
      recentHeads.set(place, known);
    }
    return known;
  }

  /** The positions, ascending, that may hold fences of an id with this hash. */
  long[] candidates(long hash) {
    return index.candidates(hash);
  }

  /** No entry after this position is a reopening. */
  long noReopeningAfter() {
    return noReopeningAfter;
  }

  /** The subject's generation, by the fences at these positions. */
  long generation(String subject, long[] candidates) {
    for (int i = candidates.length - 1; i >= 0; i--) {
      Fence fence = get(candidates[i]);
      if (fence.getSubject().equals(subject)) {
        return fence.getGeneration();
      }
    }
    return Generations.FIRST;
  }

  Fence get(long position) {
    return segment(position).read(slot(position), 1).get(0);
  }

  List<Fence> read(long first, long last) {
    List<Fence> fences = new ArrayList<>();
    for (long next = first; next <= last; next = first + fences.size()) {
      int count = (int) Math.min(last - next + 1, FenceSegment.CAPACITY - slot(next));
      fences.addAll(segment(next).read(slot(next), count));
    }
    return fences;
  }

  /** Appends, and syncs only if that fills a segment. Returns the new head. */
  LogHead append(List<Fence> fences) {
    synchronized (appending) {
      int before = segments.size();
      append(new FenceBatch(last().hash(), fences));
      if (segments.size() > before) {
        sync();
      }
      return head;
    }
  }

  /**
   * Says whether the log has this head, once it has taken what it lacks of these fences.
   *
   * @param after the position that the fences follow, which the log has
   */
  boolean extendTo(LogHead wanted, long after, List<Fence> fences) {
    if (wanted.getPosition() > head.getPosition()) {
      synchronized (appending) {
        if (wanted.getPosition() > indexed) {
          List<Fence> lacking = fences.subList((int) (indexed - after), fences.size());
          FenceBatch batch = new FenceBatch(last().hash(), lacking);
          if (!head(indexed + lacking.size(), batch.end()).equals(wanted)) {
            return false;
          }
          append(batch);
        }
      }
    }
    return headAt(wanted.getPosition()).equals(wanted);
  }

  private void append(FenceBatch batch) {
    List<Fence> fences = batch.fences;
    checkState(indexed + fences.size() <= FenceTable.MAX_POSITION, "The fence log is full");
    for (int done = 0; done < fences.size(); ) {
      int count = Math.min(fences.size() - done, FenceSegment.CAPACITY - last().count());
      last().append(batch, done, done + count);
      for (int i = done; i < done + count; i++) {
        if (i % FenceIndex.PREFETCH == 0) {
          index.prefetch(batch.idHashes, i);
        }
        addToIndex(fences.get(i), batch.idHashes[i]);
      }
      if (last().count() == FenceSegment.CAPACITY) {
        segments.add(new FenceSegment(disk.openUnsynced(fileName(segments.size())), last().hash()));
      }
      done += count;
    }
    head = head(indexed, last().hash());
  }

  private void addToIndex(Fence fence, long hash) {
    checkState(
        fence.getGeneration() == generation(fence.getSubject(), index.candidates(hash)) + 1,
        "The fence at %s does not follow its subject's last",
        indexed + 1);
    if (!Generations.isTombstone(fence.getGeneration())) {
      noReopeningAfter = indexed + 1;
    }
    index.add(hash, ++indexed);
  }

  /** See {@link FenceLog#sync}. */
  synchronized void sync() {
    if (failedSync != null) {
      throw failedSync;
    }
    int count = segments.size();
    try {
      segments.stream().limit(count).skip(syncedSegments).forEach(s -> s.file().sync());
      if (count > syncedSegments + 1) {
        disk.sync();
      }
    } catch (UncheckedIOException e) {
      failedSync = e;
      throw e;
    }
    for (; syncedSegments < count - 1; syncedSegments++) {
      segments.get(syncedSegments).cacheHashes(disk, fileName(syncedSegments));
    }
  }

  synchronized void syncThrough(long position) {
    if (position > syncedThrough) {
      long end = head.getPosition();
      sync();
      syncedThrough = end;
    }
  }

  List<String> fileNames() {
    return IntStream.range(0, segments.size()).mapToObj(FenceFiles::fileName).toList();
  }

  @Override
  public void close() {
    segments.forEach(segment -> segment.file().close());
    index.close();
  }

  private record Loaded(FenceSegment segment, FenceIndex.Stretch entries) {}

  /** Opens the segments' files up to the first that is too short to be full. */
  private List<Disk.File> openFiles() {
    List<Disk.File> files = new ArrayList<>();
    do {
      files.add(disk.open(fileName(files.size())));
    } while (files.get(files.size() - 1).size() > FenceSegment.CAPACITY);
    return files;
  }

  private static long bytesOf(List<Disk.File> files) {
    return files.stream().mapToLong(Disk.File::size).sum();
  }

  private boolean ended() {
    return !segments.isEmpty() && last().count() < FenceSegment.CAPACITY;
  }

  /**
   * Loads the next few segment files in parallel, and keeps them for as long as the hash chain
   * continues.
   */
  private void loadNextFew(List<Disk.File> files) {
    int first = segments.size();
    int end = Math.min(files.size(), first + LOAD_AT_ONCE);
    List<HashCache> caches = IntStream.range(first, end).mapToObj(n -> cacheOf(files, n)).toList();
    List<Loaded> loaded =
        IntStream.range(first, end)
            .parallel()
            .mapToObj(n -> load(files.get(n), caches.get(n - first), n))
            .toList();
    List<FenceIndex.Stretch> stretches = new ArrayList<>();
    for (int i = 0; i < loaded.size() && !ended(); i++) {
      FenceSegment segment = loaded.get(i).segment;
      byte[] hash = segments.isEmpty() ? origin : last().hash();
      if (segment.follows(hash)) {
        segment.cutTail();
        segments.add(segment);
        stretches.add(loaded.get(i).entries);
        indexed += segment.count();
      } else {
        segments.add(new FenceSegment(segment.file(), hash));
      }
      if (!ended()) {
        if (!segment.isCached()) {
          // A segment is cached once it is synced, so this one's sync may have failed.
          segment.file().rewrite(0, segment.file().size());
          segment.file().sync();
        }
        segment.cacheHashes(disk, fileName(first + i));
      }
    }
    index.load(stretches);
  }

  private static Loaded load(Disk.File file, HashCache cache, int number) {
    LongStream.Builder hashes = LongStream.builder();
    FenceSegment segment = new FenceSegment(file, cache, id -> hashes.add(FenceIndex.hash(id)));
    long first = (long) number * FenceSegment.CAPACITY + 1;
    return new Loaded(segment, new FenceIndex.Stretch(hashes.build().toArray(), first));
  }

  /**
   * Only a segment that has a successor is cached, and looking for a cache would create its file.
   */
  private HashCache cacheOf(List<Disk.File> files, int number) {
    return number + 1 < files.size() && files.get(number + 1).size() > 0
        ? HashCache.read(disk, fileName(number))
        : HashCache.NONE;
  }

  private FenceSegment last() {
    return segments.get(segments.size() - 1);
  }

  private FenceSegment segment(long position) {
    return segments.get((int) ((position - 1) / FenceSegment.CAPACITY));
  }

  private static int slot(long position) {
    return (int) ((position - 1) % FenceSegment.CAPACITY);
  }

  private static String fileName(int segment) {
    return "fences-" + segment;
  }

  private static LogHead head(long position, byte[] hash) {
    return LogHead.newBuilder().setPosition(position).setHash(ByteString.copyFrom(hash)).build();
  }
}
