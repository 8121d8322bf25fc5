package dev.cenotaph.core;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;

/**
 * The file beside a full segment that spares a start from hashing its chain again. It has a format
 * line, some of the chain's links, and one CRC-32C of those and of the whole segment.
 *
 * <p>It says nothing about which subjects have fences. One that is missing, torn, of another
 * version or for other bytes costs only time, so it is never synced.
 */
final class FenceSeal {
  /** The segment's link after every so many entries is kept. */
  static final int ENTRIES_PER_LINK = 1024;

  private static final int LINKS = FenceSegment.CAPACITY / ENTRIES_PER_LINK;
  private static final byte[] FORMAT = "cenotaph fence seal 1\n".getBytes(US_ASCII);
  private static final int CHECK_AT = FORMAT.length + LINKS * FenceChain.HASH_BYTES;
  private static final int FILE_BYTES = CHECK_AT + Integer.BYTES;

  static final FenceSeal NONE = new FenceSeal(new byte[FILE_BYTES]);

  private final byte[] bytes;

  private FenceSeal(byte[] bytes) {
    this.bytes = bytes;
  }

  static FenceSeal read(Disk disk, String segmentName) {
    try (Disk.File file = disk.open(fileName(segmentName))) {
      return file.size() == FILE_BYTES ? new FenceSeal(file.read(0, FILE_BYTES)) : NONE;
    }
  }

  /** Makes a new file, because a snapshot may share the old one as a hard link. */
  static void write(Disk disk, String segmentName, List<byte[]> links, CRC32C ofSegment) {
    disk.delete(fileName(segmentName));
    try (Disk.File file = disk.open(fileName(segmentName))) {
      file.append(contents(Bytes.concat(links.toArray(byte[][]::new)), ofSegment));
    }
  }

  /** The links, if this seal was made for a segment with this checksum, and otherwise none. */
  List<byte[]> linksFor(CRC32C ofSegment) {
    byte[] body = Arrays.copyOfRange(bytes, FORMAT.length, CHECK_AT);
    if (!Arrays.equals(bytes, contents(body, ofSegment))) {
      return List.of();
    }
    return IntStream.range(0, LINKS)
        .map(link -> link * FenceChain.HASH_BYTES)
        .mapToObj(at -> Arrays.copyOfRange(body, at, at + FenceChain.HASH_BYTES))
        .toList();
  }

  private static byte[] contents(byte[] body, CRC32C ofSegment) {
    CRC32C both = new CRC32C();
    both.update(Ints.toByteArray((int) ofSegment.getValue()));
    both.update(body);
    return Bytes.concat(FORMAT, body, Ints.toByteArray((int) both.getValue()));
  }

  private static String fileName(String segmentName) {
    return segmentName + ".seal";
  }
}
