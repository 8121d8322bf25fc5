package dev.cenotaph.authority.service;

import dev.cenotaph.authority.rpc.v1.HeardCommits;
import dev.cenotaph.authority.state.CopyId;
import dev.cenotaph.core.Checksum;
import dev.cenotaph.core.Disk;
import dev.cenotaph.core.Io;
import dev.cenotaph.core.ThreadLoop;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.LoggerFactory;

/**
 * Keeps a {@link CommitMemory} through the member's restart. Each copy has one sector, which is
 * overwritten at once and synced a moment later. No barrier waits for either, since a slow disk
 * would then stall every write. A sector that is damaged counts as empty.
 */
public final class CommitFile implements AutoCloseable {
  /** The name ends with the format's version. */
  static final String NAME = "heard-commits-1";

  private static final Duration SYNC_AFTER = Duration.ofMillis(200);
  private static final int SECTOR_BYTES = 512;
  private static final int LENGTH_AT = 4;
  private static final int RECORD_AT = 8;

  private final Disk.File file;
  private final ThreadLoop writes = new ThreadLoop("commit-writes");
  private final ThreadLoop syncs = new ThreadLoop("commit-syncs");
  private final Runnable writeSoon;
  private final List<HeardCommits> atStart = new ArrayList<>();
  private final Map<CopyId, HeardCommits> unwritten = new ConcurrentHashMap<>();
  private final AtomicBoolean syncIsDue = new AtomicBoolean();
  private final AtomicBoolean warned = new AtomicBoolean();
  private final Map<CopyId, Long> sectors = new HashMap<>();
  private long nextSector;

  public CommitFile(Disk folder) {
    file = folder.open(NAME);
    writeSoon = Replica.coalesced(writes, this::write);
    for (; nextSector < file.size() / SECTOR_BYTES; nextSector++) {
      load(ByteBuffer.wrap(file.read(nextSector * SECTOR_BYTES, SECTOR_BYTES)));
    }
  }

  private void load(ByteBuffer sector) {
    if (sector.getInt(0) == checksum(sector)) {
      HeardCommits heard =
          Io.call(() -> HeardCommits.parseFrom(sector.slice(RECORD_AT, sector.getInt(LENGTH_AT))));
      atStart.add(heard);
      sectors.put(CopyId.of(heard.getFrom()), nextSector);
    }
  }

  private static int checksum(ByteBuffer sector) {
    return Checksum.of(sector.slice(LENGTH_AT, SECTOR_BYTES - LENGTH_AT));
  }

  List<HeardCommits> atStart() {
    return atStart;
  }

  /** Any thread may call. */
  void save(CopyId copy, HeardCommits heard) {
    unwritten.put(copy, heard);
    writeSoon.run();
  }

  private void write() {
    for (CopyId copy : List.copyOf(unwritten.keySet())) {
      byte[] record = Objects.requireNonNull(unwritten.remove(copy)).toByteArray();
      ByteBuffer sector = ByteBuffer.allocate(SECTOR_BYTES);
      sector.putInt(LENGTH_AT, record.length).put(RECORD_AT, record).putInt(0, checksum(sector));
      long number = sectors.computeIfAbsent(copy, first -> nextSector++);
      attempt(() -> file.write(sector, number * SECTOR_BYTES));
    }
    if (!syncIsDue.getAndSet(true)) {
      syncs.schedule(SYNC_AFTER, this::sync);
    }
  }

  private void sync() {
    syncIsDue.set(false);
    attempt(file::sync);
  }

  /** A member whose disk is full can still answer barriers. */
  private void attempt(Runnable step) {
    try {
      step.run();
    } catch (UncheckedIOException e) {
      if (!warned.getAndSet(true)) {
        LoggerFactory.getLogger(CommitFile.class).warn("Cannot save {}: {}", NAME, e.toString());
      }
    }
  }

  @Override
  public void close() {
    writes.close();
    syncs.close();
    sync();
    file.close();
  }
}
