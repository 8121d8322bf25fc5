package dev.cenotaph.cli.controls;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "fence",
    description = {
      "Choose whether a fenced service asks the gate, or goes by the guards in its own database.",
      "With a local fence it needs no hub to read and write, and acknowledgements wait for it."
    },
    footer = "  cenotaph store fence payments local --wait --dir run")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
final class StoreFenceCommand extends StoreCommands.OneStore {
  private static final long POLL_MS = 200;

  @Parameters(index = "1", paramLabel = "FENCE", description = "local or gate.")
  String fence;

  @Option(names = "--wait", description = "Wait until the service's database has the change.")
  boolean wait;

  @Override
  protected void run() throws IOException, InterruptedException {
    checkArgument(fence.equals("local") || fence.equals("gate"), "The fence is local or gate");
    JsonNode now = post("fence", Map.of("fence", fence));
    while (wait && isChanging(now) && !now.path("state").asText().equals("retired")) {
      Thread.sleep(POLL_MS);
      for (JsonNode one : httpApi().stores()) {
        now = one.path("name").asText().equals(store) ? one : now;
      }
    }
    print(
        now,
        isChanging(now)
            ? "The fence of %s will be %s once a hub has told its database.".formatted(store, fence)
            : "The fence of %s is %s.".formatted(store, now.path("fence").asText("gate")));
  }

  private static boolean isChanging(JsonNode store) {
    return store.path("fence").asText().startsWith("changing");
  }
}
