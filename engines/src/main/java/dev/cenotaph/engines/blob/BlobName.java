package dev.cenotaph.engines.blob;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.base.Splitter;
import com.google.common.io.BaseEncoding;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;

/**
 * A blob's file name: its key, generation and offset. It takes at most 245 characters. The offset
 * makes it unique, so a file never changes.
 */
record BlobName(String key, long generation, long offset) implements Comparable<BlobName> {
  /** Has no path syntax, and only one letter case for the file systems that fold it. */
  private static final BaseEncoding TEXT = BaseEncoding.base32Hex().lowerCase().omitPadding();

  private static final Comparator<BlobName> ORDER =
      Comparator.comparing(BlobName::key).thenComparingLong(BlobName::offset);

  static String encode(String id) {
    return TEXT.encode(id.getBytes(ISO_8859_1));
  }

  /** Throws {@link IllegalArgumentException} for anything that {@link #encode} cannot return. */
  static String decode(String encoded) {
    return new String(TEXT.decode(encoded), ISO_8859_1);
  }

  static BlobName of(Path file) {
    List<String> parts = Splitter.on('.').splitToList(String.valueOf(file.getFileName()));
    if (parts.size() != 3) {
      throw new IllegalStateException(file.getParent() + " holds a file that is not a blob");
    }
    return new BlobName(
        decode(parts.get(0)), Long.parseLong(parts.get(1)), Long.parseLong(parts.get(2)));
  }

  /** Sorts before every blob that has this key. */
  static BlobName before(String key) {
    return new BlobName(key, 0, Long.MIN_VALUE);
  }

  static BlobName after(String key) {
    return new BlobName(key, 0, Long.MAX_VALUE);
  }

  Path in(Path folder) {
    return folder.resolve(encode(key) + "." + generation + "." + offset);
  }

  @Override
  public int compareTo(BlobName other) {
    return ORDER.compare(this, other);
  }
}
