package dev.cenotaph.bench.peers;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.math.StatsAccumulator;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Loads one key-value store in a closed loop, as other databases are usually measured. */
@Command(name = "testing/bench/peers", showDefaultValues = true, mixinStandardHelpOptions = true)
public final class PeersBenchmark implements Callable<Integer> {
  private static final Duration SETTLING = Duration.ofMillis(300);

  /** So many callers, each with one batch in flight, over so many clients. */
  record Case(int batchWrites, int callers, int clients) {
    static Case parse(String text) {
      checkArgument(text.matches("[1-9]\\d*(:[1-9]\\d*){2}"), "not BATCH:CALLERS:CLIENTS");
      List<Integer> parts = Stream.of(text.split(":", -1)).map(Integer::valueOf).toList();
      return new Case(parts.get(0), parts.get(1), parts.get(2));
    }
  }

  @Option(names = "--server-cores", required = true, description = "As taskset takes them")
  private String serverCores = "";

  @Option(names = "--dir", description = "Where to make the cluster's folder")
  private Path dir = Path.of(System.getProperty("java.io.tmpdir"));

  @Option(names = "--base-port")
  private int basePort = 7400;

  @Option(names = "--shards")
  private int shards = 1;

  @Option(names = "--no-gate", description = "Send writes straight to the log")
  private boolean noGate;

  @Option(names = "--pairs", description = "Alternate so often with a cluster that has no gate")
  private int pairs;

  @Option(names = "--warmup-s", description = "Before the first case; later ones get 1 s")
  private int warmupS = 10;

  @Option(names = "--duration-s")
  private int durationS = 10;

  @Parameters(arity = "1..*", paramLabel = "BATCH:CALLERS:CLIENTS")
  private List<Case> cases = new ArrayList<>();

  private PeersBenchmark() {}

  public static void main(String[] args) {
    System.exit(
        new CommandLine(new PeersBenchmark())
            .registerConverter(Case.class, Case::parse)
            .execute(args));
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    checkArgument(pairs == 0 || (pairs > 1 && !noGate), "--pairs needs 2 or more, and the gate");
    Rig rig = new Rig(new Rig.Shape(dir, basePort, shards, serverCores), !noGate);
    if (pairs > 0) {
      Rig bare = new Rig(new Rig.Shape(dir, basePort + 100, shards, serverCores), false);
      for (Case load : cases) {
        compare(rig, bare, load);
      }
      bare.finish();
    } else {
      Duration warmup = Duration.ofSeconds(warmupS);
      for (Case load : cases) {
        rig.measure(load, warmup, Duration.ofSeconds(durationS));
        warmup = Duration.ofSeconds(1);
      }
    }
    rig.finish();
    return 0;
  }

  /** Short turns meet the same machine, so that its moods cancel out. */
  private void compare(Rig rig, Rig bare, Case load) throws InterruptedException {
    Duration turn = Duration.ofSeconds(durationS);
    rig.measure(load, Duration.ofSeconds(warmupS), turn);
    bare.measure(load, Duration.ofSeconds(warmupS), turn);
    StatsAccumulator rates = new StatsAccumulator();
    StatsAccumulator cpus = new StatsAccumulator();
    for (int i = 0; i < pairs; i++) {
      Rig.Result with = rig.measure(load, SETTLING, turn);
      Rig.Result without = bare.measure(load, SETTLING, turn);
      rates.add(Math.log(with.rate() / without.rate()));
      cpus.add(Math.log(with.cpuSPerMillion() / without.cpuSPerMillion()));
    }
    System.out.printf("against-no-gate rate=%s cpu_per_write=%s%n", ratio(rates), ratio(cpus));
  }

  /** The geometric mean, and two standard errors either side. */
  private static String ratio(StatsAccumulator logs) {
    double error = 2 * logs.sampleStandardDeviation() / Math.sqrt((double) logs.count());
    return String.format(
        Locale.ROOT,
        "%.2f(%.2f-%.2f)",
        Math.exp(logs.mean()),
        Math.exp(logs.mean() - error),
        Math.exp(logs.mean() + error));
  }
}
