package dev.cenotaph.store.log;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

import com.google.common.collect.Maps;
import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import com.google.protobuf.ByteString;
import dev.cenotaph.core.DurableFiles;
import dev.cenotaph.engines.Value;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;

/** Values too large for a frame, each in a file named by its record's offset. Thread-safe. */
public final class ValueFiles {
  private final Path folder;
  private final NavigableMap<Long, Long> sizes = new ConcurrentSkipListMap<>();
  private final AtomicLong purges = new AtomicLong();

  public ValueFiles(Path folder) throws IOException {
    this.folder = folder;
    DurableFiles.createFolder(folder);
    for (Path file : MoreFiles.listFiles(folder)) {
      String name = file.getFileName().toString();
      if (name.matches("\\d{1,18}")) {
        sizes.put(Long.parseLong(name), Files.size(file));
      }
    }
  }

  /** Makes a staged value the side file of a record, durably. */
  void adopt(Value.InFile staged, long offset) throws IOException {
    DurableFiles.rename(staged.file(), path(offset));
    sizes.put(offset, staged.size());
  }

  /** Adds a piece to a replica's copy of a value. */
  public void receive(long offset, ByteString piece) throws IOException {
    try (OutputStream out = Files.newOutputStream(path(offset), CREATE, APPEND)) {
      piece.writeTo(out);
    }
    sizes.merge(offset, (long) piece.size(), Long::sum);
  }

  Value.InFile verified(long offset, long size, int crc) throws IOException {
    Path file = path(offset);
    if (!Files.exists(file) || MoreFiles.asByteSource(file).hash(Hashing.crc32c()).asInt() != crc) {
      throw new LogDamagedException(file + " is missing or damaged");
    }
    // An engine may keep a link to the file, and a replica's copy has not been synced.
    DurableFiles.sync(file);
    return new Value.InFile(file, size);
  }

  public Path path(long offset) {
    return folder.resolve(Long.toString(offset));
  }

  /** The offsets in a frame whose records have a side file. */
  public List<Long> offsetsIn(Frame frame) {
    return List.copyOf(sizes.subMap(frame.after(), false, frame.last(), true).keySet());
  }

  long bytesAfter(long offset) {
    return sizes.tailMap(offset, false).values().stream().mapToLong(Long::longValue).sum();
  }

  /** Deletes the files of a stretch of the log, except those that its records still name. */
  void purge(long after, long last, Set<Long> needed) throws IOException {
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
    return Objects.requireNonNullElse(sizes.floorKey(Long.MAX_VALUE), 0L);
  }

  public boolean holdsAnyThrough(long offset) {
    return sizes.floorKey(offset) != null;
  }

  /** Makes the deletions so far durable. */
  public void syncFolder() throws IOException {
    DurableFiles.sync(folder);
  }

  public void deleteThrough(long offset) throws IOException {
    delete(sizes.headMap(offset, true));
  }

  public void deleteAfter(long offset) throws IOException {
    delete(sizes.tailMap(offset, false));
  }

  private void delete(Map<Long, Long> range) throws IOException {
    for (long offset : range.keySet()) {
      Files.deleteIfExists(path(offset));
      sizes.remove(offset);
    }
  }
}
