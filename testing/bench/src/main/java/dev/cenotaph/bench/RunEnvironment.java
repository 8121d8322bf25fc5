package dev.cenotaph.bench;

import static com.google.common.base.Preconditions.checkArgument;

import dev.cenotaph.bench.faults.Machine;
import dev.cenotaph.bench.faults.Relay;
import dev.cenotaph.bench.faults.Targets;
import dev.cenotaph.bench.history.History;
import dev.cenotaph.bench.workload.Fault.Action;
import dev.cenotaph.bench.workload.Workload;
import dev.cenotaph.core.Io;
import dev.cenotaph.launcher.Layout;
import dev.cenotaph.launcher.LocalCluster;
import dev.cenotaph.launcher.LocalNode;
import dev.cenotaph.launcher.Plan;
import dev.cenotaph.launcher.Ports;
import dev.cenotaph.launcher.Topology;
import dev.cenotaph.protocol.config.ClusterFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A run's own folder, and the cluster that it uses: a fresh one in that folder, or one given. */
final class RunEnvironment {
  private final Options options;
  private final Path folder;
  private @Nullable Machine machine;

  RunEnvironment(Options options) throws IOException {
    this.options = options;
    Path parent =
        Objects.requireNonNullElse(options.dir(), Path.of(System.getProperty("java.io.tmpdir")));
    folder =
        Files.createTempDirectory(Files.createDirectories(parent), "cenotaph-bench-").toRealPath();
  }

  static History history(Path runFolder) {
    return new History(runFolder.resolve("history"));
  }

  Path folder() {
    return folder;
  }

  boolean fresh() {
    return options.cluster() == null;
  }

  /** The folder of the cluster's {@code cluster.json}. */
  Path clusterDir() {
    Path given = options.cluster();
    return given == null
        ? folder.resolve("cluster")
        : Objects.requireNonNull(given.toAbsolutePath().getParent());
  }

  /** Null if the bench does not control the cluster's processes. */
  synchronized @Nullable Machine machine() {
    return machine;
  }

  /** Lays a fresh cluster out, or reads the given one. */
  synchronized ClusterFile prepare() throws IOException {
    Workload workload = options.workload();
    boolean isolates = workload.faultsInTime().stream().anyMatch(f -> f.action() == Action.ISOLATE);
    Path given = options.cluster();
    return given == null ? layOut(isolates) : adopt(ClusterFile.read(given), isolates);
  }

  /** Kills a fresh cluster. A given one is left running, with every fault undone. */
  synchronized void release() {
    if (machine == null) {
      return;
    }
    if (fresh()) {
      machine.cluster().killAll();
    } else {
      for (LocalNode node : machine.cluster().nodes()) {
        node.resume();
        Io.run(node::start);
      }
    }
    Relay relay = machine.relay();
    if (relay != null) {
      Io.run(relay::close);
    }
  }

  private ClusterFile layOut(boolean isolates) throws IOException {
    Workload.Topology wanted = options.workload().topology();
    Topology topology =
        options.topology() == null
            ? Topology.standard(wanted.authorityNodes(), wanted.shards())
                .withCopies(wanted.copies())
            : Topology.read(options.topology());
    if (options.lease() != null) {
      topology = topology.withLease(options.lease());
    }
    topology = Targets.withSpares(topology, options.workload());
    int basePort = options.basePort() == null ? Ports.findFree(topology) : options.basePort();
    Layout layout =
        Layout.create(
            clusterDir(),
            isolates
                ? new Plan(topology, basePort, node -> Relay.ADVERTISED_HOST)
                : new Plan(topology, basePort));
    Relay relay = isolates ? new Relay(layout.cluster().nodes(), folder.resolve("hosts")) : null;
    LocalCluster cluster =
        LocalCluster.attached(layout, relay == null ? node -> List.of() : relay::jvmOptions);
    machine = new Machine(cluster, relay, folder.resolve("disks"));
    return layout.cluster();
  }

  private ClusterFile adopt(ClusterFile cluster, boolean isolates) throws IOException {
    if (!options.workload().faultsInTime().isEmpty()) {
      checkArgument(
          options.workload().faultsInTime().stream()
              .noneMatch(fault -> fault.action() == Action.DRAIN),
          "drain needs a cluster that the bench starts; leave out --cluster");
      checkArgument(
          !isolates, "isolate needs a cluster that the bench starts; leave out --cluster");
      checkArgument(
          cluster.nodes().stream().allMatch(node -> Files.exists(Path.of(node.pidFile()))),
          "The workload has faults, but not all of the cluster's nodes run on this machine;"
              + " take the faults out of the file, and cause them from outside");
      machine =
          new Machine(LocalCluster.of(Layout.open(clusterDir())), null, folder.resolve("disks"));
    }
    return cluster;
  }
}
