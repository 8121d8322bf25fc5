package dev.cenotaph.bench.peers;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import dev.cenotaph.bench.measure.ProcessMeter;
import dev.cenotaph.client.CenotaphClient;
import dev.cenotaph.client.StoreClient;
import dev.cenotaph.core.FileTrees;
import dev.cenotaph.launcher.Jvm;
import dev.cenotaph.launcher.Layout;
import dev.cenotaph.launcher.LocalCluster;
import dev.cenotaph.launcher.Plan;
import dev.cenotaph.launcher.Topology;
import dev.cenotaph.protocol.config.ClusterFile;
import dev.cenotaph.protocol.config.StoreKind;
import dev.cenotaph.store.StoreMain;
import dev.cenotaph.store.UngatedStoreMain;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Loads one key-value store in a closed loop, as other databases are usually measured. */
@Command(name = "bench/peers", showDefaultValues = true, mixinStandardHelpOptions = true)
public final class PeersBenchmark implements Callable<Integer> {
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
    Topology topology =
        new Topology(3, List.of(Topology.describe(Work.STORE, StoreKind.KEY_VALUE, shards, null)));
    Path folder = Files.createTempDirectory(dir, "cenotaph-peers-").toRealPath();
    Layout layout = Layout.create(folder.resolve("cluster"), new Plan(topology, basePort));
    LocalCluster cluster = LocalCluster.running(layout, node -> command(layout, node));
    Runtime.getRuntime().addShutdownHook(new Thread(cluster::killAll));
    cluster.up();
    ClusterFile file = layout.cluster();
    try (var operator = new CenotaphClient(file, file.tokens().operator());
        var checker = new CenotaphClient(file, file.tokens().writer())) {
      Work work = new Work(!noGate);
      work.erase(operator.authority());
      for (int i = 0; i < cases.size(); i++) {
        measure(cluster, work, cases.get(i), i == 0 ? warmupS : 1);
      }
      System.out.println("checked " + work.check(checker, operator.authority()));
    }
    cluster.killAll();
    FileTrees.delete(folder);
    return 0;
  }

  private List<String> command(Layout layout, String node) {
    List<String> command = new ArrayList<>(List.of("taskset", "-c", serverCores));
    command.addAll(Jvm.command(layout, node, List.of()));
    if (noGate) {
      Collections.replaceAll(command, StoreMain.class.getName(), UngatedStoreMain.class.getName());
    }
    return command;
  }

  private void measure(LocalCluster cluster, Work work, Case load, int warmS)
      throws InterruptedException {
    ClusterFile file = cluster.layout().cluster();
    List<CenotaphClient> clients =
        Stream.generate(() -> new CenotaphClient(file, file.tokens().writer()))
            .limit(load.clients())
            .toList();
    List<StoreClient> stores = clients.stream().map(client -> client.store(Work.STORE)).toList();
    ProcessMeter servers = new ProcessMeter(cluster.nodes());
    Callers callers = new Callers(work, load.callers(), load.batchWrites());
    callers.start(stores);
    Thread.sleep(warmS * 1000L);

    Duration serversBefore = servers.cpu();
    Duration ownBefore = ownCpu();
    long startNanos = System.nanoTime();
    Callers.Tally tally = callers.newTally();
    Thread.sleep(durationS * 1000L);
    callers.newTally();
    long endNanos = System.nanoTime();
    double seconds = (endNanos - startNanos) / 1e9;
    double serverCpuS = servers.cpu().minus(serversBefore).toMillis() / 1e3;
    double ownCpuS = ownCpu().minus(ownBefore).toMillis() / 1e3;
    callers.stop();
    checkState(tally.accepted().sum() > 0, "No write was accepted in the measured time");

    // A read waits for its engine, so this shows how far the log had run ahead.
    for (int shard = 0; shard < shards; shard++) {
      stores.get(0).scan(shard, "", 1).join();
    }
    System.out.printf(
        "%s shards=%d batch=%d callers=%d clients=%d rate=%.0f p50_ms=%.1f p99_ms=%.1f"
            + " cpu_s_per_m=%.1f server_cores=%.2f load_cores=%.2f turned_away=%s drain_ms=%d%n",
        noGate ? "no-gate" : "fenced",
        shards,
        load.batchWrites(),
        load.callers(),
        load.clients(),
        tally.accepted().sum() / seconds,
        tally.batches().percentileMs(50),
        tally.batches().percentileMs(99),
        serverCpuS * 1e6 / tally.accepted().sum(),
        serverCpuS / seconds,
        ownCpuS / seconds,
        tally.turnedAway(),
        (System.nanoTime() - endNanos) / 1_000_000);
    clients.forEach(CenotaphClient::close);
  }

  private static Duration ownCpu() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow();
  }
}
