package dev.cenotaph.engines.queue;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.hash.Hashing;
import dev.cenotaph.engines.WorkBudget;
import dev.cenotaph.engines.kv.RowKeys;
import dev.cenotaph.engines.kv.Table;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;

/**
 * Finds a subject's jobs by key. Thread-safe.
 *
 * <p>A stored index would add a write to every enqueue and acknowledgement, for calls that most
 * queues never get. So the first look-up reads through the subject's entries, which may be many or
 * lie among many tombstones, and keeps their keys' hashes in memory. Later ones read only what has
 * been enqueued since.
 */
final class JobKeys {
  /** A chunk is added to until it has this many jobs. */
  private static final int SMALL_CHUNK_JOBS = 1024;

  /** A look-up that meets this many finished jobs has the subject read afresh. */
  private static final int MOST_FINISHED = 1024;

  /** What a subject's entry is charged, in jobs. Small subjects then take under 16 MiB in all. */
  private static final int ENTRY_JOBS = 256;

  /** At eight bytes each, for all subjects together. */
  private static final int MOST_REMEMBERED = 8 << 20;

  private static final int CHUNK_JOBS = 1 << 16;
  private static final int ID_BITS = 32;
  private static final Known NOTHING = new Known(List.of(), 0);

  /** Receives a job's id, and says whether to go on. */
  interface Visitor {
    boolean visit(long id) throws RocksDBException;
  }

  /** The ids from one up to another, which is left out. */
  record Ids(long from, long below) {}

  /** Jobs in a range of ids, each as its key's hash above its distance from the first; sorted. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record Chunk(long firstId, long[] jobs) {
    boolean reaches(long id) {
      return (id - firstId) >> ID_BITS == 0;
    }
  }

  /** All of a subject's jobs up to an id, oldest first. */
  private record Known(List<Chunk> chunks, long through) {}

  private final Table bySubject;
  private final AtomicLong highestRemembered = new AtomicLong();
  private volatile long writtenThrough;

  /** Finished jobs stay in the chunks, so each find is checked against the table. */
  private final Cache<String, Known> remembered =
      CacheBuilder.newBuilder()
          .concurrencyLevel(1)
          .maximumWeight(MOST_REMEMBERED)
          .<String, Known>weigher(
              (subject, known) ->
                  ENTRY_JOBS + known.chunks.stream().mapToInt(chunk -> chunk.jobs.length).sum())
          .build();

  JobKeys(Table bySubject) {
    this.bySubject = bySubject;
  }

  /** Must be told of every job, because a replay can put one back among those remembered. */
  void enqueued(String subject, long id) {
    if (id <= highestRemembered.get()) {
      remembered.invalidate(subject);
    }
  }

  /** Says that the table has every job up to this offset. */
  void written(long offset) {
    writtenThrough = offset;
  }

  /** Visits the subject's jobs that have this key and an id in a range, newest first. */
  void visit(String subject, String key, Ids ids, WorkBudget budget, Visitor visitor)
      throws IOException, RocksDBException {
    byte[] wanted = key.getBytes(US_ASCII);
    Known known = knownBelow(subject, ids.below, budget);
    long hash = hashOf(wanted, 0);
    int finished = 0;
    for (Chunk chunk : Lists.reverse(known.chunks)) {
      int found = Arrays.binarySearch(chunk.jobs, hash << ID_BITS | 0xffff_ffffL);
      for (int i = found < 0 ? -found - 2 : found;
          i >= 0 && chunk.jobs[i] >> ID_BITS == hash;
          i--) {
        budget.spend(1);
        long id = chunk.firstId + Integer.toUnsignedLong((int) chunk.jobs[i]);
        if (id < ids.from) {
          return;
        }
        byte[] entry = bySubject.get(JobTables.subjectKey(subject, id));
        if (entry == null && ++finished == MOST_FINISHED) {
          remembered.invalidate(subject);
        }
        if (id < ids.below && hasKey(entry, wanted) && !visitor.visit(id)) {
          return;
        }
      }
    }
  }

  /**
   * Each step's work is kept, in case the caller gives up. A delete reads no further than its own
   * offset, since a replay may still be putting later jobs back.
   */
  private Known knownBelow(String subject, long below, WorkBudget budget)
      throws IOException, RocksDBException {
    Known known = Objects.requireNonNullElse(remembered.getIfPresent(subject), NOTHING);
    for (long next = known.through + 1; next < below; ) {
      long complete = Math.min(writtenThrough, below - 1);
      ChunkBuilder chunks = new ChunkBuilder(known);
      next =
          bySubject
              .walk(RowKeys.prefix(subject), budget)
              .from(next, (id, entry) -> id < below && chunks.add(id, entry.value()));
      known = chunks.build(next < below ? next - 1 : complete);
      highestRemembered.accumulateAndGet(known.through, Math::max);
      remembered.put(subject, known);
    }
    return known;
  }

  /** Adds jobs, in the order of their ids, to those that are known. */
  private static final class ChunkBuilder {
    private final List<Chunk> chunks;
    private long through;
    private @Nullable Chunk open;
    private int count;

    ChunkBuilder(Known known) {
      chunks = new ArrayList<>(known.chunks);
      through = known.through;
    }

    boolean add(long id, byte[] indexEntry) {
      if (open == null || count == CHUNK_JOBS || !open.reaches(id)) {
        seal();
        Chunk last = Iterables.getLast(chunks, null);
        boolean extend = last != null && last.jobs.length < SMALL_CHUNK_JOBS && last.reaches(id);
        open = extend ? chunks.remove(chunks.size() - 1) : new Chunk(id, new long[0]);
        count = open.jobs.length;
      }
      if (count == open.jobs.length) {
        open = new Chunk(open.firstId, Arrays.copyOf(open.jobs, 2 * count + 16));
      }
      open.jobs[count++] = hashOf(indexEntry, Long.BYTES) << ID_BITS | (id - open.firstId);
      through = id;
      return true;
    }

    /** No other job has an id up to {@code complete}. */
    Known build(long complete) {
      seal();
      return new Known(chunks, Math.max(through, complete));
    }

    private void seal() {
      if (open != null) {
        long[] jobs = Arrays.copyOf(open.jobs, count);
        Arrays.sort(jobs);
        chunks.add(new Chunk(open.firstId, jobs));
        open = null;
      }
    }
  }

  private static long hashOf(byte[] bytes, int from) {
    return Hashing.farmHashFingerprint64().hashBytes(bytes, from, bytes.length - from).asInt();
  }

  private static boolean hasKey(byte @Nullable [] entry, byte[] key) {
    return entry != null && Arrays.equals(entry, Long.BYTES, entry.length, key, 0, key.length);
  }
}
