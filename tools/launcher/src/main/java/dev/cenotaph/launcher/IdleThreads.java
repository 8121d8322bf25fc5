package dev.cenotaph.launcher;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.sun.jna.Library;
import com.sun.jna.Native;
import dev.cenotaph.core.Io;
import java.io.File;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.DoubleSupplier;
import java.util.regex.Pattern;

/**
 * Has other processes' background threads run only on cores that nothing else wants, which is
 * Linux's {@code SCHED_IDLE}. A thread that a write waits for then gets a core as soon as it wakes.
 *
 * <p>A JVM can pause only once all its threads have had a core, so one starved thread would stop a
 * whole node. A thread that wants a core and gets none for a whole tick is therefore made ordinary
 * for a while, and if several do, all are until the machine has cores to spare. That must be done
 * from outside its JVM, which may already be waiting for it. The measurements are in
 * journal/idle-threads.md. For one thread.
 */
final class IdleThreads implements AutoCloseable {
  static final Duration TICK = Duration.ofMillis(50);
  static final int ORDINARY = 0;
  static final int IDLE = 5;

  /**
   * The compilers and RocksDB's threads, by the names that Linux keeps. Adding the engines' threads
   * took about 3 ms more off the p99 on a quiet machine, but lengthened it under overload.
   */
  private static final Pattern BACKGROUND = Pattern.compile("C[12] CompilerThre|rocksdb:\\w+");

  private static final long TICKS_A_SECOND = 20;

  /** So many starvations within a second mean that the machine is overloaded. */
  private static final int STARVATIONS_IN_OVERLOAD = 4;

  private static final long OVERLOAD_TICKS = 5 * TICKS_A_SECOND;

  /** An overload is over once the cores are no busier than this. */
  private static final double MOST_BUSY_SHARE = 0.92;

  private static final int SCANS_A_LOOK_AT_ALL = 8;

  private static final Libc LIBC = Native.load("c", Libc.class);

  private final Map<Path, Watched> watched = new HashMap<>();
  private final ByteBuffer buffer = ByteBuffer.allocateDirect(1024);
  private Set<Path> known = Set.of();
  private long ticks;
  private long scans;
  private final DoubleSupplier busyShare;
  private int starvations;
  private boolean overloaded;
  private long overloadedUntilTick;

  /** Linux takes a thread's id for the process's. */
  interface Libc extends Library {
    @SuppressWarnings("MemberName")
    int sched_setscheduler(int thread, int policy, int[] priority);
  }

  /** {@code busyShare} says how busy the cores have been since it was last asked. */
  IdleThreads(DoubleSupplier busyShare) {
    this.busyShare = busyShare;
  }

  /**
   * Whether this process may make an idle thread ordinary again, which takes root or a nice limit
   * of 20. If not, the calling thread is left idle.
   */
  static boolean mayRaise() {
    return setPolicy(0, IDLE) && setPolicy(0, ORDINARY);
  }

  private static boolean setPolicy(int thread, int policy) {
    return LIBC.sched_setscheduler(thread, policy, new int[1]) == 0;
  }

  /**
   * Looks at these processes' new threads, and now and then at all, since one may be met before it
   * has its name.
   */
  void scan(Collection<Long> pids) {
    Set<Path> present = new HashSet<>();
    for (long pid : pids) {
      File[] threads = new File("/proc/" + pid + "/task").listFiles();
      for (File thread : Objects.requireNonNullElse(threads, new File[0])) {
        Path folder = thread.toPath();
        present.add(folder);
        if (!watched.containsKey(folder)
            && (scans % SCANS_A_LOOK_AT_ALL == 0 || !known.contains(folder))) {
          meet(folder);
        }
      }
    }
    known = present;
    scans++;
  }

  /** Call it every {@link #TICK}. */
  void tick() {
    ticks++;
    if (ticks % TICKS_A_SECOND == 0) {
      starvations = 0;
      boolean busy = busyShare.getAsDouble() > MOST_BUSY_SHARE;
      if (overloaded && !busy && ticks >= overloadedUntilTick) {
        overloaded = false;
        known = Set.of();
      }
    }
    watched.values().removeIf(thread -> !thread.stillWatched());
    if (starvations >= STARVATIONS_IN_OVERLOAD && !overloaded) {
      overloaded = true;
      overloadedUntilTick = ticks + OVERLOAD_TICKS;
      close();
    }
  }

  boolean isOverloaded() {
    return overloaded;
  }

  /** Makes every thread ordinary. */
  @Override
  public void close() {
    watched.values().forEach(Watched::release);
    watched.clear();
  }

  private void meet(Path folder) {
    int id = Integer.parseInt(String.valueOf(folder.getFileName()));
    try {
      String name = ThreadRanks.nameOf(folder);
      ThreadRanks.rank(id, name);
      if (!overloaded && BACKGROUND.matcher(name).matches()) {
        watched.put(folder, new Watched(id, name, folder));
      }
    } catch (IOException ended) {
      // There is nothing left to watch.
    }
  }

  /** Its open files stay those of this thread, even if another comes to have its id. */
  private final class Watched {
    private final int id;
    private final String named;
    private final Path folder;
    private final FileChannel stat;
    private boolean idle;
    private long idleFromTick;

    /** Its time on cores and in their queues, if it wanted a core at the last tick. */
    private String waitingAt = "";

    Watched(int id, String name, Path folder) throws IOException {
      this.id = id;
      this.folder = folder;
      named = "(" + name + ") ";
      stat = FileChannel.open(folder.resolve("stat"));
    }

    boolean stillWatched() {
      try {
        if ((!idle && ticks < idleFromTick) || look()) {
          return true;
        }
        setPolicy(id, ORDINARY);
      } catch (IOException ended) {
        // As in meet.
      }
      closeFile();
      return false;
    }

    /** Returns false if it has another name by now, as a new thread soon has. */
    private boolean look() throws IOException {
      String line = read();
      int nameAt = line.indexOf(named);
      if (nameAt < 0) {
        return false;
      }
      if (!idle) {
        idle = setPolicy(id, IDLE);
      }
      boolean runnable = line.charAt(nameAt + named.length()) == 'R';
      String now = runnable ? Files.readString(folder.resolve("schedstat"), ISO_8859_1) : "";
      if (runnable && ranNanos(now).equals(ranNanos(waitingAt))) {
        relieve();
        now = "";
      }
      waitingAt = now;
      return true;
    }

    private String ranNanos(String schedstat) {
      return schedstat.substring(0, schedstat.indexOf(' ') + 1);
    }

    private void relieve() {
      setPolicy(id, ORDINARY);
      idle = false;
      idleFromTick = ticks + TICKS_A_SECOND;
      starvations++;
    }

    private String read() throws IOException {
      stat.read(buffer.clear(), 0);
      byte[] start = new byte[Math.min(buffer.flip().remaining(), 64)];
      buffer.get(start);
      return new String(start, ISO_8859_1);
    }

    void release() {
      try {
        read();
        setPolicy(id, ORDINARY);
      } catch (IOException ended) {
        // As in meet.
      }
      closeFile();
    }

    private void closeFile() {
      Io.run(stat::close);
    }
  }
}
