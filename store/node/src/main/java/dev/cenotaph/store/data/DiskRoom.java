package dev.cenotaph.store.data;

import com.google.common.math.LongMath;
import dev.cenotaph.engines.Room;
import dev.cenotaph.protocol.v1.StoreFault;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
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

  private final Map<Path, Object> devices = new ConcurrentHashMap<>();

  /** By device, so that the copies on one disk share a look. */
  private final Map<Object, Look> looks = new ConcurrentHashMap<>();

  private final AtomicLong allOwedBytes = new AtomicLong();

  private record Look(AtomicLong roomBytes, long atNanos) {}

  public void owe(int shard, long bytes) {
    allOwedBytes.addAndGet(bytes - Objects.requireNonNullElse(owedBytes.put(shard, bytes), 0L));
  }

  /** One of a copy's folders whose disk is too full, or null. */
  public @Nullable Path full(Layout layout) {
    if (seemsFull(layout.log())) {
      return layout.log();
    }
    return seemsFull(layout.data()) ? layout.data() : null;
  }

  /**
   * Says whether a client's bytes fit on a folder's disk beside the reserve, and counts them if so.
   */
  public boolean take(Path folder, long bytes) {
    AtomicLong room = roomBytes(folder);
    if (room.addAndGet(-bytes) >= allOwedBytes.get()) {
      return true;
    }
    room.addAndGet(bytes);
    return false;
  }

  /** The room that background work may claim in a folder. It stops at the reserve. */
  public static Room forWorkIn(Path folder) {
    return new Room(() -> roomIn(folder));
  }

  /** The same for work that keeps its room. It leaves twice what the writes need to go on. */
  Room forLastingWorkIn(Path folder) {
    return new Room(
        () ->
            LongMath.saturatedSubtract(
                roomIn(folder), LongMath.saturatedMultiply(2, allOwedBytes.get())));
  }

  private boolean seemsFull(Path folder) {
    return roomBytes(folder).get() < allOwedBytes.get();
  }

  private AtomicLong roomBytes(Path folder) {
    Object device = devices.computeIfAbsent(folder, DiskRoom::deviceOf);
    if (device == null) {
      return new AtomicLong(Long.MAX_VALUE);
    }
    Look last = looks.get(device);
    if (last == null || System.nanoTime() - last.atNanos() > LOOK_LASTS_NANOS) {
      last = new Look(new AtomicLong(roomIn(folder)), System.nanoTime());
      looks.put(device, last);
    }
    return last.roomBytes();
  }

  /** Null for a folder that is not there. */
  private static @Nullable Object deviceOf(Path folder) {
    try {
      return Files.getAttribute(folder, "unix:dev");
    } catch (IOException e) {
      return null;
    }
  }

  Optional<StoreFault> alert(int shard, Layout layout) {
    return Optional.ofNullable(full(layout))
        .map(
            folder ->
                StoreFault.newBuilder()
                    .setKind(StoreFault.Kind.DISK_FULL)
                    .setName("shard " + shard)
                    .setDetail("The disk of " + folder + " is nearly full. Free some space")
                    .build());
  }

  private static long roomIn(Path folder) {
    long size = folder.toFile().getTotalSpace();
    return size == 0
        ? Long.MAX_VALUE
        : folder.toFile().getUsableSpace() - Math.min(MOST_SPARE_BYTES, size / DISK_PER_SPARE);
  }
}
