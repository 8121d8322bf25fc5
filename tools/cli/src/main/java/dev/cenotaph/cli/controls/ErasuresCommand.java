package dev.cenotaph.cli.controls;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.TextNode;
import dev.cenotaph.cli.remote.InspectionText;
import dev.cenotaph.core.Io;
import dev.cenotaph.intake.SafeCsv;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "erasures",
    description = "List waiting requests and erasures, newest first, or count them by state.",
    footer = {
      "  cenotaph erasures --state partial --older-than-s 3600 --dir run",
      "  cenotaph erasures --at-risk --dir run",
      "  cenotaph erasures --counts --dir run"
    })
public final class ErasuresCommand extends ListCommand {
  private static final long DEFAULT_LIMIT = 100;
  private static final String WRITTEN_OFF_NODES = "written_off_nodes";
  private static final List<String> CSV_COLUMNS =
      List.of(
          "subject",
          "erasure_id",
          "state",
          "pending_stores",
          "ticket",
          "requested_by",
          "requested_at",
          "due_at",
          "unconfirmed_stores",
          "nothing_found",
          "reopened_at",
          WRITTEN_OFF_NODES,
          "weaker_stores");

  @Option(
      names = "--state",
      paramLabel = "S",
      description =
          "partial, settled, complete, held, waiting, cancelled or any. Default: all but cancelled, unless --subject is given.")
  @Nullable String state;

  @Option(names = "--subject", paramLabel = "ID", description = "Only this subject's.")
  @Nullable String subject;

  @Option(names = "--ticket", paramLabel = "T", description = "Only those with this ticket.")
  @Nullable String ticket;

  @Option(names = "--at-risk", description = "Only open ones that are due within 7 days, or late.")
  boolean atRisk;

  @Option(names = "--retained", description = "Only those that wait for nothing but kept rows.")
  boolean retained;

  @Option(names = "--older-than-s", paramLabel = "N", description = "Only those older than this.")
  @Nullable Long olderThanS;

  @Option(names = "--newer-than-s", paramLabel = "N", description = "Only those newer than this.")
  @Nullable Long newerThanS;

  @Option(names = "--limit", paramLabel = "N", description = "Show at most N. Default: 100.")
  @Nullable Long limit;

  @Option(names = "--csv", description = "Print all that match as CSV, which erase --file reads.")
  boolean csv;

  @Option(names = "--counts", description = "Count all of them by state instead.")
  boolean counts;

  @Override
  protected void run() throws IOException {
    checkArgument(limit == null || limit >= 1, "--limit must be 1 or more");
    checkArgument(!csv || !(json || counts), "--csv goes with neither --json nor --counts");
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
            "retained",
            retained ? true : null,
            "older_than_s",
            olderThanS,
            "newer_than_s",
            newerThanS);
    if (counts) {
      checkArgument(filter.isEmpty(), "--counts takes no filter");
      JsonNode all = httpApi().get("/v1/erasures/counts");
      print(
          all,
          "%s partial, %s%s complete, %s held, %s%s cancelled; %s at risk.%s"
              .formatted(
                  all.get("partial"),
                  all.path("settled").asLong() == 0 ? "" : all.get("settled") + " settled, ",
                  all.get("complete"),
                  all.get("held"),
                  all.path("waiting").asLong() == 0 ? "" : all.get("waiting") + " waiting, ",
                  all.get("cancelled"),
                  all.get("at_risk"),
                  all.path("retained").asLong() == 0
                      ? ""
                      : " Of the settled, " + all.get("retained") + " wait only for kept rows."));
    } else if (csv) {
      export("/v1/erasures" + filter);
    } else {
      list(
          "/v1/erasures" + filter,
          Objects.requireNonNullElse(limit, DEFAULT_LIMIT),
          "id",
          "subject",
          "state",
          "ticket",
          "due_at",
          "at_risk",
          "pending_stores",
          "unconfirmed_stores",
          "nothing_found",
          WRITTEN_OFF_NODES,
          "hold_reasons");
    }
  }

  private void export(String path) throws IOException {
    SafeCsv out = new SafeCsv(remarks(), CSV_COLUMNS);
    httpApi()
        .list(
            path,
            Objects.requireNonNullElse(limit, Long.MAX_VALUE),
            item -> Io.run(() -> out.row(cells(item))));
    remarks().flush();
  }

  @Override
  JsonNode column(JsonNode item, String name) {
    return name.equals(WRITTEN_OFF_NODES)
        ? TextNode.valueOf(InspectionText.writtenOffNodes(item.path("written_off_disks")))
        : item.path(name);
  }

  private List<String> cells(JsonNode item) {
    return CSV_COLUMNS.stream()
        .map(name -> column(item, name.equals("erasure_id") ? "id" : name))
        .map(
            value ->
                value.isArray()
                    ? value.valueStream().map(JsonNode::asText).collect(Collectors.joining(" "))
                    : value.asText(""))
        .toList();
  }
}
