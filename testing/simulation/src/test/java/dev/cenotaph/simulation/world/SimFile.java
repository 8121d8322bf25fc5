package dev.cenotaph.simulation.world;

import java.nio.ByteBuffer;
import java.util.Arrays;

/** A file's bytes as they are, and as they were at its last sync. No array ever changes. */
final class SimFile {
  /** Far smaller than a real sector, so that short records tear too. */
  private static final int SECTOR_BYTES = 16;

  private byte[] bytes;
  private byte[] synced;

  SimFile(byte[] content) {
    bytes = content;
    synced = content;
  }

  byte[] bytes() {
    return bytes;
  }

  byte[] synced() {
    return synced;
  }

  void write(ByteBuffer more, int offset) {
    bytes = Arrays.copyOf(bytes, Math.max(bytes.length, offset + more.remaining()));
    more.get(bytes, offset, more.remaining());
  }

  void truncate(long size) {
    bytes = Arrays.copyOf(bytes, (int) Math.min(size, bytes.length));
  }

  void sync() {
    synced = bytes;
  }

  /** The file as a crash at this moment would leave it. */
  SimFile afterCrash(World world, boolean anyOrder) {
    int agreed = Arrays.mismatch(bytes, synced);
    if (agreed < 0) {
      return new SimFile(synced);
    }
    if (world.chance(0.3)) {
      world.count("fault: unsynced bytes dropped");
      return new SimFile(synced);
    }
    world.count("fault: unsynced bytes torn");
    return new SimFile(anyOrder ? someSectors(world) : somePrefix(world, agreed));
  }

  private byte[] somePrefix(World world, int agreed) {
    byte[] prefix = Arrays.copyOf(bytes, world.random().nextInt(agreed, bytes.length + 1));
    // The file's length may have reached the disk without its last blocks.
    return world.chance(0.3) ? Arrays.copyOf(prefix, bytes.length) : prefix;
  }

  private byte[] someSectors(World world) {
    int shorter = Math.min(bytes.length, synced.length);
    int longer = Math.max(bytes.length, synced.length);
    byte[] left =
        Arrays.copyOf(
            synced, world.chance(0.5) ? bytes.length : world.random().nextInt(shorter, longer + 1));
    double share = world.chance(0.3) ? 1 : world.random().nextDouble();
    int end = Math.min(left.length, bytes.length);
    for (int from = 0; from < end; from += SECTOR_BYTES) {
      int to = Math.min(from + SECTOR_BYTES, end);
      if (!Arrays.equals(bytes, from, to, left, from, to) && world.chance(share)) {
        System.arraycopy(bytes, from, left, from, to - from);
      }
    }
    return left;
  }
}
