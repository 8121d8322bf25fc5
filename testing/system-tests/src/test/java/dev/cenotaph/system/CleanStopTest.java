package dev.cenotaph.system;

import static dev.cenotaph.system.TestCluster.soon;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.cenotaph.client.CenotaphClient;
import dev.cenotaph.launcher.Topology;
import dev.cenotaph.protocol.config.StoreKind;
import dev.cenotaph.protocol.config.StoreSpec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CleanStopTest {
  private static final String ASKS = "to lead shard 0, as this node is stopping";
  private static final String CLOSES = "Closing the node's ports";

  /** With its ports closed first, it could hear no follower, and its stop looked like a crash. */
  @Test
  void aNodeHandsItsShardOverWhileItsPortsAreStillOpen(@TempDir Path dir) throws IOException {
    // A busy machine can replace a primary just before its stop, which then shows nothing.
    String log = logOfAStop(dir.resolve("first"));
    if (!ledUntilItsStop(log)) {
      log = logOfAStop(dir.resolve("second"));
    }

    assertThat(log).containsSubsequence(ASKS, CLOSES);
  }

  private static boolean ledUntilItsStop(String log) {
    String before = log.substring(0, log.indexOf(log.contains(ASKS) ? ASKS : CLOSES));
    return before.lastIndexOf("Leading shard 0") > before.lastIndexOf("No longer leading shard 0");
  }

  /** Stops the primary under a writer, who must not notice. */
  private static String logOfAStop(Path dir) throws IOException {
    StoreSpec ledger = new StoreSpec("ledger", StoreKind.KEY_VALUE, 1, null).withCopies(3, 0);
    try (TestCluster cluster = TestCluster.up(dir, new Topology(3, List.of(ledger)));
        CenotaphClient client = cluster.client(cluster.tokens.writer());
        SteadyWriter writer = new SteadyWriter(client.store("ledger"))) {
      writer.awaitMore(100);
      String primary =
          soon()
              .until(
                  () -> cluster.look("/v1/shards").items().get(0),
                  shard -> shard.findValues("in_sync").stream().allMatch(JsonNode::asBoolean))
              .get("primary")
              .asText();

      cluster.processes.stop(primary);

      writer.awaitMore(100);
      writer.checkAllAreStored();
      String log = Files.readString(cluster.node(primary).folder().messages());
      assertThat(log).contains(CLOSES);
      return log;
    }
  }
}
