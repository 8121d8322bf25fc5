package dev.cenotaph.bench.engine;

import com.google.common.base.CharMatcher;
import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;

/** The CPU of this process's threads by name, native ones included. Linux only. */
final class ThreadTimes {
  /** Holds the time of the threads that have ended, as Lucene's merges do. */
  private static final String ENDED = "ended";

  private ThreadTimes() {}

  static Map<String, Long> nanos() throws IOException {
    Map<String, Long> byName = new TreeMap<>();
    long unaccounted = ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
    for (Path task : MoreFiles.listFiles(Path.of("/proc/self/task"))) {
      try {
        String name =
            CharMatcher.inRange('0', '9').removeFrom(Files.readString(task.resolve("comm")));
        long nanos = Long.parseLong(Files.readString(task.resolve("schedstat")).split(" ", 2)[0]);
        byName.merge(name.strip(), nanos, Long::sum);
        unaccounted -= nanos;
      } catch (IOException justEnded) {
        // Its time stays unaccounted for.
      }
    }
    byName.put(ENDED, unaccounted);
    return byName;
  }
}
