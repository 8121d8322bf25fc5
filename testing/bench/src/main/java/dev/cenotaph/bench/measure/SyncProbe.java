package dev.cenotaph.bench.measure;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Times the disk's own syncs, by writing one block of a file of its own again and again. No
 * confirmed write can be quicker than these.
 */
public final class SyncProbe {
  private static final int BLOCK_BYTES = 4096;
  private static final long GAP_US = 5000;

  private final Latencies syncs = new Latencies();
  private final BySecond longestMs;
  private final double durationS;

  public SyncProbe(double durationS) {
    this.durationS = durationS;
    longestMs = new BySecond(durationS, Math::max);
  }

  /** Returns when the measured time is over. */
  public void run(Path file, RunClock clock) throws IOException, InterruptedException {
    ByteBuffer block = ByteBuffer.allocateDirect(BLOCK_BYTES);
    try (FileChannel channel = FileChannel.open(file, CREATE_NEW, WRITE)) {
      sync(channel, block);
      clock.sleepUntil(clock.atUs(0));
      for (long atUs = clock.nowUs(); atUs < clock.atUs(durationS); atUs = clock.nowUs()) {
        sync(channel, block.putLong(0, atUs));
        long tookUs = clock.nowUs() - atUs;
        // A long sync also stands for those that would have begun meanwhile.
        syncs.addSample(tookUs, GAP_US);
        longestMs.add(clock.elapsedUs(atUs), tookUs / 1000);
        clock.sleepUntil(atUs + GAP_US);
      }
    }
    Files.delete(file);
  }

  public Map<String, @Nullable Double> percentilesMs() {
    Map<String, @Nullable Double> figures = new LinkedHashMap<>();
    figures.put("p50", syncs.percentileMs(50));
    figures.put("p99", syncs.percentileMs(99));
    figures.put("longest", syncs.percentileMs(100));
    return figures;
  }

  public List<Long> longestMsBySecond() {
    return longestMs.values();
  }

  private static void sync(FileChannel channel, ByteBuffer block) throws IOException {
    channel.write(block.clear(), 0);
    channel.force(false);
  }
}
