package dev.cenotaph.bench.measure;

import com.google.common.base.Splitter;
import dev.cenotaph.core.Io;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Shows what the whole machine's cores did, and how many of them its host took away. */
public final class CoreMeter {
  /** The columns of /proc/stat, as proc(5) lists them, each under its name in the report. */
  private static final List<String> COLUMNS =
      List.of("user", "user", "kernel", "idle", "disk_wait", "kernel", "kernel", "host");

  private final Path statistics;
  private final List<String> before;

  public CoreMeter() {
    this(Path.of("/proc/stat"));
  }

  CoreMeter(Path statistics) {
    this.statistics = statistics;
    before = read();
  }

  /** The cores in each state on average, which add up to those of the machine. */
  public Map<String, BigDecimal> sinceStart() {
    List<String> now = read();
    long cores = now.stream().filter(line -> line.matches("cpu\\d.*")).count();
    Map<String, Long> ticks = new LinkedHashMap<>();
    for (int column = 0; column < COLUMNS.size(); column++) {
      ticks.merge(COLUMNS.get(column), ticks(now, column) - ticks(before, column), Long::sum);
    }
    long all = Math.max(1, ticks.values().stream().mapToLong(Long::longValue).sum());
    Map<String, BigDecimal> figures = new LinkedHashMap<>();
    ticks.forEach(
        (state, count) -> figures.put(state, BigDecimal.valueOf(count * cores * 100 / all, 2)));
    return figures;
  }

  private static long ticks(List<String> lines, int column) {
    return Long.parseLong(
        Splitter.on(' ').omitEmptyStrings().splitToList(lines.get(0)).get(column + 1));
  }

  private List<String> read() {
    return Io.call(() -> Files.readAllLines(statistics));
  }
}
