package dev.cenotaph.bench.measure;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DiskMeterTest {
  @TempDir Path dir;

  @Test
  void countsTheSectorsWrittenSinceItsStart() throws IOException {
    Path statistics =
        Files.writeString(dir.resolve("stat"), "   1  2  3  4  5  6  100  8 0 9 10\n");
    DiskMeter meter = new DiskMeter(statistics);
    Files.writeString(statistics, "  11 12 13 14 15 16  108 18 0 19 20\n");
    assertThat(meter.bytesSinceStart()).hasValue(4096);
  }

  @Test
  void hasNoFigureWithoutADevice() {
    assertThat(new DiskMeter(dir.resolve("stat")).bytesSinceStart()).isEmpty();
  }

  @Test
  void unpacksADevicesNumbers() {
    assertThat(DiskMeter.name(0xfe00)).isEqualTo("254:0");
    assertThat(DiskMeter.name(0x11032c)).isEqualTo("259:300");
  }
}
