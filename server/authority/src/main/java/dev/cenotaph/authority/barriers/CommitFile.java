package dev.cenotaph.authority.barriers;

import dev.cenotaph.authority.rpc.v1.HeardCommits;
import dev.cenotaph.authority.service.Replica;
import dev.cenotaph.authority.stores.CopyId;
import dev.cenotaph.core.Checksum;
import dev.cenotaph.core.Disk;
import dev.cenotaph.core.Io;
import dev.cenotaph.core.Syncs;
import dev.cenotaph.core.ThreadLoop;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.slf4j.LoggerFactory;

/**
 * Keeps a {@link CommitMemory} through the member's restart. Each copy has one sector, which is
 * overwritten and synced at once. A barrier does not wait for that, so a slow disk delays no read.
 * A sector that is damaged counts as empty.
 */
public final class CommitFile implements AutoCloseable {
  /** The name ends with the format's version. */
  static final String NAME = "heard-commits-1";

  private static final Duration RETRY_AFTER = Duration.ofSeconds(1);
  private static final Duration LATE_WRITE_AFTER = Duration.ofMillis(100);
  private static final int SECTOR_BYTES = 512;
  private static final int SECTORS_PER_PAGE = 8;
  private static final int PAGE_BYTES = SECTORS_PER_PAGE * SECTOR_BYTES;

  /** Pages that are added one by one lie apart on the disk, and each takes a request. */
  private static final int GROWTH_BYTES = 16 * PAGE_BYTES;

  /** Writing so many unchanged pages takes a disk less time than another request does. */
  private static final int MOST_PAGES_BRIDGED = 4;

  /** A disk whose syncs are quicker than this has room for them all. */
  private static final long SHORTEST_REST_NANOS = Duration.ofMillis(1).toNanos() / 4;

  private static final long LONGEST_REST_NANOS = Duration.ofMillis(2).toNanos();

  private static final int LENGTH_AT = 4;
  private static final int RECORD_AT = 8;

  private final Disk.File file;
  private final ThreadLoop writes = new ThreadLoop("commit-writes");
  private final Syncs syncs = new Syncs(writes, this::retryLater);
  private final Runnable writeSoon;
  private final List<HeardCommits> atStart = new ArrayList<>();
  private final Map<CopyId, HeardCommits> unsynced = new ConcurrentHashMap<>();
  private final Map<CopyId, HeardCommits> synced = new ConcurrentHashMap<>();

  /** Those of the unsynced whose sync is under way. */
  private final Map<CopyId, HeardCommits> written = new HashMap<>();

  private final Map<CopyId, Integer> sectors = new HashMap<>();
  private final AtomicBoolean lateWriteIsDue = new AtomicBoolean();
  private volatile Consumer<CopyId> syncListener = copy -> {};

  /** What the file holds, or is about to. */
  private byte[] image;

  private int nextSector;
  private long restsUntilNanos = writes.nanos();
  private boolean retryIsDue;
  private boolean warned;

  public CommitFile(Disk folder) {
    file = folder.open(NAME);
    writeSoon = Replica.coalesced(writes, this::write);
    int sectorsAtStart = Math.toIntExact(file.size() / SECTOR_BYTES);
    image = file.read(0, sectorsAtStart * SECTOR_BYTES);
    for (int number = 0; number < sectorsAtStart; number++) {
      load(number);
    }
  }

  private ByteBuffer sector(int number) {
    return ByteBuffer.wrap(image).slice(number * SECTOR_BYTES, SECTOR_BYTES);
  }

  private void load(int number) {
    ByteBuffer sector = sector(number);
    if (sector.getInt(0) == checksum(sector)) {
      HeardCommits heard =
          Io.call(() -> HeardCommits.parseFrom(sector.slice(RECORD_AT, sector.getInt(LENGTH_AT))));
      atStart.add(heard);
      sectors.put(CopyId.of(heard.getFrom()), number);
      nextSector = number + 1;
    }
  }

  private static int checksum(ByteBuffer sector) {
    return Checksum.of(sector.slice(LENGTH_AT, SECTOR_BYTES - LENGTH_AT));
  }

  List<HeardCommits> atStart() {
    return atStart;
  }

  /** Sets the one listener, which hears of each copy whose record has just been synced. */
  void onSync(Consumer<CopyId> listener) {
    syncListener = listener;
  }

  /**
   * Any thread may call.
   *
   * @param atOnce whether writes may be waiting. If not, a sync now would only be in their way.
   */
  void save(CopyId copy, HeardCommits heard, boolean atOnce) {
    unsynced.put(copy, heard);
    if (atOnce) {
      writeSoon.run();
    } else if (!lateWriteIsDue.getAndSet(true)) {
      writes.schedule(
          LATE_WRITE_AFTER,
          () -> {
            lateWriteIsDue.set(false);
            write();
          });
    }
  }

  /** The copy's last record that this process has synced. Any thread may call. */
  Optional<HeardCommits> synced(CopyId copy) {
    return Optional.ofNullable(synced.get(copy));
  }

  /**
   * Marks come without a break, and syncs in a row would take a third of a shared disk's requests.
   * So each is followed by a rest of its own length, in which more marks gather.
   */
  private void write() {
    LockSupport.parkNanos(restsUntilNanos - writes.nanos());
    Map<CopyId, HeardCommits> batch = new HashMap<>(unsynced);
    batch.entrySet().removeAll(written.entrySet());
    if (batch.isEmpty() || retryIsDue) {
      return;
    }
    written.putAll(batch);
    long beganNanos = writes.nanos();
    try {
      syncs.write(file, () -> writeSectors(batch), () -> noteSynced(batch));
      long nowNanos = writes.nanos();
      long tookNanos = nowNanos - beganNanos;
      restsUntilNanos =
          tookNanos < SHORTEST_REST_NANOS
              ? nowNanos
              : nowNanos + Math.min(tookNanos, LONGEST_REST_NANOS);
    } catch (UncheckedIOException e) {
      retryLater(e);
    }
  }

  private void noteSynced(Map<CopyId, HeardCommits> batch) {
    synced.putAll(batch);
    batch.forEach(unsynced::remove);
    batch.forEach(written::remove);
    batch.keySet().forEach(syncListener);
  }

  /** The disk is given whole pages anyway, and changes to nearby pages share a request. */
  private void writeSectors(Map<CopyId, HeardCommits> batch) {
    BitSet pages = new BitSet();
    batch.forEach((copy, heard) -> pages.set(encode(copy, heard) / SECTORS_PER_PAGE));
    if (file.size() < image.length) {
      pages.set(Math.toIntExact(file.size() / PAGE_BYTES), image.length / PAGE_BYTES);
    }
    for (int page = pages.nextSetBit(0), end; page >= 0; page = pages.nextSetBit(end)) {
      end = page + 1;
      for (int next; (next = pages.nextSetBit(end)) >= 0 && next - end <= MOST_PAGES_BRIDGED; ) {
        end = next + 1;
      }
      int from = page * PAGE_BYTES;
      int to = Math.min(end * PAGE_BYTES, image.length);
      file.write(ByteBuffer.wrap(image).slice(from, to - from), from);
    }
  }

  /** Returns the number of the copy's sector. */
  private int encode(CopyId copy, HeardCommits heard) {
    int number = sectors.computeIfAbsent(copy, first -> nextSector++);
    if (image.length < nextSector * SECTOR_BYTES) {
      image = Arrays.copyOf(image, (image.length / GROWTH_BYTES + 1) * GROWTH_BYTES);
    }
    // The marks always fit, but beside the longest of them there is no room for the losses.
    boolean fits = heard.getSerializedSize() <= SECTOR_BYTES - RECORD_AT;
    byte[] record = (fits ? heard : heard.toBuilder().clearLost().build()).toByteArray();
    ByteBuffer sector = sector(number).put(0, new byte[SECTOR_BYTES]);
    sector.putInt(LENGTH_AT, record.length).put(RECORD_AT, record).putInt(0, checksum(sector));
    return number;
  }

  /** The member goes on answering barriers, and writes are confirmed by the others' files. */
  private void retryLater(UncheckedIOException cause) {
    if (!warned) {
      warned = true;
      LoggerFactory.getLogger(CommitFile.class).warn("Cannot save {}: {}", NAME, cause.toString());
    }
    written.clear();
    retryIsDue = true;
    writes.schedule(
        RETRY_AFTER,
        () -> {
          retryIsDue = false;
          write();
        });
  }

  @Override
  public void close() {
    writes.execute(this::write);
    writes.execute(syncs::finish);
    writes.close();
    file.close();
  }
}
