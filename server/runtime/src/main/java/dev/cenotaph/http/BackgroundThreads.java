package dev.cenotaph.http;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.File;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.time.Duration;
import java.util.Arrays;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import org.slf4j.LoggerFactory;

/**
 * Puts the threads that no request waits for in Linux's idle scheduling class. A request's thread
 * then takes their core the moment it wakes, instead of waiting out a time slice at every hop. Java
 * has no call for this, and some of the threads are not Java's, so it finds them by name.
 */
final class BackgroundThreads {
  private static final Pattern NAMES =
      Pattern.compile("C2 Compiler|rocksdb:|Lucene Merge|append-log-seal|log-prepare");
  private static final File THREADS = new File("/proc/self/task");
  private static final Duration PERIOD = Duration.ofSeconds(2);

  private BackgroundThreads() {}

  static void start() {
    Thread watcher = new Thread(BackgroundThreads::watch, "priorities");
    watcher.setDaemon(true);
    watcher.start();
  }

  private static void watch() {
    try {
      for (Set<String> seen = Set.of(); ; Uninterruptibles.sleepUninterruptibly(PERIOD)) {
        Set<String> now =
            Set.copyOf(Arrays.asList(Objects.requireNonNullElse(THREADS.list(), new String[0])));
        for (String id : now) {
          if (!seen.contains(id) && isBackground(id)) {
            new ProcessBuilder("chrt", "--idle", "--pid", "0", id)
                .redirectErrorStream(true)
                .redirectOutput(Redirect.DISCARD)
                .start();
          }
        }
        seen = now;
      }
    } catch (IOException e) {
      LoggerFactory.getLogger(BackgroundThreads.class)
          .info("Background threads keep their priority: {}", e.getMessage());
    }
  }

  private static boolean isBackground(String id) {
    try {
      return NAMES.matcher(Files.readString(THREADS.toPath().resolve(id + "/comm"))).lookingAt();
    } catch (IOException ended) {
      return false;
    }
  }
}
