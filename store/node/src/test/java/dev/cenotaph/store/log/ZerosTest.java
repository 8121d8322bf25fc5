package dev.cenotaph.store.log;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.cenotaph.core.ManualLoop;
import dev.cenotaph.store.data.Layout;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The zeros that spare a log's syncs the allocation of blocks. */
class ZerosTest {
  private static final int FRAMES = 640;

  @TempDir Path dir;
  private int syncsThatGrew;
  private long largestGrowth;

  @Test
  void smallSyncsSeldomLengthenTheFileAndNeverByMuch() throws IOException {
    append(FRAMES, 4000);

    assertThat(syncsThatGrew).isLessThan(FRAMES / 16);
    assertThat(largestGrowth).isLessThan(256 << 10);
  }

  @Test
  void largeSyncsWriteEachByteOnce() throws IOException {
    long frameBytes = SegmentFile.padded(100_000);

    append(20, 100_000);

    assertThat(largestGrowth).isLessThanOrEqualTo(frameBytes + SegmentFile.FIRST_FRAME);
  }

  private void append(int frames, int bytes) throws IOException {
    var loop = new ManualLoop();
    var random = new Random(1);
    LogFolder place = Layout.logIn(dir.resolve("writes"));
    WriteLog.create(place, WriteLog.newHistory(0, random), Lineage.NONE, random);
    try (var log = new WriteLog(place)) {
      var sizes = LogSizes.withSegmentsOf(8 << 20);
      log.prepare(new LogEnvironment(loop, loop, loop, random, sizes, nanos -> {}));
      for (int i = 0; i < frames; i++) {
        long before = bytesIn(place);
        log.append(List.of(new Frame(i, i + 1, 0, ByteString.copyFrom(new byte[bytes]))));
        loop.pass(Duration.ZERO);
        long growth = bytesIn(place) - before;
        syncsThatGrew += growth > 0 ? 1 : 0;
        largestGrowth = Math.max(largestGrowth, growth);
      }
    }
  }

  private static long bytesIn(LogFolder place) {
    var folder = place.parent().folder(place.name());
    return folder.list().stream().mapToLong(folder::size).sum();
  }
}
