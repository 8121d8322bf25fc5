package dev.cenotaph.bench.measure;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.OptionalLong;

/**
 * Counts what the device under a folder takes, from every process. The kernel's count for each
 * process will not do, because it charges a whole run of cached pages whenever one of them is
 * dirtied.
 */
public final class DiskMeter {
  // See Documentation/block/stat.rst in Linux.
  private static final int SECTORS_WRITTEN = 6;
  private static final int SECTOR_BYTES = 512;

  private final Path statistics;
  private final OptionalLong before;

  DiskMeter(Path statistics) {
    this.statistics = statistics;
    before = read();
  }

  public static DiskMeter start(Path folder) {
    try {
      long device = (Long) Files.getAttribute(folder, "unix:dev");
      return new DiskMeter(Path.of("/sys/dev/block", name(device), "stat"));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** The major and minor numbers, which Linux packs as makedev(3) does. */
  static String name(long device) {
    return ((device >> 8) & 0xfff) + ":" + ((device & 0xff) | ((device >> 12) & 0xfff00));
  }

  /** Empty if no single device holds the folder, as when it is in memory. */
  public OptionalLong bytesSinceStart() {
    return before.stream().map(start -> read().orElseThrow() - start).findFirst();
  }

  private OptionalLong read() {
    try {
      String sectors =
          Splitter.on(CharMatcher.whitespace())
              .omitEmptyStrings()
              .splitToList(Files.readString(statistics))
              .get(SECTORS_WRITTEN);
      return OptionalLong.of(Long.parseLong(sectors) * SECTOR_BYTES);
    } catch (NoSuchFileException noDevice) {
      return OptionalLong.empty();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
