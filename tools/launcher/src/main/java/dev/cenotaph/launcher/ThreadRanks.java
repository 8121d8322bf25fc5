package dev.cenotaph.launcher;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.sun.jna.Library;
import com.sun.jna.Native;
import com.sun.jna.Platform;
import java.io.File;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.regex.Pattern;

/**
 * Tells Linux which of a node's threads a write waits for. Otherwise one of those that wakes on a
 * busy core waits up to 3 ms for whatever runs there, at each of a write's ten hand-offs. No rank
 * starves a thread. The measurements are in journal/warm-floor.md.
 */
final class ThreadRanks {
  /** They wake often and run briefly. A shorter slice lets them take a core as they wake. */
  private static final Pattern ON_THE_PATH =
      Pattern.compile("(frames|log)-\\d.*|log-journal|commit-writes|slow-sync");

  private static final long SHORT_SLICE_NANOS = 100_000;

  /** Linux keeps 15 characters of a name. */
  private static final Pattern BEHIND =
      Pattern.compile(
          "engine|(long-)?read|log-apply|upkeep|follower|replica-feed|write-behind|commit|count"
              + "|verify-.*|patrol|purge|scrub|search-.*|blob-reclaim|Lucene Merge.*|Sweeper thread");

  /** Such a thread gets a quarter of a core that an ordinary one wants too. Less gained no more. */
  private static final int NICER_BY = 5;

  private static final int ATTRIBUTES_BYTES = 48;
  private static final long SCHED_SETATTR = Platform.isARM() ? 274 : 314;
  private static final Libc LIBC = Native.load("c", Libc.class);

  /** An operator may have started the whole cluster with {@code nice}. */
  private static final int ORDINARY_NICE = LIBC.getpriority(0, 0);

  interface Libc extends Library {
    int getpriority(int kind, int id);

    long syscall(long number, long thread, byte[] attributes, long flags);
  }

  private ThreadRanks() {}

  /** Ranks the threads that a write waits for, and leaves the process's others as they are. */
  static void rankPathOf(ProcessHandle process) {
    File[] threads = new File("/proc/" + process.pid() + "/task").listFiles();
    for (File thread : Objects.requireNonNullElse(threads, new File[0])) {
      try {
        String name = nameOf(thread.toPath());
        if (ON_THE_PATH.matcher(name).matches()) {
          rank(Integer.parseInt(thread.getName()), name);
        }
      } catch (IOException ended) {
        // There is nothing left to rank.
      }
    }
  }

  static String nameOf(Path thread) throws IOException {
    return Files.readString(thread.resolve("comm"), ISO_8859_1).strip();
  }

  /** Also undoes whatever the thread has inherited from the one that started it. */
  static void rank(int thread, String name) {
    // This is sched_attr, of sched_setattr(2). Linux heeds the slice from 6.12 on.
    ByteBuffer attributes = ByteBuffer.allocate(ATTRIBUTES_BYTES).order(ByteOrder.nativeOrder());
    attributes.putInt(ATTRIBUTES_BYTES).putInt(IdleThreads.ORDINARY).putLong(0);
    attributes.putInt(ORDINARY_NICE + (BEHIND.matcher(name).matches() ? NICER_BY : 0)).putInt(0);
    attributes.putLong(ON_THE_PATH.matcher(name).matches() ? SHORT_SLICE_NANOS : 0);
    LIBC.syscall(SCHED_SETATTR, thread, attributes.array(), 0);
  }
}
