package dev.cenotaph.cli.moves;

import com.fasterxml.jackson.databind.JsonNode;
import dev.cenotaph.cli.remote.Failure;
import dev.cenotaph.cli.remote.HttpApi;
import dev.cenotaph.launcher.Layout;
import dev.cenotaph.launcher.Rosters;
import dev.cenotaph.protocol.config.StoreSpec;
import java.io.IOException;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "drain",
    description = {
      "Move a store node's copies to the store's other nodes while it serves, and then remove the node.",
      "With --wait, this also takes the node out of the cluster's files, and on one machine stops it. If this is interrupted, run it again."
    },
    footer = "  cenotaph node drain ledger-0 --wait --dir run")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class DrainCommand extends MovingCommand {
  @Parameters(paramLabel = "NODE", description = "A store node's name.")
  String node;

  @Option(
      names = "--to",
      paramLabel = "NODE",
      description = "The node that takes all its copies. Default: those with the fewest.")
  @Nullable String to;

  @Override
  Map<String, ?> request(boolean preview) {
    return to == null ? super.request(preview) : Map.of("preview", preview, "to", to);
  }

  @Override
  protected void run() throws IOException, InterruptedException {
    HttpApi api = httpApi();
    String path = "/v1/nodes/" + HttpApi.encode(node) + "/drain";
    outwaitCleaning(api, StoreSpec.storeOfNode(node));
    JsonNode plan = orderOnceConfirmed(api, path, "Drain " + node + ", and remove it for good?");
    if (!waits) {
      print(
          plan,
          node
              + " is being drained. Run this again with --wait to see it through and remove the node.");
      return;
    }
    awaitMoves(api, StoreSpec.storeOfNode(node));
    awaitNone(
        api,
        "/v1/nodes",
        "leaving_witnesses",
        name -> name.asText().equals(node),
        name -> node + " must run until half of the store nodes have witnessed that it has left.");
    if (stateOf(api, node).isPresent()) {
      throw new Failure(
          Failure.Kind.REFUSED,
          node + " still holds a copy, because a move was abandoned. Run this again.");
    }
    boolean local = clusterFile().caPem() == null;
    if (!Layout.isBundle(dir)
        && clusterFile().nodes().stream().anyMatch(listed -> listed.name().equals(node))) {
      if (local) {
        localCluster().stop(node);
      }
      lockFiles();
      Rosters.remove(dir, node);
    }
    print(plan, node + " holds no copy any more, and is removed.");
    if (!local) {
      remarks()
          .println(
              "Stop it on its host. Then run \"cenotaph init\" on the folder that it wrote, and copy the bundles.");
    }
  }
}
