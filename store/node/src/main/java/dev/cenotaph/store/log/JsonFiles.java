package dev.cenotaph.store.log;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.primitives.Bytes;
import dev.cenotaph.core.Checksum;
import dev.cenotaph.core.Disk;
import dev.cenotaph.core.Io;
import dev.cenotaph.protocol.Json;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Locale;
import java.util.Optional;
import org.slf4j.LoggerFactory;

/**
 * Small JSON files on a {@link Disk}, each replaced in one step. A file's first field is the
 * checksum of all that follows that field. Releases up to 0.2.0 wrote none. No reader accepts an
 * unknown field, so damage cannot make a file pass for one of theirs.
 */
public final class JsonFiles {
  private static final int HEAD_BYTES = head(new byte[0]).length;

  /** A file that is not as it was written. */
  public static final class DamagedException extends IllegalArgumentException {
    private static final long serialVersionUID = 1;

    DamagedException(String file, Throwable cause) {
      super(file + " is damaged", cause);
    }
  }

  private JsonFiles() {}

  /**
   * Reads a file, if it is there.
   *
   * @throws DamagedException if it is damaged
   * @throws IllegalArgumentException if it is sound, and of a later release
   */
  public static <T> Optional<T> read(Disk folder, String name, Class<T> type) {
    byte[] stored = folder.contents(name);
    if (stored == null) {
      return Optional.empty();
    }
    boolean sound = hasChecksum(stored);
    try {
      byte[] json = sound ? Bytes.concat(new byte[] {'{'}, from(HEAD_BYTES, stored)) : stored;
      return Optional.of(Json.parse(json, type));
    } catch (IllegalArgumentException e) {
      String file = folder + "/" + name;
      throw sound
          ? new IllegalArgumentException(file + ": " + e.getMessage(), e)
          : new DamagedException(file, e);
    }
  }

  /**
   * The same, and gives an older release's file its checksum if the disk has room. Nothing else may
   * be writing it.
   */
  public static <T> Optional<T> upgrade(Disk folder, String name, Class<T> type) {
    Optional<T> value = read(folder, name, type);
    byte[] stored = folder.contents(name);
    if (stored != null && !hasChecksum(stored)) {
      try {
        write(folder, name, value.orElseThrow());
      } catch (UncheckedIOException e) {
        LoggerFactory.getLogger(JsonFiles.class)
            .warn("{}/{} has no checksum until the next start: {}", folder, name, e.getMessage());
      }
    }
    return value;
  }

  public static void write(Disk folder, String name, Object value) {
    byte[] fields = from(1, Io.call(() -> Json.MAPPER.writeValueAsBytes(value)));
    folder.replace(name, Bytes.concat(head(fields), fields));
  }

  private static boolean hasChecksum(byte[] stored) {
    return stored.length > HEAD_BYTES
        && Arrays.equals(Arrays.copyOf(stored, HEAD_BYTES), head(from(HEAD_BYTES, stored)));
  }

  private static byte[] head(byte[] fields) {
    return String.format(Locale.ROOT, "{\"crc32c\":\"%08x\",", Checksum.of(ByteBuffer.wrap(fields)))
        .getBytes(US_ASCII);
  }

  private static byte[] from(int start, byte[] bytes) {
    return Arrays.copyOfRange(bytes, start, bytes.length);
  }
}
