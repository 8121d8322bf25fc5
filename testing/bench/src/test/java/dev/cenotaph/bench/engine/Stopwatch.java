package dev.cenotaph.bench.engine;

import dev.cenotaph.bench.measure.Latencies;
import dev.cenotaph.core.Io;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.Locale;

/** The time and CPU that one kind of call takes on its own thread. */
final class Stopwatch {
  private final ThreadMXBean threads = ManagementFactory.getThreadMXBean();
  private final Latencies latencies = new Latencies();
  private long cpuNanos;
  private long calls;

  void time(Io.Action action) throws IOException {
    long cpuBefore = threads.getCurrentThreadCpuTime();
    long before = System.nanoTime();
    action.run();
    latencies.add((System.nanoTime() - before) / 1000);
    cpuNanos += threads.getCurrentThreadCpuTime() - cpuBefore;
    calls++;
  }

  long cpuNanos() {
    return cpuNanos;
  }

  @Override
  public String toString() {
    return String.format(
        Locale.ROOT,
        "calls=%d cpu_us=%.0f p50_ms=%s p99_ms=%s max_ms=%s",
        calls,
        cpuNanos / 1e3 / calls,
        latencies.percentileMs(50),
        latencies.percentileMs(99),
        latencies.percentileMs(100));
  }
}
