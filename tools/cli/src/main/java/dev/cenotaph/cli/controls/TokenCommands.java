package dev.cenotaph.cli.controls;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.JsonNode;
import dev.cenotaph.cli.ClusterCommand;
import dev.cenotaph.cli.brakes.BrakeText;
import dev.cenotaph.cli.remote.HttpApi;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "token",
    description =
        "Create, list, approve and revoke tokens. Commands use CENOTAPH_TOKEN, if it is set.",
    synopsisSubcommandLabel = "COMMAND",
    footer = {
      "%nExamples:",
      "  cenotaph token list --dir run",
      "  cenotaph token revoke billing --dir run"
    },
    subcommands = {
      TokenCommands.Create.class,
      TokenCommands.Show.class,
      TokenCommands.Approve.class,
      TokenCommands.Revoke.class
    })
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class TokenCommands {
  @Command(
      name = "create",
      description = "Print a new token. Only its hash is kept, so it cannot be shown again.",
      footer = {
        "  cenotaph token create dpo --role operator --dir run",
        "  cenotaph token create billing --role writer --stores ledger,invoices --dir run"
      })
  static final class Create extends ClusterCommand {
    @Parameters(paramLabel = "NAME", description = "What the audit log calls its holder.")
    String name;

    @Option(
        names = "--role",
        required = true,
        paramLabel = "ROLE",
        description = "operator, auditor or writer.")
    String role;

    @Option(
        names = "--stores",
        split = ",",
        paramLabel = "STORE",
        description = "Limit a writer to these.")
    @Nullable List<String> stores;

    @Override
    protected void run() throws IOException {
      checkArgument(
          role.matches("operator|auditor|writer"), "--role is operator, auditor or writer");
      checkArgument(stores == null || !stores.isEmpty(), "--stores names no store");
      List<String> limit = stores == null ? List.of() : stores;
      JsonNode token =
          httpApi().post("/v1/tokens", Map.of("name", name, "role", role, "stores", limit));
      print(token, token.path("token").asText());
      if (token.hasNonNull("counts_as")) {
        progress()
            .printf(
                "For the brakes, this token counts as %s until another operator runs \"cenotaph token approve %s\".%n",
                token.path("counts_as").asText(), name);
      }
    }
  }

  @Command(
      name = "list",
      description = "List the tokens, revoked ones included.",
      footer = "  cenotaph token list --dir run")
  static final class Show extends ListCommand {
    @Override
    protected void run() throws IOException {
      list(
          "/v1/tokens",
          Long.MAX_VALUE,
          "name",
          "role",
          "stores",
          "created_by",
          "counts_as",
          "revoked_at");
    }
  }

  @Command(
      name = "approve",
      description =
          "Let an operator's token that someone else created under the brakes count as a person of its own.",
      footer = "  cenotaph token approve dpo --dir run")
  static final class Approve extends ClusterCommand {
    @Parameters(paramLabel = "NAME", description = "The token's name.")
    String name;

    @Override
    protected void run() throws IOException {
      print(
          httpApi().post("/v1/tokens/" + HttpApi.encode(name) + "/approve", Map.of()),
          "The token " + name + " counts as a person of its own.");
    }
  }

  @Command(
      name = "revoke",
      description = "End a token on every node, for good. The last operator's cannot be revoked.",
      footer = "  cenotaph token revoke billing --dir run")
  static final class Revoke extends ClusterCommand {
    @Parameters(paramLabel = "NAME", description = "The token's name.")
    String name;

    @Override
    protected void run() throws IOException {
      JsonNode token = httpApi().post("/v1/tokens/" + HttpApi.encode(name) + "/revoke", Map.of());
      String advice =
          name.equals("operator") ? " From now on, set CENOTAPH_TOKEN to another operator's." : "";
      print(token, "The token " + name + " is revoked." + advice);
      token
          .path("lone_operators")
          .forEach(lone -> progress().println(BrakeText.lone(lone.asText())));
    }
  }
}
