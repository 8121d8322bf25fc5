package dev.cenotaph.cli.moves;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Stopwatch;
import dev.cenotaph.cli.ClusterCommand;
import dev.cenotaph.cli.Consent;
import dev.cenotaph.cli.remote.Failure;
import dev.cenotaph.cli.remote.HttpApi;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** A command that shows a plan, asks, orders it, and can wait for its moves. */
abstract class MovingCommand extends ClusterCommand {
  static final Duration POLL = Duration.ofMillis(250);
  private static final Duration CLEANING_PATIENCE = Duration.ofMinutes(1);

  @Mixin Consent consent = new Consent();

  @Option(
      names = "--wait",
      description = "Show the progress, and return once the change has ended.")
  boolean waits;

  Map<String, ?> request(boolean preview) {
    return Map.of("preview", preview);
  }

  final JsonNode preview(HttpApi api, String path) throws IOException {
    return api.post(path, request(true));
  }

  final JsonNode order(HttpApi api, String path) throws IOException {
    return api.post(path, request(false));
  }

  /** Gives the plan that was ordered, which differs from the one shown if the store has changed. */
  final JsonNode orderOnceConfirmed(HttpApi api, String path, String question) throws IOException {
    if (!consent.given()) {
      confirm((MoveText.ofPlan(preview(api, path)) + "\n" + question).strip());
    }
    return order(api, path);
  }

  /**
   * A store that has been split cleans again after a restore or a recovery, and no copy can move
   * meanwhile. That is usually brief. If not, the order is refused and says why.
   */
  final void outwaitCleaning(HttpApi api, String store) throws IOException, InterruptedException {
    if (waits) {
      Stopwatch waited = Stopwatch.createStarted();
      awaitNone(
          api,
          "/v1/splits",
          split ->
              split.path("store").asText().equals(store)
                  && split.path("state").asText().equals("cleaning")
                  && waited.elapsed().compareTo(CLEANING_PATIENCE) < 0,
          MoveText::ofSplit);
    }
  }

  final void awaitMoves(HttpApi api, String store) throws IOException, InterruptedException {
    awaitNone(api, "/v1/moves?store=" + HttpApi.encode(store), any -> true, MoveText::line);
  }

  /** Shows a list's awaited items until it has none. An outage of the authority only delays it. */
  final void awaitNone(
      HttpApi api, String list, Predicate<JsonNode> awaited, Function<JsonNode, String> line)
      throws IOException, InterruptedException {
    awaitNone(api, list, "items", awaited, line);
  }

  final void awaitNone(
      HttpApi api,
      String list,
      String field,
      Predicate<JsonNode> awaited,
      Function<JsonNode, String> line)
      throws IOException, InterruptedException {
    Set<String> shown = new HashSet<>();
    while (true) {
      try {
        List<String> left =
            api.get(list).path(field).valueStream().filter(awaited).map(line).toList();
        if (left.isEmpty()) {
          return;
        }
        left.stream().filter(shown::add).forEach(progress()::println);
      } catch (Failure e) {
        if (e.kind() != Failure.Kind.UNAVAILABLE) {
          throw e;
        }
      }
      Thread.sleep(POLL.toMillis());
    }
  }

  /** Empty if the authority lists no such node. */
  static Optional<String> stateOf(HttpApi api, String node) throws IOException {
    return api.get("/v1/nodes")
        .path("items")
        .valueStream()
        .filter(item -> item.path("name").asText().equals(node))
        .map(item -> item.path("state").asText())
        .findAny();
  }

  static String storePath(String store, String action) {
    return "/v1/stores/" + HttpApi.encode(store) + "/" + action;
  }
}
