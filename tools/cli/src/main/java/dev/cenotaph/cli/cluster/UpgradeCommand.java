package dev.cenotaph.cli.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Strings;
import com.google.common.collect.Streams;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.cenotaph.cli.ClusterCommand;
import dev.cenotaph.cli.Consent;
import dev.cenotaph.cli.remote.Failure;
import dev.cenotaph.cli.remote.HttpApi;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "upgrade",
    description = {
      "Show each node's release, and turn on the new commands and formats once every node has them.",
      "That raises the cluster's feature level. Until then, any node can go back to the older release."
    },
    footer = {"  cenotaph upgrade --dir production", "  cenotaph upgrade --wait --yes --dir run"})
public final class UpgradeCommand extends ClusterCommand {
  private static final String PATH = "/v1/upgrade";
  private static final Duration POLL = Duration.ofSeconds(1);

  @Mixin Consent consent = new Consent();

  @Option(names = "--wait", description = "Wait for the nodes that still lack the new release.")
  boolean waitForNodes;

  @Override
  protected void run() throws IOException {
    HttpApi api = httpApi();
    JsonNode status = waitForNodes ? awaitNodes(api) : api.get(PATH);
    int level = status.path("level").asInt();
    int newest = status.path("newest_level").asInt();
    remarks().println(table(status));
    if (!waitingFor(status).isEmpty()) {
      print(status, "The feature level is " + level + ".");
      throw new Failure(
          Failure.Kind.REFUSED,
          "Level %s waits for %s to run the new release. Nothing was changed."
              .formatted(newest, waitingFor(status)));
    }
    if (newest == level) {
      print(status, "The feature level is " + level + ", and no node's release has a newer one.");
      return;
    }
    if (!consent.given()) {
      confirm(
          "Raise the feature level from %s to %s? No node can go back to an older release afterwards."
              .formatted(level, newest));
    }
    print(api.post(PATH, Map.of("level", newest)), "The feature level is now " + newest + ".");
  }

  private JsonNode awaitNodes(HttpApi api) throws IOException {
    String shown = "";
    while (true) {
      JsonNode status = api.get(PATH);
      String waiting = waitingFor(status);
      if (waiting.isEmpty()) {
        return status;
      }
      if (!waiting.equals(shown)) {
        progress().println("Waiting for " + waiting + ".");
        shown = waiting;
      }
      Uninterruptibles.sleepUninterruptibly(POLL);
    }
  }

  private static String waitingFor(JsonNode status) {
    return Streams.stream(status.path("waiting_for"))
        .map(JsonNode::asText)
        .collect(Collectors.joining(", "));
  }

  private static String table(JsonNode status) {
    List<JsonNode> nodes = Streams.stream(status.path("nodes")).toList();
    int width = nodes.stream().mapToInt(n -> n.path("name").asText().length()).max().orElse(0);
    return nodes.stream()
        .map(node -> Strings.padEnd(node.path("name").asText(), width + 2, ' ') + release(node))
        .collect(Collectors.joining(System.lineSeparator()));
  }

  private static String release(JsonNode node) {
    if (!node.hasNonNull("release")) {
      return "not answering";
    }
    int oldest = node.path("oldest_level").asInt();
    int newest = node.path("newest_level").asInt();
    return node.path("release").asText()
        + (oldest == newest ? ", level " + newest : ", levels " + oldest + " to " + newest);
  }
}
