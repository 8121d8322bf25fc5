package dev.cenotaph.bench.engine;

import static com.google.common.base.Verify.verify;

import dev.cenotaph.bench.workload.Workload;
import dev.cenotaph.core.FileTrees;
import dev.cenotaph.core.Io;
import dev.cenotaph.core.Positions;
import dev.cenotaph.core.ThreadLoop;
import dev.cenotaph.engines.Change;
import dev.cenotaph.engines.Engines;
import dev.cenotaph.engines.JournaledEngine;
import dev.cenotaph.engines.LogMarker;
import dev.cenotaph.participant.Target;
import dev.cenotaph.protocol.config.StoreKind;
import dev.cenotaph.store.data.Tuning;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Drives one engine with a workload's writes and reads, and then erases subjects of set sizes. */
@Command(name = "testing/bench/engine", showDefaultValues = true, mixinStandardHelpOptions = true)
public final class EngineBenchmark implements Callable<Integer> {
  private static final int PAGE_ROWS = 100;
  private static final int SWEEP_ROWS = 16_384;
  private static final int SUBJECTS_OF_EACH_SIZE = 5;

  @Parameters(paramLabel = "KIND")
  private StoreKind kind = StoreKind.KEY_VALUE;

  @Option(names = "--workload", description = "Gives the subjects, values and overwrites")
  private Path workload = Path.of("workloads/main.json");

  @Option(names = "--dir", description = "Where to make the engine's folder")
  private Path dir = Path.of(System.getProperty("java.io.tmpdir"));

  @Option(names = "--rows")
  private long rows = 5_000_000;

  @Option(names = "--per-s", description = "The highest rate of writes")
  private long perS = 10_000_000;

  @Option(names = "--batch", description = "Writes in one call")
  private int batch = 200;

  @Option(names = "--read-every", description = "Writes for each read of a first page")
  private int readEvery = 200;

  @Option(names = "--erase", split = ",", description = "The rows of the subjects to erase")
  private List<Integer> sizes = List.of(10, 1000);

  @Option(
      names = "--cold",
      description = "Drop the engine's files from the page cache before each erasure")
  private boolean cold;

  @Option(names = "--large", description = "The rows of a subject to get, delete and list from")
  private int largeRows;

  private final Stopwatch applies = new Stopwatch();
  private final Stopwatch reads = new Stopwatch();
  private final Stopwatch checkpoints = new Stopwatch();

  private EngineBenchmark() {}

  public static void main(String[] args) {
    System.exit(new CommandLine(new EngineBenchmark()).execute(args));
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    Path folder = Files.createTempDirectory(dir, "cenotaph-engine-");
    try (JournaledEngine engine = JournaledEngine.open(folder, Engines.of(kind))) {
      Map<String, Long> before = ThreadTimes.nanos();
      long startNanos = System.nanoTime();
      load(engine);
      report(before, System.nanoTime() - startNanos);
      engine.checkpoint(engine.marker());
      for (int size : sizes) {
        Stopwatch erasures = new Stopwatch();
        for (int i = 0; i < SUBJECTS_OF_EACH_SIZE; i++) {
          String subject = doomed(size, i);
          if (cold) {
            run(
                "find",
                folder.toString(),
                "-type",
                "f",
                "-exec",
                "dd",
                "if={}",
                "iflag=nocache",
                "count=0",
                "status=none",
                ";");
          }
          erasures.time(() -> erase(engine, subject, size));
        }
        System.out.println("erase rows=" + size + " " + erasures);
      }
      if (largeRows > 0) {
        LargeSubject.measure(engine.rows(), 1L << 32, largeRows);
      }
      run("du", "-sm", folder.toString());
      String self = "/proc/" + ProcessHandle.current().pid();
      run("grep", "-hE", "^(VmHWM|write_bytes)", self + "/status", self + "/io");
    } finally {
      FileTrees.delete(folder);
    }
    return 0;
  }

  private void load(JournaledEngine engine) throws IOException, InterruptedException {
    Changes changes = new Changes(Workload.read(workload), kind);
    long startNanos = System.nanoTime();
    long checkpointEvery = Tuning.DEFAULT.checkpointRecords();
    try (ThreadLoop upkeep = new ThreadLoop("checkpoints")) {
      for (long from = 0; from < rows; from += batch) {
        long to = Math.min(from + batch, rows);
        List<Change> some = writes(changes, from, to);
        TimeUnit.NANOSECONDS.sleep(startNanos + (long) (from * 1e9 / perS) - System.nanoTime());
        applies.time(() -> engine.rows().apply(some));
        for (long read = from / readEvery; read < to / readEvery; read++) {
          String subject = changes.subject();
          reads.time(() -> engine.rows().list(subject, "", PAGE_ROWS, anyone -> 0));
        }
        if (from / checkpointEvery < to / checkpointEvery) {
          LogMarker applied = new LogMarker(1, changes.offset());
          upkeep.execute(() -> Io.run(() -> checkpoints.time(() -> engine.checkpoint(applied))));
        }
      }
    }
  }

  /** The rows of the subjects to be erased come on top, spread evenly through the load. */
  private List<Change> writes(Changes changes, long from, long to) {
    List<Change> some = new ArrayList<>();
    for (long row = from; row < to; row++) {
      some.add(changes.next());
    }
    for (int size : sizes) {
      long all = (long) size * SUBJECTS_OF_EACH_SIZE;
      for (long row = from * all / rows; row < to * all / rows; row++) {
        some.add(changes.newRowOf(doomed(size, row % SUBJECTS_OF_EACH_SIZE)));
      }
    }
    return some;
  }

  private void report(Map<String, Long> before, long wallNanos) throws IOException {
    System.out.printf("%s rows=%d rate=%.0f%n", kind, rows, rows * 1e9 / wallNanos);
    System.out.printf("cpu_us_per_write apply=%.2f", applies.cpuNanos() / 1e3 / rows);
    ThreadTimes.nanos()
        .forEach(
            (name, nanos) -> {
              double us = (nanos - before.getOrDefault(name, 0L)) / 1e3 / rows;
              // The main thread also makes the writes, and does the reads.
              if (us >= 0.02 && !name.equals("java")) {
                System.out.printf(" [%s]=%.2f", name, us);
              }
            });
    System.out.printf("%napply %s%nread %s%ncheckpoint %s%n", applies, reads, checkpoints);
  }

  /** What a node does for an erasure: sweep, make durable, verify. */
  private static void erase(JournaledEngine engine, String subject, int size) throws IOException {
    List<Target> target = List.of(new Target(subject, Long.MAX_VALUE));
    long removed = 0;
    for (long chunk = SWEEP_ROWS; chunk >= SWEEP_ROWS; removed += chunk) {
      chunk = engine.sweep(target, SWEEP_ROWS)[0];
    }
    engine.commit(Positions.NONE);
    long left = engine.rows().verifier().count(target)[0];
    verify(removed == size && left == 0, "Of %s rows, %s went and %s stay", size, removed, left);
  }

  private static void run(String... command) throws IOException, InterruptedException {
    new ProcessBuilder(command).inheritIO().start().waitFor();
  }

  private static String doomed(int size, long number) {
    return "erased-" + size + "-" + number;
  }
}
