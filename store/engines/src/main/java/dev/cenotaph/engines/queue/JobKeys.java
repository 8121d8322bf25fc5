package dev.cenotaph.engines.queue;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Lists;
import com.google.common.hash.Hashing;
import dev.cenotaph.engines.kv.RowKeys;
import dev.cenotaph.engines.kv.Scanner;
import dev.cenotaph.engines.kv.Table;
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

  /** Visits the subject's jobs that have this key, newest first. */
  void visit(String subject, String key, Visitor visitor) throws RocksDBException {
    byte[] wanted = key.getBytes(US_ASCII);
    Known known =
        readOn(subject, Objects.requireNonNullElse(remembered.getIfPresent(subject), NOTHING));
    highestRemembered.accumulateAndGet(known.through, Math::max);
    remembered.put(subject, known);
    long hash = hashOf(wanted, 0);
    int finished = 0;
    for (Chunk chunk : Lists.reverse(known.chunks)) {
      int found = Arrays.binarySearch(chunk.jobs, hash << ID_BITS | 0xffff_ffffL);
      for (int i = found < 0 ? -found - 2 : found;
          i >= 0 && chunk.jobs[i] >> ID_BITS == hash;
          i--) {
        long id = chunk.firstId + Integer.toUnsignedLong((int) chunk.jobs[i]);
        byte[] entry = bySubject.get(JobTables.subjectKey(subject, id));
        if (entry == null && ++finished == MOST_FINISHED) {
          remembered.invalidate(subject);
        }
        if (hasKey(entry, wanted) && !visitor.visit(id)) {
          return;
        }
      }
    }
  }

  private Known readOn(String subject, Known known) throws RocksDBException {
    long through = Math.max(known.through, writtenThrough);
    List<Chunk> chunks = new ArrayList<>(known.chunks);
    try (Scanner index = bySubject.subjects()) {
      boolean more =
          index.seek(RowKeys.prefix(subject), JobTables.subjectKey(subject, known.through + 1));
      while (more) {
        long next = JobTables.id(index.key());
        Chunk open = chunks.isEmpty() ? null : chunks.get(chunks.size() - 1);
        if (open != null && open.jobs.length < SMALL_CHUNK_JOBS && open.reaches(next)) {
          chunks.remove(chunks.size() - 1);
        } else {
          open = new Chunk(next, new long[0]);
        }
        int count = open.jobs.length;
        long[] jobs = Arrays.copyOf(open.jobs, count + 16);
        while (more && count < CHUNK_JOBS && open.reaches(JobTables.id(index.key()))) {
          long id = JobTables.id(index.key());
          through = Math.max(through, id);
          jobs = count < jobs.length ? jobs : Arrays.copyOf(jobs, 2 * count);
          jobs[count++] = hashOf(index.value(), Long.BYTES) << ID_BITS | (id - open.firstId);
          more = index.next();
        }
        jobs = Arrays.copyOf(jobs, count);
        Arrays.sort(jobs);
        chunks.add(new Chunk(open.firstId, jobs));
      }
    }
    return new Known(chunks, through);
  }

  private static long hashOf(byte[] bytes, int from) {
    return Hashing.farmHashFingerprint64().hashBytes(bytes, from, bytes.length - from).asInt();
  }

  private static boolean hasKey(byte @Nullable [] entry, byte[] key) {
    return entry != null && Arrays.equals(entry, Long.BYTES, entry.length, key, 0, key.length);
  }
}
