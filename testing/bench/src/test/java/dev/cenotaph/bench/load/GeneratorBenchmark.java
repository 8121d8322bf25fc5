package dev.cenotaph.bench.load;

import dev.cenotaph.bench.Fixtures;
import dev.cenotaph.bench.faults.Folders;
import dev.cenotaph.bench.history.History;
import dev.cenotaph.bench.workload.Stores;
import dev.cenotaph.bench.workload.Workload;
import dev.cenotaph.client.Outcome;
import dev.cenotaph.core.FileTrees;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;

/**
 * Measures the generator alone, history included, against a sink that accepts each write at once.
 * Its arguments are a workload file, the writes a second, and the seconds to measure.
 */
public final class GeneratorBenchmark {
  private GeneratorBenchmark() {}

  public static void main(String[] args) throws Exception {
    double seconds = Double.parseDouble(args[2]);
    Workload workload =
        Workload.read(Path.of(args[0])).with(null, seconds, Double.valueOf(args[1]));
    Path folder = Files.createTempDirectory("cenotaph-generator-");
    Run run = new Run(workload, new Stores(Fixtures.cluster()), 0, new History(folder));
    try {
      Writer writer =
          new Writer(run, (client, store, write, to) -> to.accept(new Outcome.Accepted()));
      run.clock.startTraffic(workload.warmupS(), seconds);
      WriteTraffic.start(run, writer, (draft, shard) -> {});
      run.clock.sleepUntil(run.clock.atUs(0));
      Duration before = cpu();
      run.clock.sleepUntil(run.clock.atUs(seconds));
      double cpuS = cpu().minus(before).toMillis() / 1e3;
      run.history.stop();
      long writes = run.meters.acknowledged.sum();
      System.out.printf(
          "%.0f writes/s, %.2f CPU-s per million, send delay p99 %s ms, %.1f history bytes a write%n",
          writes / seconds,
          cpuS * 1e6 / writes,
          run.meters.sendDelay.percentileMs(99),
          (double) Folders.bytes(folder) / run.meters.accepted.sum());
    } finally {
      run.tasks.close();
      FileTrees.delete(folder);
    }
  }

  private static Duration cpu() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow();
  }
}
