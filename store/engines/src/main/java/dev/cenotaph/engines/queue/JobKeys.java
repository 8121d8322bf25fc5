package dev.cenotaph.engines.queue;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.ImmutableList;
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
 * queues never get. So the first look-up reads through the subject's entries, and if they are many
 * it keeps their keys' hashes in memory. Later ones read only what has been enqueued since.
 */
final class JobKeys {
  private static final int LEAST_REMEMBERED = 1024;

  /** At eight bytes each, for all subjects together. */
  private static final int MOST_REMEMBERED = 8 << 20;

  private static final int CHUNK_JOBS = 1 << 16;
  private static final int ID_BITS = 32;

  /** Receives a job's id, and says whether to go on. */
  interface Visitor {
    boolean visit(long id) throws RocksDBException;
  }

  /** Jobs in a range of ids, each as its key's hash above its distance from the first; sorted. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record Chunk(long firstId, long lastId, long[] jobs) {}

  private final Table bySubject;
  private final AtomicLong highestRemembered = new AtomicLong();

  /** Oldest first. Finished jobs stay in the chunks, so each find is checked against the table. */
  private final Cache<String, ImmutableList<Chunk>> remembered =
      CacheBuilder.newBuilder()
          .concurrencyLevel(1)
          .maximumWeight(MOST_REMEMBERED)
          .<String, ImmutableList<Chunk>>weigher(
              (subject, chunks) -> chunks.stream().mapToInt(chunk -> chunk.jobs.length).sum())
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

  /** Visits the subject's jobs that have this key, newest first. */
  void visit(String subject, String key, Visitor visitor) throws RocksDBException {
    byte[] wanted = key.getBytes(US_ASCII);
    List<Chunk> known = Objects.requireNonNullElse(remembered.getIfPresent(subject), List.of());
    List<Chunk> later = read(subject, known.isEmpty() ? 0 : known.get(known.size() - 1).lastId + 1);
    var all = ImmutableList.<Chunk>builder().addAll(known).addAll(later).build();
    if (later.stream().mapToInt(chunk -> chunk.jobs.length).sum() >= LEAST_REMEMBERED) {
      highestRemembered.accumulateAndGet(later.get(later.size() - 1).lastId, Math::max);
      remembered.put(subject, all);
    }
    long hash = hashOf(wanted, 0);
    int finished = 0;
    for (Chunk chunk : Lists.reverse(all)) {
      int found = Arrays.binarySearch(chunk.jobs, hash << ID_BITS | 0xffff_ffffL);
      for (int i = found < 0 ? -found - 2 : found;
          i >= 0 && chunk.jobs[i] >> ID_BITS == hash;
          i--) {
        long id = chunk.firstId + Integer.toUnsignedLong((int) chunk.jobs[i]);
        byte[] entry = bySubject.get(JobTables.subjectKey(subject, id));
        if (entry == null && ++finished == LEAST_REMEMBERED) {
          remembered.invalidate(subject);
        }
        if (hasKey(entry, wanted) && !visitor.visit(id)) {
          return;
        }
      }
    }
  }

  private List<Chunk> read(String subject, long fromId) throws RocksDBException {
    List<Chunk> chunks = new ArrayList<>();
    try (Scanner index = bySubject.subjects()) {
      boolean more = index.seek(RowKeys.prefix(subject), JobTables.subjectKey(subject, fromId));
      while (more) {
        long first = JobTables.id(index.key());
        long last = first;
        long[] jobs = new long[16];
        int count = 0;
        while (more && count < CHUNK_JOBS && (JobTables.id(index.key()) - first) >> ID_BITS == 0) {
          last = JobTables.id(index.key());
          jobs = count < jobs.length ? jobs : Arrays.copyOf(jobs, 2 * count);
          jobs[count++] = hashOf(index.value(), Long.BYTES) << ID_BITS | (last - first);
          more = index.next();
        }
        jobs = Arrays.copyOf(jobs, count);
        Arrays.sort(jobs);
        chunks.add(new Chunk(first, last, jobs));
      }
    }
    return chunks;
  }

  private static long hashOf(byte[] bytes, int from) {
    return Hashing.farmHashFingerprint64().hashBytes(bytes, from, bytes.length - from).asInt();
  }

  private static boolean hasKey(byte @Nullable [] entry, byte[] key) {
    return entry != null && Arrays.equals(entry, Long.BYTES, entry.length, key, 0, key.length);
  }
}
