package dev.cenotaph.bench.peers;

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
import java.util.stream.Stream;

/** A running cluster with one key-value store, and the work that it has been given. */
final class Rig {
  record Shape(Path dir, int basePort, int shards, String serverCores) {}

  record Result(double rate, double cpuSPerMillion) {}

  private final Shape shape;
  private final boolean fenced;
  private final Path folder;
  private final LocalCluster cluster;
  private final Work work;

  Rig(Shape shape, boolean fenced) throws IOException, InterruptedException {
    this.shape = shape;
    this.fenced = fenced;
    Topology topology =
        new Topology(
            3, List.of(Topology.describe(Work.STORE, StoreKind.KEY_VALUE, shape.shards(), null)));
    folder = Files.createTempDirectory(shape.dir(), "cenotaph-peers-").toRealPath();
    Layout layout = Layout.create(folder.resolve("cluster"), new Plan(topology, shape.basePort()));
    cluster = LocalCluster.running(layout, node -> command(layout, node));
    Runtime.getRuntime().addShutdownHook(new Thread(cluster::killAll));
    cluster.up();
    work = new Work(fenced);
    ClusterFile file = layout.cluster();
    try (var operator = new CenotaphClient(file, file.tokens().operator())) {
      work.erase(operator.authority());
    }
  }

  private List<String> command(Layout layout, String node) {
    List<String> command = new ArrayList<>(List.of("taskset", "-c", shape.serverCores()));
    command.addAll(Jvm.command(layout, node, List.of()));
    if (!fenced) {
      Collections.replaceAll(command, StoreMain.class.getName(), UngatedStoreMain.class.getName());
    }
    return command;
  }

  /** Prints the result too. */
  Result measure(PeersBenchmark.Case load, Duration warmup, Duration length)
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
    Thread.sleep(warmup.toMillis());

    Duration serversBefore = servers.cpu();
    Duration ownBefore = ownCpu();
    long startNanos = System.nanoTime();
    Callers.Tally tally = callers.newTally();
    Thread.sleep(length.toMillis());
    callers.newTally();
    long endNanos = System.nanoTime();
    double seconds = (endNanos - startNanos) / 1e9;
    double serverCpuS = servers.cpu().minus(serversBefore).toMillis() / 1e3;
    double ownCpuS = ownCpu().minus(ownBefore).toMillis() / 1e3;
    callers.stop();
    checkState(tally.accepted().sum() > 0, "No write was accepted in the measured time");

    // A read waits for its engine, so this shows how far the log had run ahead.
    for (int shard = 0; shard < shape.shards(); shard++) {
      stores.get(0).scan(shard, "", 1).join();
    }
    long accepted = tally.accepted().sum();
    Result result = new Result(accepted / seconds, serverCpuS * 1e6 / accepted);
    System.out.printf(
        "%s shards=%d batch=%d callers=%d clients=%d rate=%.0f p50_ms=%.1f p99_ms=%.1f"
            + " cpu_s_per_m=%.1f server_cores=%.2f load_cores=%.2f turned_away=%s drain_ms=%d%n",
        fenced ? "fenced" : "no-gate",
        shape.shards(),
        load.batchWrites(),
        load.callers(),
        load.clients(),
        result.rate(),
        tally.batches().percentileMs(50),
        tally.batches().percentileMs(99),
        result.cpuSPerMillion(),
        serverCpuS / seconds,
        ownCpuS / seconds,
        tally.turnedAway(),
        (System.nanoTime() - endNanos) / 1_000_000);
    clients.forEach(CenotaphClient::close);
    return result;
  }

  /** Checks the answers against the store, and removes the cluster if they hold. */
  void finish() throws IOException, InterruptedException {
    ClusterFile file = cluster.layout().cluster();
    try (var operator = new CenotaphClient(file, file.tokens().operator());
        var checker = new CenotaphClient(file, file.tokens().writer())) {
      System.out.println("checked " + work.check(checker, operator.authority()));
    }
    cluster.killAll();
    FileTrees.delete(folder);
  }

  private static Duration ownCpu() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow();
  }
}
