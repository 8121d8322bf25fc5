package dev.cenotaph.cli.controls;

import dev.cenotaph.cli.ClusterCommand;
import dev.cenotaph.cli.remote.HttpApi;
import java.io.IOException;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "attest",
    description = {
      "Record a store owner's word that an erasure is finished there.",
      "It confirms an attested store. At any level, it also ends a call that got no answer, so that the subject can be reopened."
    },
    footer = "  cenotaph attest 41 --store mailer --reference 'Ticket 8812' --dir run")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class AttestCommand extends ClusterCommand {
  @Parameters(paramLabel = "ERASURE", description = "The erasure's id.")
  String id;

  @Option(names = "--store", required = true, paramLabel = "NAME", description = "The store.")
  String store;

  @Option(
      names = "--reference",
      required = true,
      paramLabel = "TEXT",
      description =
          "Where the owner's word can be found. It is kept for good, so put no personal data in it.")
  String reference;

  @Override
  protected void run() throws IOException {
    print(
        httpApi()
            .post(
                "/v1/erasures/" + HttpApi.encode(id) + "/attest",
                Map.of("store", store, "reference", reference)),
        "Recorded that erasure " + id + " is finished in " + store + ".");
  }
}
