package dev.cenotaph.cli.controls;

import com.fasterxml.jackson.databind.JsonNode;
import dev.cenotaph.cli.remote.HttpApi;
import dev.cenotaph.cli.remote.InspectionText;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.TreeSet;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "round",
    description = "Have a store that works in the background, such as a lake, begin a round now.",
    footer = "  cenotaph store round lake --wait --dir run")
final class RoundCommand extends StoreCommands.OneStore {
  private static final Duration POLL = Duration.ofMillis(250);

  @Option(names = "--wait", description = "Return once it has confirmed every erasure so far.")
  boolean waitUntilConfirmed;

  @Override
  protected void run() throws IOException, InterruptedException {
    HttpApi api = httpApi();
    TreeSet<Long> waiting = new TreeSet<>();
    if (waitUntilConfirmed) {
      api.list(
          "/v1/erasures?state=partial&limit=1000",
          Long.MAX_VALUE,
          erasure -> {
            if (isPending(erasure)) {
              waiting.add(erasure.path("id").asLong());
            }
          });
    }
    JsonNode asked = post("retry", Map.of());
    if (!waitUntilConfirmed) {
      print(asked, "Asked " + store + " for a round.");
      return;
    }
    String said = "";
    while (!waiting.isEmpty()) {
      JsonNode erasure = api.erasure(waiting.last());
      if (!isPending(erasure)) {
        waiting.pollLast();
        continue;
      }
      JsonNode own = erasure.path("stores").path(store);
      String why = InspectionText.whyPending(own);
      if (!why.isEmpty() && !why.equals(said)) {
        progress().println("Not yet: " + why);
        said = why;
      }
      Thread.sleep(POLL.toMillis());
    }
    print(asked, store + " has confirmed every erasure from before the round.");
  }

  private boolean isPending(JsonNode erasure) {
    return erasure.path("pending_stores").valueStream().anyMatch(one -> one.asText().equals(store));
  }
}
