package dev.cenotaph.cli.controls;

import com.fasterxml.jackson.databind.JsonNode;
import dev.cenotaph.cli.ClusterCommand;
import dev.cenotaph.cli.remote.HttpApi;
import java.io.IOException;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    name = "cancel",
    description =
        "Withdraw a request that a legal hold keeps waiting. An erasure cannot be cancelled.",
    footer = "  cenotaph cancel h7 --dir run")
@SuppressWarnings("NullAway.Init") // picocli sets the field.
public final class CancelCommand extends ClusterCommand {
  @Parameters(paramLabel = "ID", description = "The held request's id.")
  String id;

  @Override
  protected void run() throws IOException {
    JsonNode request = httpApi().post("/v1/erasures/" + HttpApi.encode(id) + "/cancel", Map.of());
    print(
        request,
        "Request " + id + " is cancelled; " + request.path("subject").asText() + " is not erased.");
  }
}
