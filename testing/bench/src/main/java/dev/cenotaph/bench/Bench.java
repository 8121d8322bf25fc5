package dev.cenotaph.bench;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Throwables;
import dev.cenotaph.bench.check.Checker;
import dev.cenotaph.bench.check.Findings;
import dev.cenotaph.bench.faults.Targets;
import dev.cenotaph.bench.history.History;
import dev.cenotaph.bench.history.Manifest;
import dev.cenotaph.bench.load.Clients;
import dev.cenotaph.bench.load.Operator;
import dev.cenotaph.bench.load.Run;
import dev.cenotaph.bench.workload.Stores;
import dev.cenotaph.core.FileTrees;
import dev.cenotaph.core.Io;
import dev.cenotaph.launcher.ExitGuard;
import dev.cenotaph.protocol.Json;
import dev.cenotaph.protocol.config.ClusterFile;
import dev.cenotaph.protocol.config.StoreSpec;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** Runs a workload against a cluster, checks what clients saw, and cleans up after itself. */
public final class Bench {
  private final Options options;
  private final BiFunction<ClusterFile, Path, Operator> operators;
  private final Progress progress;
  private final RunEnvironment environment;
  private final PrintWriter out;
  private volatile @Nullable Operator operator;
  private volatile @Nullable Run run;
  private volatile boolean keepFolder;

  /** Whether the caller has been told how the run ended. Guarded by this. */
  private boolean told;

  private Bench(
      Options options,
      BiFunction<ClusterFile, Path, Operator> operators,
      PrintWriter out,
      PrintWriter log)
      throws IOException {
    this.out = out;
    this.options = options;
    this.operators = operators;
    progress = new Progress(log);
    environment = new RunEnvironment(options);
  }

  /**
   * Prints one report, even if the run cannot be finished or the process is told to end. Returns
   * whether it was finished with no violation. Throws {@link IllegalArgumentException}, and prints
   * none, for a workload that cannot be run.
   *
   * @param operators gives the operator's commands for a cluster and the folder of its file
   * @param log where progress goes
   */
  public static boolean run(
      Options options,
      BiFunction<ClusterFile, Path, Operator> operators,
      PrintWriter out,
      PrintWriter log)
      throws IOException {
    Bench bench = new Bench(options, operators, out, log);
    try (ExitGuard unused = new ExitGuard(bench::cleanUp)) {
      return bench.runOrGiveUp();
    }
  }

  /** Checks the history in the folder of an earlier run again, and says whether it is clean. */
  public static boolean recheck(Path runFolder, PrintWriter out, PrintWriter log)
      throws IOException {
    Findings findings = check(RunEnvironment.history(runFolder), new Progress(log));
    out.println(Json.MAPPER.writeValueAsString(new Report().addFindings(findings).fields()));
    return findings.clean();
  }

  private boolean runOrGiveUp() throws IOException {
    try {
      return run();
    } catch (IOException | InterruptedException | RuntimeException | Error e) {
      if (run == null) {
        // Nothing has begun, and the caller explains bad input.
        tell(() -> {});
        Throwables.throwIfInstanceOf(e, IOException.class);
        Throwables.throwIfUnchecked(e);
      }
      keepFolder = true;
      giveUp(GaveUp.why(e));
      return false;
    }
  }

  private boolean run() throws IOException, InterruptedException {
    ClusterFile cluster = environment.prepare();
    int tag =
        environment.fresh()
            ? Long.hashCode(options.workload().seed())
            : new SecureRandom().nextInt();
    History history = RunEnvironment.history(environment.folder());
    Operator commands = operators.apply(cluster, environment.clusterDir());
    operator = commands;
    Map<String, List<List<String>>> places =
        environment.fresh() ? Map.of() : places(cluster, commands);
    Stores stores = new Stores(cluster.map(), places);
    new Targets(stores, options.workload()).check();
    Run started = new Run(options.workload(), stores, tag, history);
    run = started;
    // A client's thread that dies, as for want of memory, would leave its callers waiting.
    Thread.setDefaultUncaughtExceptionHandler((thread, failure) -> started.tasks.fail(failure));
    RunPhases phases;
    try (Clients clients = new Clients(cluster, started)) {
      phases = new RunPhases(started, clients, environment, commands, progress);
      try {
        phases.run(options);
      } finally {
        started.tasks.close();
      }
    }
    operator = null;
    environment.release();
    started.history.finish(
        new Manifest(
            Manifest.FORMAT,
            tag,
            options.workload(),
            cluster.map(),
            places,
            phases.outages(),
            started.health.disturbances()));
    Findings findings = check(history, progress);
    if (!findings.clean() || options.keep()) {
      keepFolder = true;
      progress.say("to check this run again: cenotaph bench --recheck " + environment.folder());
    }
    String report = Json.MAPPER.writeValueAsString(phases.report(findings).fields());
    tell(() -> out.println(report));
    return findings.clean();
  }

  private void giveUp(String why) {
    tell(
        () -> {
          Operator asked = operator;
          GaveUp report =
              new GaveUp(
                  why,
                  progress.phase(),
                  progress.status(),
                  progress.elapsed().toSeconds(),
                  asked == null ? List.of() : GaveUp.troubles(asked),
                  keepFolder ? environment.folder().toString() : null);
          progress.end(report.text());
          out.println(Json.MAPPER.writeValueAsString(Map.of("gave_up", report)));
        });
  }

  /** Only the first ending counts, since a run that is being stopped then fails too. */
  private synchronized void tell(Io.Action ending) {
    if (!told) {
      told = true;
      Io.run(ending);
    }
  }

  /** Where the copies of a running cluster are, which moves and splits may have changed. */
  private static Map<String, List<List<String>>> places(ClusterFile cluster, Operator operator)
      throws IOException {
    checkArgument(
        operator.reshapes().isEmpty(), "Wait until the cluster's moves and splits have ended");
    Map<String, List<List<String>>> places = new TreeMap<>();
    for (StoreSpec store : cluster.stores()) {
      List<List<String>> shards = new ArrayList<>();
      operator.shards(
          store.name(), shard -> shards.add(shard.path("copies").findValuesAsText("node")));
      places.put(store.name(), shards);
    }
    return places;
  }

  private static Findings check(History history, Progress progress) throws IOException {
    progress.phase("checking the history");
    Findings findings = Checker.check(history);
    findings.examples().forEach(progress::say);
    progress.say(
        String.format(
            Locale.ROOT,
            "%,d events, %s",
            findings.events(),
            findings.clean() ? "no violation" : "VIOLATIONS"));
    return findings;
  }

  /** The run's threads stop first, or a fault could start a node that nothing would stop. */
  private void cleanUp() {
    // Read this first, because stopping fails the run, and that is no reason to keep its folder.
    boolean keep = keepFolder;
    giveUp("The bench was told to stop, as by Ctrl-C or a time limit");
    Run started = run;
    if (started != null) {
      started.tasks.close();
      started.history.stop();
    }
    environment.release();
    if (!keep) {
      Io.run(() -> FileTrees.delete(environment.folder()));
    }
  }
}
