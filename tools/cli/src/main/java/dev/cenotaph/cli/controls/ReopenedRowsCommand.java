package dev.cenotaph.cli.controls;

import static com.google.common.base.Preconditions.checkArgument;

import dev.cenotaph.cli.Consent;
import dev.cenotaph.cli.remote.HttpApi;
import java.io.IOException;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "reopened-rows",
    description = {
      "Say whether a service's rows of a subject that was reopened before it joined are old or new.",
      "Old rows are from before the erasure, and are deleted. New rows stay. Your name and reason go in the audit log."
    },
    footer =
        "  cenotaph store reopened-rows crm 41 new --reason 'Signed up again in May' --dir run")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
final class ReopenedRowsCommand extends StoreCommands.OneStore {
  @Parameters(index = "1", paramLabel = "ID", description = "The erasure's id.")
  String id;

  @Parameters(index = "2", paramLabel = "AGE", description = "old or new.")
  String age;

  @Option(names = "--reason", required = true, paramLabel = "TEXT", description = "How you know.")
  String reason;

  @Mixin Consent consent = new Consent();

  @Override
  protected void run() throws IOException {
    checkArgument(age.equals("old") || age.equals("new"), "The rows are old or new");
    HttpApi api = httpApi();
    String path = "/v1/erasures/" + HttpApi.encode(id);
    String subject = api.get(path).path("subject").asText();
    String rows = "the rows of " + subject + " in " + store;
    boolean old = age.equals("old");
    if (!consent.given()) {
      confirm((old ? "Delete " + rows : "Keep " + rows + " as new") + "? This cannot be undone.");
    }
    print(
        api.post(path + "/reopened-rows", Map.of("store", store, "rows", age, "reason", reason)),
        "Recorded. The hub will " + (old ? "delete " : "keep ") + rows + ".");
  }
}
