package dev.cenotaph.simulation.world;

import com.google.common.primitives.Bytes;
import dev.cenotaph.core.Disk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/** A folder in memory. A crash keeps what was synced, and drops or tears the rest. */
public final class SimDisk implements Disk {
  /** Ends the process in the middle of a task. */
  static final class PowerCut extends Error {
    private static final long serialVersionUID = 1;
  }

  private final Map<String, SimFile> files = new TreeMap<>();
  private boolean full;
  private boolean doomed;

  @Override
  public File open(String name) {
    return files.computeIfAbsent(name, absent -> new SimFile(new byte[0]));
  }

  @Override
  public void delete(String name) {
    files.remove(name);
  }

  /** While full, an append writes half its bytes and fails. */
  public void setFull(boolean isFull) {
    full = isFull;
  }

  /** Whether the power fails during the next sync. */
  public void setDoomed(boolean isDoomed) {
    doomed = isDoomed;
  }

  /** The disk as a crash at this moment would leave it. */
  public SimDisk afterCrash(World world) {
    SimDisk left = new SimDisk();
    files.forEach((name, file) -> left.files.put(name, left.new SimFile(file.survivor(world))));
    return left;
  }

  /** Whether these bytes are somewhere in what has been synced. */
  public boolean holdsDurably(byte[] wanted) {
    return files.values().stream().anyMatch(file -> Bytes.indexOf(file.synced, wanted) >= 0);
  }

  private final class SimFile implements File {
    private byte[] bytes;
    private byte[] synced;

    SimFile(byte[] content) {
      bytes = content;
      synced = content;
    }

    byte[] survivor(World world) {
      int agreed = Arrays.mismatch(bytes, synced);
      if (agreed < 0) {
        return synced;
      }
      if (world.chance(0.3)) {
        world.count("fault: unsynced bytes dropped");
        return synced;
      }
      world.count("fault: unsynced bytes torn");
      byte[] prefix = Arrays.copyOf(bytes, world.random().nextInt(agreed, bytes.length + 1));
      // The file's length may have reached the disk without its last blocks.
      return world.chance(0.3) ? Arrays.copyOf(prefix, bytes.length) : prefix;
    }

    @Override
    public long size() {
      return bytes.length;
    }

    @Override
    public void append(byte[] more) {
      bytes = Bytes.concat(bytes, full ? Arrays.copyOf(more, more.length / 2) : more);
      if (full) {
        throw new UncheckedIOException(new IOException("No space left on device"));
      }
    }

    @Override
    public byte[] read(long offset, int length) {
      Objects.checkFromIndexSize(offset, length, bytes.length);
      return Arrays.copyOfRange(bytes, (int) offset, (int) offset + length);
    }

    @Override
    public void truncate(long size) {
      bytes = Arrays.copyOf(bytes, (int) Math.min(size, bytes.length));
    }

    @Override
    public void sync() {
      if (doomed) {
        throw new PowerCut();
      }
      synced = bytes;
    }

    @Override
    public void close() {}
  }
}
