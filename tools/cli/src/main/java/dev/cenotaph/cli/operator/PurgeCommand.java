package dev.cenotaph.cli.operator;

import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Stopwatch;
import dev.cenotaph.cli.ClusterCommand;
import dev.cenotaph.cli.remote.Failure;
import dev.cenotaph.cli.remote.HttpApi;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "purge",
    description = {
      "Have the stores remove erased rows' bytes from their files now, not by their deadline.",
      "It waits 10 seconds, and exits with 3 if a store cannot purge or does not answer. A large store goes on purging afterwards.",
      "\"cenotaph status SUBJECT\" shows when each has. Backups are left alone."
    },
    footer = {"  cenotaph purge --dir run", "  cenotaph purge --store ledger --wait --dir run"})
public final class PurgeCommand extends ClusterCommand {
  /** Long enough for a node to try again after a failure. */
  private static final int PATIENCE_S = 10;

  private static final Duration POLL = Duration.ofMillis(200);

  @Option(names = "--store", paramLabel = "NAME", description = "Only this store.")
  @Nullable String store;

  @Option(names = "--wait", description = "Wait for the end, and exit with 3 unless all purged.")
  boolean waitForEnd;

  @Override
  protected void run() throws IOException, InterruptedException {
    HttpApi api = httpApi();
    ObjectNode asked = (ObjectNode) api.purge(store);
    Stopwatch waited = Stopwatch.createStarted();
    List<JsonNode> stores = stores(api);
    while (!named(stores, "purging", "unanswered", "failing").isEmpty()
        && (waited.elapsed().toSeconds() < PATIENCE_S || awaitsEnd(stores))) {
      Thread.sleep(POLL.toMillis());
      stores = stores(api);
    }
    asked.putArray("stores").addAll(stores);
    String head =
        "Asked %s to purge every erasure up to id %s."
            .formatted(store == null ? "every store" : store, asked.path("through").asText());
    print(asked, stores.stream().map(PurgeCommand::line).collect(joining("", head, "")));
    List<String> unable = named(stores, "unanswered", "failing");
    if (!unable.isEmpty()) {
      throw new Failure(
          Failure.Kind.PARTIAL,
          "NOT purged: %s. The request stands, and is carried out once that is possible."
              .formatted(String.join(", ", unable)));
    }
  }

  private boolean awaitsEnd(List<JsonNode> stores) {
    return waitForEnd && !named(stores, "purging").isEmpty();
  }

  private List<JsonNode> stores(HttpApi api) throws IOException {
    return api.get("/v1/purge")
        .path("items")
        .valueStream()
        .filter(item -> store == null || item.path("store").asText().equals(store))
        .toList();
  }

  private static List<String> named(List<JsonNode> stores, String... states) {
    return stores.stream()
        .filter(item -> List.of(states).contains(item.path("state").asText()))
        .map(item -> item.path("store").asText())
        .toList();
  }

  private static String line(JsonNode item) {
    String node = item.path("node").asText();
    return "\n  %-22s %s"
        .formatted(
            item.path("store").asText(),
            switch (item.path("state").asText()) {
              case "purged" -> "purged";
              case "purging" -> "still purging";
              case "failing" -> node + " cannot purge: " + item.path("error").asText();
              default -> "no answer from " + node;
            });
  }
}
