package dev.cenotaph.cli.brakes;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.primitives.Longs;
import dev.cenotaph.cli.ClusterCommand;
import dev.cenotaph.cli.remote.Failure;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "policy",
    description = "Show and set the brakes: a grace period, and a second approver.",
    synopsisSubcommandLabel = "COMMAND",
    footer = {"%nExamples:", "  cenotaph policy show --dir run"},
    subcommands = {PolicyCommands.Show.class, PolicyCommands.Change.class})
public final class PolicyCommands {
  @Command(
      name = "show",
      description = "Show the brakes in force, and any proposal to loosen them.",
      footer = "  cenotaph policy show --dir run")
  static final class Show extends ClusterCommand {
    @Override
    protected void run() throws IOException {
      JsonNode policy = httpApi().get("/v1/policy");
      print(policy, BrakeText.policy(policy));
    }
  }

  @Command(
      name = "set",
      description = {
        "Set the brakes for later requests. What is not named stays as it is.",
        "A tighter policy is in force at once. A looser one waits for another operator, and the command exits with 6."
      },
      footer = {
        "  cenotaph policy set --grace-s 86400 --approve-above 100 --dir run",
        "  cenotaph policy set --approve-above none --dir run"
      })
  static final class Change extends ClusterCommand {
    private record Request(@Nullable Long graceS, @Nullable Long approveAbove, boolean noApproval) {
      boolean isInForce(JsonNode policy) {
        return (graceS == null || graceS == policy.path("grace_s").asLong())
            && (approveAbove == null || approveAbove == policy.path("approve_above").asLong(-1))
            && !(noApproval && policy.hasNonNull("approve_above"));
      }
    }

    @Option(
        names = "--grace-s",
        paramLabel = "N",
        description = "Seconds for which each request waits, and can be cancelled. 0 for none.")
    @Nullable Long graceS;

    @Option(
        names = "--approve-above",
        paramLabel = "N",
        description = "A token's requests beyond N subjects in an hour need an approval. Or none.")
    @Nullable String approveAbove;

    @Override
    protected void run() throws IOException {
      boolean none = "none".equals(approveAbove);
      Long limit = approveAbove == null ? null : Longs.tryParse(approveAbove);
      checkArgument(
          approveAbove == null || none || limit != null,
          "--approve-above takes a number of subjects, or none");
      Request request = new Request(graceS, limit, none);
      JsonNode policy = httpApi().post("/v1/policy", request);
      print(policy, BrakeText.policy(policy));
      if (!request.isInForce(policy)) {
        throw new Failure(Failure.Kind.HELD, "Loosening the brakes needs a second operator.");
      }
    }
  }
}
