package dev.cenotaph.store.data;

import dev.cenotaph.protocol.v1.StoreFault;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Whether a node's disks have room for more writes. A write of the log or a flush that fails ends
 * the node, so clients are turned away first. Thread-safe.
 */
public final class DiskRoom {
  private static final long LOOK_LASTS_NANOS = Duration.ofMillis(50).toNanos();
  private static final long MOST_SPARE_BYTES = 256L << 20;
  private static final int DISK_PER_SPARE = 20;

  /** By shard, what its next segments and its next flush may take. */
  private final Map<Integer, Long> owedBytes = new ConcurrentHashMap<>();

  private final Map<Integer, Look> looks = new ConcurrentHashMap<>();

  private record Look(@Nullable Path full, long atNanos) {}

  public void owe(int shard, long bytes) {
    owedBytes.put(shard, bytes);
  }

  /** One of a copy's folders whose disk is too full, or null. */
  public @Nullable Path full(int shard, Layout layout) {
    Look last = looks.get(shard);
    if (last == null || System.nanoTime() - last.atNanos() > LOOK_LASTS_NANOS) {
      last =
          new Look(
              Stream.of(layout.log(), layout.data()).filter(this::isFull).findFirst().orElse(null),
              System.nanoTime());
      looks.put(shard, last);
    }
    return last.full();
  }

  Optional<StoreFault> alert(int shard, Layout layout) {
    return Optional.ofNullable(full(shard, layout))
        .map(
            folder ->
                StoreFault.newBuilder()
                    .setKind(StoreFault.Kind.DISK_FULL)
                    .setName("shard " + shard)
                    .setDetail("The disk of " + folder + " is nearly full. Free some space")
                    .build());
  }

  private boolean isFull(Path folder) {
    long size = folder.toFile().getTotalSpace();
    long owed = owedBytes.values().stream().mapToLong(Long::longValue).sum();
    return size > 0
        && folder.toFile().getUsableSpace()
            < owed + Math.min(MOST_SPARE_BYTES, size / DISK_PER_SPARE);
  }
}
