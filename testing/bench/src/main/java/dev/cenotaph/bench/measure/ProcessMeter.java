package dev.cenotaph.bench.measure;

import com.google.common.base.CharMatcher;
import dev.cenotaph.launcher.LocalNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;

/** Samples the nodes' processes. What one used just before it was killed goes uncounted. */
public final class ProcessMeter {
  private static final long SAMPLE_GAP_MS = 250;

  private final List<LocalNode> nodes;
  private final Map<Long, Duration> cpuByPid = new HashMap<>();
  private final Map<String, Long> peakRssMb = new LinkedHashMap<>();

  public ProcessMeter(List<LocalNode> nodes) {
    this.nodes = nodes;
  }

  public void keepSampling() throws InterruptedException {
    while (true) {
      sample();
      Thread.sleep(SAMPLE_GAP_MS);
    }
  }

  /** The CPU time of all the nodes' processes so far, those that have ended included. */
  public synchronized Duration cpu() {
    sample();
    return cpuByPid.values().stream().reduce(Duration.ZERO, Duration::plus);
  }

  public synchronized Map<String, Long> peakRssMb() {
    sample();
    return new LinkedHashMap<>(peakRssMb);
  }

  private synchronized void sample() {
    for (LocalNode node : nodes) {
      node.pid().ifPresent(pid -> sample(node.name(), pid));
    }
  }

  private void sample(String node, long pid) {
    ProcessHandle.of(pid)
        .flatMap(process -> process.info().totalCpuDuration())
        .ifPresent(cpu -> cpuByPid.put(pid, cpu));
    peakRssKib(pid).ifPresent(kib -> peakRssMb.merge(node, kib >> 10, Math::max));
  }

  /** Empty if the process has ended, which leaves the previous sample in place. */
  private static OptionalLong peakRssKib(long pid) {
    try {
      return Files.readAllLines(Path.of("/proc/" + pid, "status")).stream()
          .filter(line -> line.startsWith("VmHWM:"))
          .mapToLong(line -> Long.parseLong(CharMatcher.inRange('0', '9').retainFrom(line)))
          .findFirst();
    } catch (IOException ended) {
      return OptionalLong.empty();
    }
  }
}
