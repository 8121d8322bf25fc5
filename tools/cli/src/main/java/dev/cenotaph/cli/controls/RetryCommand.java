package dev.cenotaph.cli.controls;

import com.fasterxml.jackson.databind.JsonNode;
import dev.cenotaph.cli.ClusterCommand;
import dev.cenotaph.cli.remote.HttpApi;
import java.io.IOException;
import java.util.Map;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    name = "retry",
    description = "Have the stores that a partial erasure waits for try again now.",
    footer = "  cenotaph retry 41 --dir run")
@SuppressWarnings("NullAway.Init") // picocli sets the field.
public final class RetryCommand extends ClusterCommand {
  @Parameters(paramLabel = "ID", description = "The erasure's id.")
  String id;

  @Override
  protected void run() throws IOException {
    JsonNode asked = httpApi().post("/v1/erasures/" + HttpApi.encode(id) + "/retry", Map.of());
    String stores =
        asked.path("stores").valueStream().map(JsonNode::asText).collect(Collectors.joining(", "));
    print(asked, "Asked " + stores + " to try again. A store that is down or paused still waits.");
  }
}
