package dev.cenotaph.bench.measure;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SyncProbeTest {
  @TempDir Path dir;

  @Test
  void coversTheMeasuredSecondsAndLeavesNoFile() throws Exception {
    RunClock clock = new RunClock();
    clock.startTraffic(0, 2);
    SyncProbe probe = new SyncProbe(2);
    probe.run(dir.resolve("probe"), clock);
    assertThat(clock.nowUs()).isGreaterThanOrEqualTo(clock.atUs(2));
    assertThat(probe.longestMsBySecond()).hasSize(2);
    assertThat(dir).isEmptyDirectory();
  }
}
