package dev.cenotaph.bench.measure;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Shows where the cores go, by the name of the thread. It counts the threads that are alive at the
 * end, in the processes that it was started with.
 */
public final class ThreadMeter {
  private static final CharMatcher NUMBERING = CharMatcher.anyOf("0123456789-#: ");
  private static final long NS_PER_S = 1_000_000_000;

  /** What /proc/PID/task/TID/schedstat holds. */
  private record Use(long runNs, long waitNs, long turns) {
    static final Use NONE = new Use(0, 0, 0);

    Use plus(Use other) {
      return new Use(runNs + other.runNs, waitNs + other.waitNs, turns + other.turns);
    }

    Use minus(Use other) {
      return new Use(runNs - other.runNs, waitNs - other.waitNs, turns - other.turns);
    }
  }

  private record Task(Path folder, String kind) {}

  private final Map<Long, String> roleByPid;
  private final Map<Task, Use> before;
  private final long startNs = System.nanoTime();

  /** Starts to count. A role, such as "store", goes in front of its threads' names. */
  public ThreadMeter(Map<Long, String> roleByPid) {
    this.roleByPid = roleByPid;
    before = read();
  }

  /**
   * For each kind of thread that took a hundredth of a core, the busiest first: its cores, how
   * often it got one, and how long it waited each time.
   */
  public Map<String, Map<String, Number>> sinceStart() {
    long tookNs = System.nanoTime() - startNs;
    Map<String, Use> byKind = new HashMap<>();
    read()
        .forEach(
            (task, use) ->
                byKind.merge(
                    task.kind(), use.minus(before.getOrDefault(task, Use.NONE)), Use::plus));
    Map<String, Map<String, Number>> figures = new LinkedHashMap<>();
    byKind.entrySet().stream()
        .filter(kind -> kind.getValue().runNs() * 100 >= tookNs)
        .sorted(Comparator.comparingLong(kind -> -kind.getValue().runNs()))
        .forEachOrdered(kind -> figures.put(kind.getKey(), figures(kind.getValue(), tookNs)));
    return figures;
  }

  private static Map<String, Number> figures(Use use, long tookNs) {
    Map<String, Number> figures = new LinkedHashMap<>();
    figures.put("cores", BigDecimal.valueOf(use.runNs() * 100 / tookNs, 2));
    figures.put("turns_per_s", use.turns() * NS_PER_S / tookNs);
    figures.put("wait_us", use.waitNs() / 1000 / Math.max(1, use.turns()));
    return figures;
  }

  private Map<Task, Use> read() {
    Map<Task, Use> uses = new HashMap<>();
    roleByPid.forEach(
        (pid, role) -> {
          try (DirectoryStream<Path> tasks =
              Files.newDirectoryStream(Path.of("/proc/" + pid, "task"))) {
            tasks.forEach(task -> read(task, role, uses));
          } catch (IOException | DirectoryIteratorException ended) {
            // A fault killed the process.
          }
        });
    return uses;
  }

  private static void read(Path task, String role, Map<Task, Use> uses) {
    try {
      String name = Files.readString(task.resolve("comm"), ISO_8859_1).strip();
      List<Long> numbers =
          Splitter.on(' ')
              .splitToStream(Files.readString(task.resolve("schedstat")).strip())
              .map(Long::valueOf)
              .toList();
      uses.put(
          new Task(task, role + "/" + NUMBERING.trimTrailingFrom(name)),
          new Use(numbers.get(0), numbers.get(1), numbers.get(2)));
    } catch (IOException ended) {
      // The thread ended after it was listed.
    }
  }
}
