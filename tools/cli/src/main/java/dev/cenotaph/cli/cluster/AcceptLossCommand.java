package dev.cenotaph.cli.cluster;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.cenotaph.cli.Consent;
import dev.cenotaph.cli.remote.HttpApi;
import dev.cenotaph.protocol.Json;
import dev.cenotaph.store.RepairOptions;
import dev.cenotaph.store.RepairReport;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "accept-loss",
    description = {
      "Repair a primary whose log is gone, or a shard of three copies that has stopped, from the replica, backup or data folder that goes furthest.",
      "Writes that no surviving copy holds are lost for good. Erased subjects stay erased. The node, the shard's other copies and its replicas must be running.",
      "On a replica that holds rows which its primary lacks: back those up, and follow the primary again."
    },
    footer = {
      "  cenotaph accept-loss ledger-0 --dir run",
      "  cenotaph accept-loss ledger-0 --without ledger-replica-0 --dir run"
    })
public final class AcceptLossCommand extends NodeCommand {
  @Mixin Consent consent = new Consent();

  @Option(
      names = "--without",
      paramLabel = "NODE",
      description =
          "Do not wait for this replica or copy. If it returns with more, it keeps those rows.")
  List<String> without = new ArrayList<>();

  @Option(
      names = "--from",
      paramLabel = "NODE",
      description = "Keep this node's copy, even if another goes further.")
  @Nullable String from;

  @Option(
      names = "--shard",
      paramLabel = "N",
      description = "Only the node's copy of this shard. By default, each copy that waits for it.")
  @Nullable Integer shard;

  @Override
  protected void run() throws IOException {
    HttpApi api = httpApi();
    if (!consent.given()) {
      remarks().println(node + ": " + api.storeStatus(node).path("not_serving").asText("serving"));
      confirm(
          clusterFile().map().store(requireNonNull(api.storeNode(node).store())).primary() == null
              ? "Give up the writes that no surviving copy holds? This cannot be undone."
              : "Replace its rows with its primary's?");
    }
    JsonNode answer = api.acceptLoss(node, shard, new RepairOptions(from, without));
    boolean replicated = answer.has("copies");
    if (answer.has("repair")) {
      ObjectNode shown = Json.MAPPER.createObjectNode().put("node", node);
      shown.setAll(answer.<ObjectNode>deepCopy().retain("repair", RepairReport.FROM_LOG));
      print(shown, String.join("\n", describe(answer, replicated)));
      return;
    }
    List<String> lines = new ArrayList<>();
    for (JsonNode copy : answer.path("repairs")) {
      lines.add("Shard " + copy.path("shard").asInt() + ":");
      (copy.hasNonNull("repair")
              ? describe(copy, replicated)
              : List.of("Unchanged. " + copy.path("refused").asText()))
          .forEach(line -> lines.add("  " + line));
    }
    print(Map.of("node", node, "repairs", answer.path("repairs")), String.join("\n", lines));
  }

  private List<String> describe(JsonNode copy, boolean replicated) throws IOException {
    ObjectNode repair = copy.get("repair").deepCopy();
    if (copy.has(RepairReport.FROM_LOG)) {
      repair.set(RepairReport.FROM_LOG, copy.get(RepairReport.FROM_LOG));
    }
    RepairReport report = Json.MAPPER.treeToValue(repair, RepairReport.class);
    List<String> lines = new ArrayList<>();
    RepairReport.Copy kept = report.kept();
    if (kept == null) {
      lines.add(node + " is taking its primary's rows, and will then follow it again.");
    } else {
      lines.add(
          node + " has accepted the loss" + (replicated ? ", and takes over." : " of its log."));
      List<RepairReport.Stretch> added = report.fromLog();
      long end = kept.offset();
      lines.add(
          end == 0 && added.isEmpty()
              ? "No copy held a write, so it starts empty."
              : "Kept " + describe(kept));
      for (RepairReport.Stretch stretch : added) {
        if (stretch.after() > end) {
          lines.add(
              "Any writes after offset "
                  + end
                  + ", through "
                  + stretch.after()
                  + ", are lost, deletes included.");
        }
        end = stretch.through();
        lines.add(
            "Added the writes after offset "
                + stretch.after()
                + " from its log, through "
                + end
                + ".");
      }
      report.others().forEach(other -> lines.add("Also found " + describe(other)));
      if (replicated) {
        lines.add("Any writes that were confirmed after those are lost.");
      } else {
        lines.add(
            report.recordedOffset() > end
                ? String.format(
                    Locale.ROOT,
                    "The log had reached offset %d at least. The writes after offset %d are lost.",
                    report.recordedOffset(),
                    end)
                : "The authority knows of no write after offset "
                    + end
                    + ". If any was confirmed, it is lost.");
      }
    }
    for (String absent : report.absent()) {
      lines.add(absent + " did not answer. If it returns with more, it keeps its rows.");
    }
    if (report.setAside() != null) {
      lines.add(
          report.setAside().matches(".*/lost-\\d+")
              ? "The rest of its log is in " + report.setAside() + ", until it expires as a backup."
              : "Its former rows are in the backup " + report.setAside() + ", while that is kept.");
    }
    return lines;
  }

  private static String describe(RepairReport.Copy copy) {
    String what =
        copy.backup() == null ? "the data of " + copy.node() : "the backup " + copy.backup();
    return what
        + (copy.offset() == 0 ? ", which is empty." : ", through offset " + copy.offset() + ".");
  }
}
