package dev.cenotaph.cli.controls;

import static com.google.common.base.Preconditions.checkArgument;

import dev.cenotaph.cli.brakes.BrakeText;
import dev.cenotaph.cli.remote.HttpApi;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "batches",
    description =
        "List the batches of requests that the brakes keep waiting, or the subjects of one.",
    footer = {"  cenotaph batches --dir run", "  cenotaph batches b3 --dir run"})
public final class BatchesCommand extends ListCommand {
  @Parameters(arity = "0..1", paramLabel = "ID", description = "List this batch's requests.")
  @Nullable String id;

  @Option(names = "--limit", paramLabel = "N", description = "Show at most N. Default: 1000.")
  long limit = 1000;

  @Override
  protected void run() throws IOException {
    checkArgument(limit >= 1, "--limit must be 1 or more");
    if (id == null) {
      list(
          "/v1/batches",
          limit,
          "id",
          "state",
          "requested_by",
          "ticket",
          "waiting",
          "growing",
          "starts_at",
          "approved_by");
    } else {
      String path = "/v1/batches/" + HttpApi.encode(id);
      // It is read first, so that a batch which is shown as whole is listed whole.
      String summary = BrakeText.batch(httpApi().get(path));
      list(path + "/requests", limit, "id", "subject", "state", "erasure_id");
      remarks().println(summary);
    }
  }
}
