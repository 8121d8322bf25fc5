package dev.cenotaph.launcher;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/**
 * What Linux says of a process. {@link ProcessHandle} will not do: it takes a zombie for alive, and
 * cuts a long command line short.
 */
final class Proc {
  // Places in /proc/PID/stat, counted from the field after the command's name: see proc(5).
  private static final int STATE = 0;
  private static final int FLAGS = 6;
  private static final int THREADS = 17;
  private static final long KERNEL_THREAD = 0x20_0000;

  private static final Duration PAUSE = Duration.ofMillis(5);

  private Proc() {}

  /** Whether the process is alive, and has this as its last argument. */
  static boolean runsWith(long pid, String argument) {
    try {
      // Arguments vanish briefly during exec, and while a dying process still holds its files.
      // If that happens between two reads of a long command line, it comes back cut short.
      String before = "";
      while (holdsResources(pid)) {
        String arguments = new String(Files.readAllBytes(file(pid, "cmdline")), UTF_8);
        if (arguments.endsWith("\0" + argument + "\0")) {
          return true;
        }
        if (!arguments.isEmpty() && arguments.equals(before)) {
          return false;
        }
        before = arguments;
        Uninterruptibles.sleepUninterruptibly(PAUSE);
      }
      return false;
    } catch (IOException gone) {
      return false;
    }
  }

  private static boolean holdsResources(long pid) throws IOException {
    String stat = Files.readString(file(pid, "stat"), ISO_8859_1);
    List<String> fields = Splitter.on(' ').splitToList(stat.substring(stat.lastIndexOf(')') + 2));
    // The first thread turns into a zombie while the others may still be exiting.
    boolean ended = fields.get(STATE).equals("Z") && Long.parseLong(fields.get(THREADS)) <= 1;
    return !ended && (Long.parseLong(fields.get(FLAGS)) & KERNEL_THREAD) == 0;
  }

  private static Path file(long pid, String name) {
    return Path.of("/proc", Long.toString(pid), name);
  }
}
