package dev.cenotaph.cli.brakes;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.JsonNode;
import dev.cenotaph.cli.ClusterCommand;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "approve",
    description = {
      "Approve what another operator has asked for: a batch, one request, or a looser policy.",
      "With no grace period left, the subjects are erased at once. \"cenotaph batches ID\" lists them."
    },
    footer = {
      "  cenotaph approve b3 --dir run",
      "  cenotaph approve h7 --dir run",
      "  cenotaph approve p1 --dir run"
    })
@SuppressWarnings("NullAway.Init") // picocli sets the field.
public final class ApproveCommand extends ClusterCommand {
  @Parameters(paramLabel = "ID", description = "The id of a batch, a request or a proposal.")
  String id;

  @Option(
      names = "--subjects",
      paramLabel = "N",
      description = "Refuse unless the batch has the N subjects that you have checked.")
  @Nullable Long subjects;

  @Override
  protected void run() throws IOException {
    Waiting kind = Waiting.withId(id);
    checkArgument(subjects == null || kind == Waiting.BATCH, "--subjects is for a batch");
    JsonNode answer =
        kind.post(httpApi(), id, subjects == null ? "approve" : "approve?subjects=" + subjects);
    print(answer, kind.describe(answer));
  }
}
