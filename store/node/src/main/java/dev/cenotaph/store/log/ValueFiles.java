package dev.cenotaph.store.log;

import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.cenotaph.core.Disk;
import dev.cenotaph.engines.Value;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** Values too large for a frame, each in a file named by its record's offset. Thread-safe. */
public final class ValueFiles {
  /** The most of a value that is held in memory at once. */
  public static final int PIECE_BYTES = 512 << 10;

  private static final Pattern NAME = Pattern.compile("\\d{1,18}");

  private final Disk folder;
  private final ValueStore store;
  private final NavigableMap<Long, Long> sizes = new ConcurrentSkipListMap<>();
  private final Map<Long, Value.InFile> origins = new ConcurrentHashMap<>();
  private final AtomicLong purges = new AtomicLong();

  public ValueFiles(Disk folder, ValueStore store) {
    this.folder = folder;
    this.store = store;
    for (String name : folder.list()) {
      if (NAME.matcher(name).matches()) {
        sizes.put(Long.parseLong(name), folder.size(name));
      }
    }
  }

  /** Makes a staged value the side file of a record, durably. */
  public void adopt(Value.InFile staged, long offset) throws IOException {
    store.moveIn(staged, name(offset));
    sizes.put(offset, staged.size());
    origins.put(offset, staged);
  }

  /** The staged value that a side file was, if this process adopted it. */
  public Value.@Nullable InFile origin(long offset) {
    return origins.get(offset);
  }

  /** A side file that this process has just adopted, and so need not check. */
  Value.InFile adopted(long offset, long size) {
    return store.value(name(offset), size);
  }

  /** Adds a piece to a replica's copy of a value. */
  public void receive(long offset, ByteString piece) {
    // A write that fails may leave bytes, which a purge must find.
    sizes.putIfAbsent(offset, 0L);
    try (Disk.File file = folder.openUnsynced(name(offset))) {
      file.write(piece.asReadOnlyByteBuffer(), file.size());
    }
    sizes.merge(offset, (long) piece.size(), Long::sum);
  }

  /** Part of a value. Only the last is shorter than {@link #PIECE_BYTES}, and it may be empty. */
  public ByteString piece(long offset, long from) throws IOException {
    try (Disk.File file = folder.openExisting(name(offset))) {
      if (file == null) {
        throw new IOException(folder + "/" + offset + " has been deleted");
      }
      return UnsafeByteOperations.unsafeWrap(piece(file, from));
    }
  }

  private static ByteBuffer piece(Disk.File file, long from) {
    return file.readUpTo(from, (int) Math.min(PIECE_BYTES, file.size() - from));
  }

  Value.InFile verified(long offset, long size, int crc) throws LogDamagedException {
    try (Disk.File file = folder.openExisting(name(offset))) {
      if (file == null || checksum(file) != crc) {
        throw new LogDamagedException(folder + "/" + offset + " is missing or damaged");
      }
      // An engine may keep a link to the file, and a replica's copy has not been synced.
      file.sync();
    }
    return store.value(name(offset), size);
  }

  private static int checksum(Disk.File file) {
    CRC32C crc = new CRC32C();
    for (long from = 0; from < file.size(); from += PIECE_BYTES) {
      crc.update(piece(file, from));
    }
    return (int) crc.getValue();
  }

  private static String name(long offset) {
    return Long.toString(offset);
  }

  /** The offsets in a frame whose records have a side file. */
  public List<Long> offsetsIn(Frame frame) {
    return List.copyOf(sizes.subMap(frame.after(), false, frame.last(), true).keySet());
  }

  public long bytesAfter(long offset) {
    return sizes.tailMap(offset, false).values().stream().mapToLong(Long::longValue).sum();
  }

  /** Deletes the files of a stretch of the log, except those that its records still name. */
  public void purge(long after, long last, Set<Long> needed) {
    Map<Long, Long> unneeded =
        Maps.filterKeys(sizes.subMap(after, false, last, true), at -> !needed.contains(at));
    if (!unneeded.isEmpty()) {
      purges.incrementAndGet();
      delete(unneeded);
    }
  }

  /** Rises before a purge deletes a file, which a frame that was read earlier may still name. */
  public long purges() {
    return purges.get();
  }

  /** The highest offset that has a file, or 0. */
  public long newest() {
    return newestThrough(Long.MAX_VALUE);
  }

  /** The same, among the offsets up to this one. */
  public long newestThrough(long offset) {
    return Objects.requireNonNullElse(sizes.floorKey(offset), 0L);
  }

  /** Makes the deletions so far durable. */
  public void syncFolder() {
    folder.sync();
  }

  public void deleteThrough(long offset) {
    delete(sizes.headMap(offset, true));
  }

  public void deleteAfter(long offset) {
    delete(sizes.tailMap(offset, false));
  }

  private void delete(Map<Long, Long> range) {
    for (long offset : range.keySet()) {
      folder.deleteUnsynced(name(offset));
      sizes.remove(offset);
      origins.remove(offset);
    }
  }
}
