package dev.cenotaph.cli.brakes;

import com.fasterxml.jackson.databind.JsonNode;
import dev.cenotaph.cli.ClusterCommand;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    name = "cancel",
    description =
        "Withdraw a request that waits, a whole batch of them, or a proposal to loosen the brakes. An erasure cannot be cancelled.",
    footer = {"  cenotaph cancel h7 --dir run", "  cenotaph cancel b3 --dir run"})
@SuppressWarnings("NullAway.Init") // picocli sets the field.
public final class CancelCommand extends ClusterCommand {
  @Parameters(paramLabel = "ID", description = "The id of a request, a batch or a proposal.")
  String id;

  @Override
  protected void run() throws IOException {
    Waiting kind = Waiting.withId(id);
    JsonNode answer = kind.post(httpApi(), id, "cancel");
    print(answer, kind.describe(answer));
  }
}
