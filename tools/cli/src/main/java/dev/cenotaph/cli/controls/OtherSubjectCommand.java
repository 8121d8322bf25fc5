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
    name = "other-subject",
    description = {
      "Declare that a store's rows under another spelling of an erased id are someone else's.",
      "They stay, and the erasure no longer waits for them. Your name and reason go in the audit log and on the certificate. If they are the same person's, erase the id as it is stored instead."
    },
    footer =
        "  cenotaph other-subject 41 --store bank --stored-as 42 --reason 'A typo for 0043' --dir run")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class OtherSubjectCommand extends ClusterCommand {
  @Parameters(paramLabel = "ID", description = "The erasure's id.")
  String id;

  @Option(names = "--store", required = true, paramLabel = "NAME", description = "The store.")
  String store;

  @Option(
      names = "--stored-as",
      required = true,
      paramLabel = "SUBJECT",
      description = "The id as that store has it.")
  String storedAs;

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
          "Leave the rows of %s in %s out of erasure %s? This cannot be undone."
              .formatted(storedAs, store, id));
    }
    JsonNode erasure =
        httpApi()
            .post(
                "/v1/erasures/" + HttpApi.encode(id) + "/other-subjects",
                Map.of("store", store, "stored_as", storedAs, "reason", reason));
    print(
        erasure,
        "Recorded. Erasure %s leaves the rows of %s in %s alone.".formatted(id, storedAs, store));
  }
}
