package dev.cenotaph.cli.controls;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Lists;
import dev.cenotaph.cli.remote.HttpApi;
import dev.cenotaph.launcher.ClusterEdits;
import dev.cenotaph.launcher.Layout;
import dev.cenotaph.launcher.LocalCluster;
import dev.cenotaph.launcher.Topology;
import dev.cenotaph.protocol.Json;
import dev.cenotaph.protocol.config.ClusterMap;
import dev.cenotaph.protocol.config.NodeSpec;
import dev.cenotaph.protocol.config.StoreKind;
import dev.cenotaph.protocol.config.StoreSpec;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "add",
    description = {
      "Register a store with a running cluster. Every open and later erasure then waits for it.",
      "On one machine, this lays the store out and starts it. For a cluster from \"cenotaph init\", add the store to the topology and run init again first."
    },
    footer = {
      "  cenotaph store add notes --kind key-value --shards 2 --copies 3 --dir run",
      "  cenotaph store add notes-copy --primary notes --dir run",
      "  cenotaph store add cache --kind external --standby --dir run",
      "  cenotaph store add crm --kind service --level fenced --url http://127.0.0.1:8080 --token-file crm.token --dir run",
      "  cenotaph store add files --kind s3 --level fenced --bucket-file files.json --dir run",
      "  cenotaph store add jobs --kind kafka --level fenced --settings-file jobs.json --dir run",
      "  cenotaph store add notes --dir production"
    })
final class AddStoreCommand extends StoreCommands.OneStore {
  @Option(
      names = "--kind",
      paramLabel = "KIND",
      description = "As in a topology file, or service, s3 or manual.")
  @Nullable String kind;

  @Option(names = "--shards", paramLabel = "N", description = "Default: 1.")
  int shards = 1;

  @Option(names = "--copies", paramLabel = "N", description = "Of each shard: 1 or 3. Default: 1.")
  @Nullable Integer copies;

  @Option(
      names = "--nodes",
      paramLabel = "N",
      description = "Default: as many as it has shards or copies, whichever is more.")
  @Nullable Integer nodeCount;

  @Option(
      names = "--primary",
      paramLabel = "STORE",
      description = "Make it a replica of this store.")
  @Nullable String primary;

  @Option(
      names = "--standby",
      description =
          "Lay out a second agent for an external store, even one that was added earlier.")
  boolean standby;

  @Mixin HostedStoreOptions hosted = new HostedStoreOptions();

  @Override
  protected void run() throws IOException {
    lockFiles();
    HttpApi api = httpApi();
    // Before any file changes, so that a name which is taken, or a bad token, leaves none behind.
    checkOperator(api);
    for (JsonNode known : api.get("/v1/stores").path("items")) {
      checkArgument(
          !known.path("name").asText().equals(store) || !known.hasNonNull("retired_at"),
          "%s was retired; choose another name",
          store);
      checkArgument(
          !known.path("name").asText().equals(store) || !known.has("level") || hosted.applyTo(kind),
          "%s exists, with another kind",
          store);
    }
    if (hosted.applyTo(kind)) {
      checkArgument(
          shards == 1 && copies == null && nodeCount == null && primary == null && !standby,
          "A service has no shards, copies, nodes, primary or standby");
      print(
          hosted.register(api, dir, store, kind),
          store
              + " is registered. Every erasure now waits for it, and \"cenotaph status\" shows if it fails.");
      return;
    }
    ClusterMap map = clusterFile().map();
    boolean isNew = map.nodesOf(store).isEmpty();
    checkArgument(
        !standby || (isNew ? described(map) : map.store(store)).kind() == StoreKind.EXTERNAL,
        "--standby is for an external store");
    if (isNew) {
      checkArgument(
          clusterFile().caPem() == null,
          "Add %s to the topology, and run \"cenotaph init\" again first",
          store);
      ClusterEdits.addStore(Layout.open(dir), described(map));
    } else if (kind != null || primary != null) {
      StoreSpec laidOut = map.store(store);
      StoreSpec asked = described(map);
      checkArgument(
          asked.kind() == laidOut.kind()
              && asked.shards() == laidOut.shards()
              && Objects.equals(asked.primary(), laidOut.primary()),
          "%s exists, with another kind, primary or number of shards",
          store);
    }
    if (!isNew) {
      StoreSpec laidOut = map.store(store);
      checkArgument(
          (copies == null || copies == laidOut.copies())
              && (nodeCount == null || nodeCount == laidOut.nodeCount()),
          "%s exists, with another number of copies or nodes",
          store);
    }
    boolean gainsStandby =
        standby && map.nodes().stream().noneMatch(n -> n.standby() && store.equals(n.store()));
    if (gainsStandby) {
      checkArgument(
          clusterFile().caPem() == null,
          "Give %s a standby in the topology, and run \"cenotaph init\" again",
          store);
      ClusterEdits.addStandby(Layout.open(dir), store);
    }
    JsonNode added = api.post("/v1/stores", ClusterEdits.joinOf(dir, store));
    String restart =
        gainsStandby && !isNew
            ? "\nFirst restart the running agent, and the authority's nodes and the apps one by one,"
                + " so that they know of the standby."
            : "";
    print(added, store + " is registered" + start() + restart);
  }

  static boolean hasOwnNodes(String kind) {
    return kind.matches("key-value|append-log|blob|search|queue|external");
  }

  private StoreSpec described(ClusterMap map) {
    checkArgument(
        kind == null || hasOwnNodes(kind),
        "--kind is key-value, append-log, blob, search, queue, external or service");
    StoreKind parsed = kind == null ? null : Json.MAPPER.convertValue(kind, StoreKind.class);
    checkArgument(copies == null || copies > 0, "--copies is 1 or 3");
    checkArgument(nodeCount == null || nodeCount > 0, "--nodes is at least 1");
    return Topology.describe(store, parsed, shards, primary == null ? null : map.store(primary))
        .withCopies(
            Objects.requireNonNullElse(copies, 1), Objects.requireNonNullElse(nodeCount, 0));
  }

  private String start() throws IOException {
    if (clusterFile().caPem() != null) {
      return ". Copy its hosts' bundles, and run \"cenotaph up\" there.";
    }
    LocalCluster cluster = localCluster();
    List<String> nodes = Lists.transform(clusterFile().map().nodesOf(store), NodeSpec::name);
    if (cluster.layout().isAgent(nodes.get(0))) {
      return clusterFile().nodes().stream()
          .filter(node -> store.equals(node.store()))
          .map(node -> cluster.layout().folder(node.name()).config().toString())
          .collect(Collectors.joining(", and one with ", ". Start its agent with ", ""));
    }
    for (String node : nodes) {
      cluster.node(node).start();
    }
    for (String node : nodes) {
      cluster.awaitReady(node);
    }
    return " and serving.";
  }
}
