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
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** Runs a workload against a cluster, checks what clients saw, and cleans up after itself. */
public final class Bench {
  private final Options options;
  private final BiFunction<ClusterFile, Path, Operator> operators;
  private final Progress progress;
  private final RunEnvironment environment;
  private volatile @Nullable Run run;
  private volatile boolean keepFolder;

  /** The report, and whether the history kept every promise. */
  public record Result(Map<String, @Nullable Object> report, boolean clean) {}

  private Bench(Options options, BiFunction<ClusterFile, Path, Operator> operators, PrintWriter log)
      throws IOException {
    this.options = options;
    this.operators = operators;
    progress = new Progress(log);
    environment = new RunEnvironment(options);
  }

  /**
   * Throws {@link IllegalArgumentException} for a workload that cannot be run, and {@link
   * IOException} for a run that could not be finished.
   *
   * @param operators gives the operator's commands for a cluster and the folder of its file
   * @param log where progress goes
   */
  public static Result run(
      Options options, BiFunction<ClusterFile, Path, Operator> operators, PrintWriter log)
      throws IOException, InterruptedException {
    Bench bench = new Bench(options, operators, log);
    try (ExitGuard unused = new ExitGuard(bench::cleanUp)) {
      return bench.run();
    }
  }

  /** Checks the history in the folder of an earlier run again. */
  public static Result recheck(Path runFolder, PrintWriter log) throws IOException {
    Findings findings = check(RunEnvironment.history(runFolder), new Progress(log));
    return new Result(new Report().addFindings(findings).fields(), findings.clean());
  }

  private Result run() throws IOException, InterruptedException {
    ClusterFile cluster = environment.prepare();
    int tag =
        environment.fresh()
            ? Long.hashCode(options.workload().seed())
            : new SecureRandom().nextInt();
    History history = RunEnvironment.history(environment.folder());
    Operator operator = operators.apply(cluster, environment.clusterDir());
    Map<String, List<List<String>>> places =
        environment.fresh() ? Map.of() : places(cluster, operator);
    Stores stores = new Stores(cluster.map(), places);
    new Targets(stores, options.workload()).check();
    Run started = new Run(options.workload(), stores, tag, history);
    run = started;
    RunPhases phases;
    try (Clients clients = new Clients(cluster, started)) {
      phases = new RunPhases(started, clients, environment, operator, progress);
      try {
        phases.run(options);
      } finally {
        started.tasks.close();
      }
    } catch (IOException | RuntimeException e) {
      keepFolder = true;
      throw new IOException(
          "The run could not be finished: %s%nIts folder is kept: %s"
              .formatted(
                  Objects.toString(e.getMessage(), Throwables.getStackTraceAsString(e)),
                  environment.folder()),
          e);
    }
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
    return new Result(phases.report(findings).fields(), findings.clean());
  }

  /** Where the copies of a running cluster are, which moves and splits may have changed. */
  private static Map<String, List<List<String>>> places(ClusterFile cluster, Operator operator)
      throws IOException {
    checkArgument(
        !operator.anyMovesOrSplits(), "Wait until the cluster's moves and splits have ended");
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
    progress.say("checking the history");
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
