package dev.cenotaph.cli;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.JsonNode;
import dev.cenotaph.bench.Bench;
import dev.cenotaph.bench.Options;
import dev.cenotaph.bench.load.FinalLookups;
import dev.cenotaph.bench.load.Operator;
import dev.cenotaph.bench.workload.Slice;
import dev.cenotaph.bench.workload.Workload;
import dev.cenotaph.cli.remote.Failure;
import dev.cenotaph.cli.remote.HttpApi;
import dev.cenotaph.cli.remote.ProofCalls;
import dev.cenotaph.launcher.ClusterEdits;
import dev.cenotaph.launcher.Layout;
import dev.cenotaph.protocol.config.ClusterFile;
import dev.cenotaph.protocol.config.Lease;
import dev.cenotaph.protocol.config.StoreSpec;
import dev.cenotaph.store.Restore;
import dev.cenotaph.store.StoreStatus;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "bench",
    description = {
      "Run a workload's traffic and faults, and check what clients saw against every promise.",
      "Prints a JSON report as its last line, and exits with 1 on any violation or if it gives up."
    },
    subcommands = HubBenchCommand.class,
    sortOptions = false,
    footerHeading = "%nExamples:%n",
    footer = {
      "  cenotaph bench --workload workloads/small.json",
      "  cenotaph bench --workload workloads/main.json --duration-s 60 --writes-per-s 300000",
      "  cenotaph bench --workload workloads/main.json --copies 3"
    })
@SuppressWarnings("NullAway.Init")
final class BenchCommand implements Callable<Integer> {
  @Spec CommandSpec spec;

  @Option(names = "--workload", paramLabel = "FILE", description = "What to run.")
  @Nullable Path workload;

  @Option(names = "--seed", paramLabel = "N", description = "In place of the file's seed.")
  @Nullable Long seed;

  @Option(names = "--duration-s", paramLabel = "S", description = "In place of duration_s.")
  @Nullable Double durationS;

  @Option(names = "--writes-per-s", paramLabel = "N", description = "In place of writes.per_s.")
  @Nullable Double writesPerS;

  @Option(names = "--copies", paramLabel = "N", description = "In place of topology.copies.")
  @Nullable Integer copies;

  @Option(
      names = "--topology",
      paramLabel = "FILE",
      description =
          "Start the stores of this topology file, as up would, rather than the standard 14.")
  @Nullable Path topology;

  @Option(
      names = "--cluster",
      paramLabel = "FILE",
      description =
          "Use the running cluster with this cluster.json, rather than a fresh one. The bench"
              + " leaves its rows and tombstones there, and its workers consume every queued job.")
  @Nullable Path cluster;

  @Option(
      names = "--dir",
      paramLabel = "DIR",
      description = "Where to make the run's folder (default: the system's temporary folder).")
  @Nullable Path dir;

  @Option(
      names = "--base-port",
      paramLabel = "N",
      description = "The fresh cluster's first port (default: any that are free).")
  @Nullable Integer basePort;

  @Option(
      names = "--ride-through-s",
      paramLabel = "N",
      description =
          "Give every store a lease that rides out N s without the authority. It needs three copies.")
  @Nullable Integer rideThroughS;

  @Option(
      names = "--purge-every-s",
      paramLabel = "N",
      description = "Ask every store to purge each N s of the measured time.")
  @Nullable Integer purgeEveryS;

  @Option(
      names = "--slice",
      paramLabel = "K/N",
      description = "Be load machine K, from 0, of N that share the workload and a --cluster.")
  @Nullable String slice;

  @Option(
      names = "--start-at",
      paramLabel = "TIME",
      description = "After set-up, wait until this time, such as 2030-01-31T12:00:00Z.")
  @Nullable Instant startAt;

  @Option(names = "--keep", description = "Keep the run's folder even if the run passes.")
  boolean keep;

  @Option(
      names = "--recheck",
      paramLabel = "FOLDER",
      description = "Run nothing, and check the history in a run's kept folder again.")
  @Nullable Path recheck;

  @Override
  public Integer call() throws IOException {
    boolean clean = run(spec.commandLine().getOut(), spec.commandLine().getErr());
    return clean ? 0 : Failure.Kind.FAILED.exitCode;
  }

  private boolean run(PrintWriter out, PrintWriter log) throws IOException {
    if (recheck != null && workload == null) {
      return Bench.recheck(recheck, out, log);
    }
    if (recheck != null || workload == null) {
      throw new IllegalArgumentException("Give either --workload FILE or --recheck FOLDER");
    }
    Lease lease = rideThroughS == null ? null : new Lease(rideThroughS);
    checkArgument(
        cluster == null
            || (basePort == null && lease == null && copies == null && topology == null),
        "--copies, --topology, --base-port and --ride-through-s are for a fresh cluster");
    checkArgument(copies == null || topology == null, "Give --copies or --topology, not both");
    checkArgument(purgeEveryS == null || purgeEveryS > 0, "--purge-every-s must be at least 1");
    // The JDK keeps five idle connections to a server, and would open a new one for most look-ups.
    System.setProperty("http.maxConnections", Integer.toString(FinalLookups.SUBJECTS_AT_ONCE));
    Workload toRun = Workload.read(workload).with(seed, durationS, writesPerS);
    if (copies != null) {
      toRun = toRun.withCopies(copies);
    }
    if (slice != null) {
      checkArgument(cluster != null, "--slice needs a --cluster");
      toRun = toRun.sliced(Slice.parse(slice));
    }
    return Bench.run(
        new Options(toRun, cluster, topology, dir, basePort, lease, startAt, purgeEveryS, keep),
        Commands::new,
        out,
        log);
  }

  /** Lets the benchmark run operations through the same code as the operator's commands. */
  private record Commands(HttpApi http, Path clusterDir) implements Operator {
    Commands(ClusterFile cluster, Path clusterDir) {
      this(new HttpApi(cluster, cluster.tokens().operator()), clusterDir);
    }

    @Override
    public void audit(String subject, Consumer<JsonNode> events) throws IOException {
      http.audit(subject, events);
    }

    @Override
    public String publicKey() throws IOException {
      return new ProofCalls(http).publicKey();
    }

    @Override
    public byte[] firstCertificate(String subject) throws IOException {
      return new ProofCalls(http).certificate(http.erasuresOf(subject).get(0).toString());
    }

    @Override
    public InputStream auditExport() {
      return new ProofCalls(http).auditExport();
    }

    @Override
    public void export(String subject, OutputStream jsonLines) throws IOException {
      http.export(subject, jsonLines);
    }

    @Override
    public boolean sound(String node) {
      try {
        JsonNode why = http.storeStatus(node).path("not_serving");
        return !why.isTextual() || why.asText().equals(StoreStatus.CUT_OFF);
      } catch (Failure | IOException notServing) {
        return false;
      }
    }

    @Override
    public List<String> troubles() throws IOException {
      return http.get("/v1/health").path("troubles").findValuesAsText("text");
    }

    @Override
    public String leader() throws IOException {
      return http.leader();
    }

    @Override
    public void shards(String store, Consumer<JsonNode> shards) throws IOException {
      http.list("/v1/shards?store=" + store, Long.MAX_VALUE, shards);
    }

    @Override
    public void purge() throws IOException {
      http.purge(null);
    }

    @Override
    public void drain(String node, String to) throws IOException {
      http.post(
          "/v1/stores/" + StoreSpec.storeOfNode(to) + "/nodes",
          ClusterEdits.joinOfNode(clusterDir, to));
      http.post("/v1/nodes/" + node + "/drain", Map.of("to", to));
    }

    @Override
    public void split(String store, int fromShards) throws IOException {
      http.post("/v1/stores/" + store + "/split", Map.of("from_shards", fromShards));
    }

    @Override
    public Map<String, String> reshapes() throws IOException {
      Map<String, String> states = new HashMap<>();
      for (JsonNode move : http.get("/v1/moves").path("items")) {
        states.put(move.path("store").asText(), "moving");
      }
      for (JsonNode split : http.get("/v1/splits").path("items")) {
        states.put(split.path("store").asText(), split.path("state").asText());
      }
      return states;
    }

    @Override
    public void backup(String node) throws IOException {
      http.backup(node);
    }

    @Override
    public Instant restore(String node) throws IOException {
      return Instant.ofEpochMilli(Restore.newest(Layout.open(clusterDir).config(node)).takenAtMs());
    }
  }
}
