package dev.cenotaph.cli.operator;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.cenotaph.cli.ClusterCommand;
import dev.cenotaph.cli.moves.MoveText;
import dev.cenotaph.cli.remote.Failure;
import dev.cenotaph.cli.remote.HttpApi;
import dev.cenotaph.cli.remote.InspectionText;
import dev.cenotaph.proof.CertificateWords;
import dev.cenotaph.protocol.Json;
import dev.cenotaph.protocol.config.NodeSpec;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "status",
    description = "Show a subject and its latest erasure, one erasure, or the nodes.",
    footer = {
      "  cenotaph status --dir run",
      "  cenotaph status cus-1042 --dir run",
      "  cenotaph status --erasure 17 --json --dir run"
    })
public final class StatusCommand extends ClusterCommand {
  /** A dead machine costs its probe 3 s, and a large cluster may have many. */
  private static final int PROBES_AT_ONCE = 128;

  private record NodeState(
      String name,
      @Nullable String store,
      String http,
      boolean serving,
      @Nullable String problem) {}

  private interface Question {
    JsonNode ask() throws IOException;
  }

  @Parameters(paramLabel = "SUBJECT", arity = "0..1", description = "A subject's id.")
  @Nullable String subject;

  @Option(
      names = "--erasure",
      paramLabel = "ID",
      description = "An erasure's id, or a held request's.")
  @Nullable String erasureId;

  @Override
  protected void run() throws IOException {
    checkArgument(subject == null || erasureId == null, "Give a subject or --erasure, not both");
    HttpApi api = httpApi();
    if (subject != null) {
      showSubject(api, subject);
    } else if (erasureId != null) {
      JsonNode erasure = api.get("/v1/erasures/" + HttpApi.encode(erasureId));
      print(erasure, inWords(api, erasure));
    } else {
      showNodes(api);
    }
  }

  private void showSubject(HttpApi api, String id) throws IOException {
    ObjectNode state = (ObjectNode) api.subject(id);
    String text =
        String.format(
            Locale.ROOT,
            "%s is %s, at generation %d.",
            id,
            state.path("erased").asBoolean() ? "erased" : "live",
            state.path("generation").asLong());
    JsonNode erasure = api.latestOf(id);
    print(
        state.set("erasure", erasure),
        erasure == null ? text : text + "\n" + inWords(api, erasure));
  }

  private static String inWords(HttpApi api, JsonNode erasure) throws IOException {
    List<String> pending = ErasureText.names(erasure.path("pending_nodes"));
    return ErasureText.full(erasure)
        + (pending.isEmpty() ? "" : HealthText.ofNodes(api.get("/v1/health"), pending));
  }

  private void showNodes(HttpApi api) {
    List<NodeState> probed = probeAll(api);
    JsonNode health = fromAuthority(probed, () -> api.get("/v1/health"));
    JsonNode stores = fromAuthority(probed, api::stores);
    Map<String, List<String>> releases =
        byRelease(fromAuthority(probed, () -> api.get("/v1/upgrade").path("nodes")));
    JsonNode moves = fromAuthority(probed, () -> api.get("/v1/moves").path("items"));
    JsonNode splits = fromAuthority(probed, () -> api.get("/v1/splits").path("items"));
    List<NodeState> nodes = probed.stream().map(node -> withFaults(node, stores)).toList();
    print(
        Map.of(
            "nodes",
            nodes,
            "stores",
            stores,
            "health",
            health.isEmpty() ? Json.MAPPER.nullNode() : health,
            "releases",
            releases,
            "moves",
            moves,
            "splits",
            splits),
        nodes.stream()
                .map(
                    node ->
                        "%-24s %-24s %s"
                            .formatted(
                                node.name(),
                                node.http(),
                                Objects.requireNonNullElse(node.problem(), "serving")))
                .collect(Collectors.joining("\n"))
            + hostedFaults(stores, nodes)
            + describe(releases)
            + (stores.isEmpty() ? "" : "\n\n" + PatrolText.table(stores))
            + (moves.isEmpty() ? "" : "\n\n" + MoveText.of(moves))
            + (splits.isEmpty() ? "" : "\n\n" + MoveText.ofSplits(splits))
            + writtenOff(stores)
            + leases(stores)
            + "\n\n"
            + HealthText.of(health));
  }

  /** The nodes' names, by the release that each last told the authority. */
  private static Map<String, List<String>> byRelease(JsonNode nodes) {
    Map<String, List<String>> releases = new TreeMap<>();
    for (JsonNode node : nodes) {
      if (node.hasNonNull("release")) {
        releases
            .computeIfAbsent(node.get("release").asText(), first -> new ArrayList<>())
            .add(node.get("name").asText());
      }
    }
    return releases;
  }

  private static String describe(Map<String, List<String>> releases) {
    StringBuilder text = new StringBuilder(releases.isEmpty() ? "" : "\n");
    releases.forEach(
        (release, names) ->
            text.append("\nRelease ")
                .append(release)
                .append(releases.size() == 1 ? "" : ": " + String.join(", ", names)));
    return text.toString();
  }

  private static String writtenOff(JsonNode stores) {
    String disks =
        stores
            .valueStream()
            .flatMap(store -> store.path("written_off_disks").valueStream())
            .map(CertificateWords::writtenOff)
            .collect(Collectors.joining("\n"));
    return disks.isEmpty() ? "" : "\n\n" + disks;
  }

  private static String leases(JsonNode stores) {
    return stores
        .valueStream()
        .filter(store -> store.hasNonNull("longest_lease_ms"))
        .map(
            store ->
                "\n\n"
                    + CertificateWords.lease(
                        store.path("name").asText(), store.path("longest_lease_ms")))
        .collect(Collectors.joining());
  }

  /** A store that the hubs sweep has no node of its own to show its faults on. */
  private static String hostedFaults(JsonNode stores, List<NodeState> nodes) {
    List<String> withNodes = nodes.stream().map(NodeState::store).toList();
    return stores
        .valueStream()
        .filter(store -> store.path("state").asText().equals("faulty"))
        .filter(store -> !withNodes.contains(store.path("name").asText()))
        .map(
            store ->
                "\n%s is faulty, confirming no erasure: %s"
                    .formatted(
                        store.path("name").asText(),
                        store
                            .path("nodes")
                            .valueStream()
                            .flatMap(known -> known.path("faults").valueStream())
                            .map(InspectionText::fault)
                            .collect(Collectors.joining(", "))))
        .collect(Collectors.joining());
  }

  /** A faulty store still serves its apps, but must not look well. */
  private static NodeState withFaults(NodeState node, JsonNode stores) {
    String faults =
        stores
            .valueStream()
            .filter(store -> store.path("state").asText().equals("faulty"))
            .flatMap(store -> store.path("nodes").valueStream())
            .filter(known -> known.path("name").asText().equals(node.name()))
            .flatMap(known -> known.path("faults").valueStream())
            .map(InspectionText::fault)
            .collect(Collectors.joining(", "));
    String problem =
        (node.serving() ? "" : node.problem() + "; ") + "faulty, confirming no erasure: " + faults;
    return faults.isEmpty()
        ? node
        : new NodeState(node.name(), node.store(), node.http(), node.serving(), problem);
  }

  /**
   * A list, or an empty one if the authority does not answer, since that is when the nodes' own
   * states matter most.
   */
  private static JsonNode fromAuthority(List<NodeState> nodes, Question question) {
    long serving = nodes.stream().filter(node -> node.store() == null && node.serving()).count();
    long members = nodes.stream().filter(node -> node.store() == null).count();
    try {
      return serving > members / 2 ? question.ask() : Json.MAPPER.createArrayNode();
    } catch (Failure | IOException e) {
      return Json.MAPPER.createArrayNode();
    }
  }

  private List<NodeState> probeAll(HttpApi api) {
    ExecutorService threads = Executors.newFixedThreadPool(PROBES_AT_ONCE);
    try {
      List<CompletableFuture<NodeState>> probes =
          clusterFile().nodes().stream()
              .map(node -> CompletableFuture.supplyAsync(() -> probe(api, node), threads))
              .toList();
      return probes.stream().map(CompletableFuture::join).toList();
    } finally {
      threads.shutdown();
    }
  }

  private static NodeState probe(HttpApi api, NodeSpec node) {
    String problem = null;
    try {
      if (node.store() == null) {
        api.checkReady(node.name());
        problem = api.memberStatus(node.name()).path("not_serving").textValue();
      } else {
        problem = api.storeStatus(node.name()).path("not_serving").textValue();
      }
    } catch (Failure | IOException e) {
      problem = e.getMessage();
    }
    return new NodeState(
        node.name(), node.store(), api.addressOf(node.name()), problem == null, problem);
  }
}
