package dev.cenotaph.bench.measure;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CoreMeterTest {
  private static final String FOUR_CORES = "cpu0 1\ncpu1 1\ncpu2 1\ncpu3 1\nctxt 7\n";

  @TempDir Path dir;

  @Test
  void sharesTheCoresOutByWhatTheyDidSinceItsStart() throws IOException {
    Path statistics =
        Files.writeString(dir.resolve("stat"), "cpu  10 10 10 10 10 10 10 10 0 0\n" + FOUR_CORES);
    CoreMeter meter = new CoreMeter(statistics);
    Files.writeString(statistics, "cpu  100 20 60 110 35 20 25 110 0 0\n" + FOUR_CORES);
    assertThat(meter.sinceStart())
        .hasToString("{user=1.00, kernel=0.75, idle=1.00, disk_wait=0.25, host=1.00}");
  }
}
