package dev.cenotaph.launcher;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.util.concurrent.Uninterruptibles;
import com.sun.management.OperatingSystemMXBean;
import java.io.File;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.lang.management.ManagementFactory;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The process that keeps {@link IdleThreads} for the nodes that crowd one large machine. It ends
 * when none of them runs, and at once if it lacks the right to raise a thread again.
 */
public final class CoreWarden {
  /** On a smaller machine a starved thread has too few other cores to move to. */
  private static final int LEAST_CORES = 16;

  /** With more cores than this for each node, a thread that wakes finds a free one anyway. */
  private static final int MOST_CORES_A_NODE = 2;

  private static final int TICKS_A_SCAN = 10;

  private CoreWarden() {}

  static boolean isWanted(int nodes, int cores) {
    return cores >= LEAST_CORES && nodes * MOST_CORES_A_NODE >= cores;
  }

  /** Starts one for the cluster in this folder. It does nothing if that has one. */
  static void start(Path clusterDir) throws IOException {
    List<String> command = new ArrayList<>(List.of("setsid"));
    command.addAll(Jvm.smallCommand(clusterDir));
    command.addAll(List.of(CoreWarden.class.getName(), clusterDir.toString()));
    command.add(Long.toString(ProcessHandle.current().pid()));
    new ProcessBuilder(command)
        .redirectInput(new File("/dev/null"))
        .redirectErrorStream(true)
        .redirectOutput(Redirect.appendTo(clusterDir.resolve("warden.log").toFile()))
        .start();
  }

  /** Its arguments are the cluster's folder and the id of the process that started the nodes. */
  public static void main(String[] args) throws IOException {
    Path dir = Path.of(args[0]);
    try (FileChannel lock = FileChannel.open(dir.resolve("warden.lock"), CREATE, WRITE)) {
      if (lock.tryLock() == null) {
        return;
      }
      if (!IdleThreads.mayRaise()) {
        System.out.println("Background threads stay ordinary, since \"ulimit -e\" is under 20");
        return;
      }
      new Watch(NodeFolder.parent(dir), ProcessHandle.of(Long.parseLong(args[1]))).run();
    }
  }

  private static final class Watch {
    private final IdleThreads threads =
        new IdleThreads(
            ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class)::getCpuLoad);
    private final Path nodes;
    private final Optional<ProcessHandle> starter;
    private boolean stopped;

    Watch(Path nodes, Optional<ProcessHandle> starter) {
      this.nodes = nodes;
      this.starter = starter;
    }

    void run() {
      Runtime.getRuntime().addShutdownHook(new Thread(this::stop));
      for (long tick = 0; step(tick % TICKS_A_SCAN == 0); tick++) {
        Uninterruptibles.sleepUninterruptibly(IdleThreads.TICK);
      }
    }

    private synchronized boolean step(boolean scan) {
      if (stopped) {
        return false;
      }
      if (scan) {
        List<Long> pids = running();
        if (pids.isEmpty()) {
          return false;
        }
        threads.scan(pids);
        // One that stays is a bench, whose clients' loops are on the path of each write too.
        starter.filter(ProcessHandle::isAlive).ifPresent(ThreadRanks::rankPathOf);
      }
      boolean was = threads.isOverloaded();
      threads.tick();
      if (was != threads.isOverloaded()) {
        System.out.println(
            Instant.now()
                + (was ? " Cores are spare again" : " Threads starve, so all are ordinary"));
      }
      return true;
    }

    private List<Long> running() {
      return Stream.of(Objects.requireNonNullElse(nodes.toFile().listFiles(), new File[0]))
          .filter(File::isDirectory)
          .flatMap(folder -> LocalNode.pidIn(new NodeFolder(folder.toPath())).stream().boxed())
          .toList();
    }

    private synchronized void stop() {
      stopped = true;
      threads.close();
    }
  }
}
