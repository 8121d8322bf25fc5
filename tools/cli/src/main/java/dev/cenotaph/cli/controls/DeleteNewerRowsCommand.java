package dev.cenotaph.cli.controls;

import com.fasterxml.jackson.databind.JsonNode;
import dev.cenotaph.cli.ClusterCommand;
import dev.cenotaph.cli.remote.HttpApi;
import java.io.IOException;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "delete-newer-rows",
    description = {
      "Delete the rows that keep an erasure partial because their generation is above its tombstone's.",
      "Such rows were planted, or were written after a reopening that the authority has forgotten. If the subject has returned, reopen it instead. Your name and reason go in the audit log."
    },
    footer = "  cenotaph delete-newer-rows 41 --reason 'Loaded by a faulty import' --dir run")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class DeleteNewerRowsCommand extends ClusterCommand {
  @Parameters(paramLabel = "ID", description = "The erasure's id.")
  String id;

  @Option(names = "--reason", required = true, paramLabel = "TEXT", description = "How you know.")
  String reason;

  @Option(
      names = {"-y", "--yes"},
      description = "Do not ask.")
  boolean yes;

  @Override
  protected void run() throws IOException {
    if (!yes) {
      confirm(
          "Delete the rows that are newer than erasure %s? This cannot be undone.".formatted(id));
    }
    JsonNode ordered =
        httpApi()
            .post(
                "/v1/erasures/" + HttpApi.encode(id) + "/delete-newer-rows",
                Map.of("reason", reason));
    print(ordered, "Ordered. Erasure %s completes once the rows are gone.".formatted(id));
  }
}
