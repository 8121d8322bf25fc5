package dev.cenotaph.cli.controls;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "erasures",
    description = "List held requests and erasures, newest first, or count them by state.",
    footer = {
      "  cenotaph erasures --state partial --older-than-s 3600 --dir run",
      "  cenotaph erasures --at-risk --dir run",
      "  cenotaph erasures --counts --dir run"
    })
public final class ErasuresCommand extends ListCommand {
  @Option(
      names = "--state",
      paramLabel = "S",
      description = "partial, complete, held or cancelled.")
  @Nullable String state;

  @Option(names = "--subject", paramLabel = "ID", description = "Only this subject's.")
  @Nullable String subject;

  @Option(names = "--ticket", paramLabel = "T", description = "Only those with this ticket.")
  @Nullable String ticket;

  @Option(names = "--at-risk", description = "Only open ones that are due within 7 days, or late.")
  boolean atRisk;

  @Option(names = "--older-than-s", paramLabel = "N", description = "Only those older than this.")
  @Nullable Long olderThanS;

  @Option(names = "--newer-than-s", paramLabel = "N", description = "Only those newer than this.")
  @Nullable Long newerThanS;

  @Option(names = "--limit", paramLabel = "N", description = "Show at most N. Default: 100.")
  long limit = 100;

  @Option(names = "--counts", description = "Count all of them by state instead.")
  boolean counts;

  @Override
  protected void run() throws IOException {
    checkArgument(limit >= 1, "--limit must be 1 or more");
    String filter =
        query(
            "state",
            state,
            "subject",
            subject,
            "ticket",
            ticket,
            "at_risk",
            atRisk ? true : null,
            "older_than_s",
            olderThanS,
            "newer_than_s",
            newerThanS);
    if (counts) {
      checkArgument(filter.isEmpty(), "--counts takes no filter");
      JsonNode all = httpApi().get("/v1/erasures/counts");
      print(
          all,
          "%s partial, %s complete, %s held, %s cancelled; %s at risk."
              .formatted(
                  all.get("partial"),
                  all.get("complete"),
                  all.get("held"),
                  all.get("cancelled"),
                  all.get("at_risk")));
    } else {
      list(
          "/v1/erasures" + filter,
          limit,
          "id",
          "subject",
          "state",
          "ticket",
          "due_at",
          "at_risk",
          "pending_stores",
          "hold_reasons");
    }
  }
}
