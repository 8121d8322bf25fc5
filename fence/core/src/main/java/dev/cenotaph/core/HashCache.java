package dev.cenotaph.core;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import java.util.Arrays;
import java.util.Optional;
import java.util.zip.CRC32C;

/**
 * A file beside a full segment that saves hashing the segment's chain again at each start. It has a
 * format line, the chain's hash before each block, and one CRC-32C of those and of the whole
 * segment.
 *
 * <p>It says nothing about which subjects have fences. One that is missing, torn, of another
 * version or for other bytes costs only time, so it is never synced.
 */
final class HashCache {
  private static final byte[] FORMAT = "cenotaph fence seal 1\n".getBytes(US_ASCII);
  private static final int CHECK_AT = FORMAT.length + FenceSegment.BLOCKS * FenceChain.HASH_BYTES;
  private static final int FILE_BYTES = CHECK_AT + Integer.BYTES;

  static final HashCache NONE = new HashCache(new byte[FILE_BYTES]);

  private final byte[] bytes;

  private HashCache(byte[] bytes) {
    this.bytes = bytes;
  }

  static HashCache read(Disk disk, String segmentName) {
    try (Disk.File file = disk.open(fileName(segmentName))) {
      return file.size() == FILE_BYTES ? new HashCache(file.read(0, FILE_BYTES)) : NONE;
    }
  }

  /** Makes a new file, because a snapshot may share the old one as a hard link. */
  static void write(Disk disk, String segmentName, byte[] links, CRC32C ofSegment) {
    disk.delete(fileName(segmentName));
    try (Disk.File file = disk.open(fileName(segmentName))) {
      file.append(contents(links, ofSegment));
    }
  }

  /** The hashes, if this cache was made for a segment with this checksum. */
  Optional<byte[]> linksFor(CRC32C ofSegment) {
    return Optional.of(Arrays.copyOfRange(bytes, FORMAT.length, CHECK_AT))
        .filter(links -> Arrays.equals(bytes, contents(links, ofSegment)));
  }

  private static byte[] contents(byte[] links, CRC32C ofSegment) {
    CRC32C both = new CRC32C();
    both.update(Ints.toByteArray((int) ofSegment.getValue()));
    both.update(links);
    return Bytes.concat(FORMAT, links, Ints.toByteArray((int) both.getValue()));
  }

  private static String fileName(String segmentName) {
    return segmentName + ".seal";
  }
}
