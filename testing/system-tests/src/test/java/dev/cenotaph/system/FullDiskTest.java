package dev.cenotaph.system;

import static dev.cenotaph.system.TestCluster.soon;
import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.core.KnownBug;
import dev.cenotaph.launcher.LocalNode;
import dev.cenotaph.launcher.Topology;
import dev.cenotaph.protocol.config.StoreKind;
import dev.cenotaph.protocol.config.StoreSpec;
import dev.cenotaph.store.data.DataFolder;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FullDiskTest {
  @TempDir Path dir;

  /** Another program takes the last room, and the next checkpoint meets that. */
  @Test
  void aNodeOutlivesADiskThatFillsAtOnce() throws Exception {
    var ledger = new StoreSpec("ledger", StoreKind.KEY_VALUE, 1, null);
    try (TestCluster cluster = TestCluster.up(dir, new Topology(3, List.of(ledger)))) {
      LocalNode node = cluster.node("ledger-0");
      cluster.put("ledger-0", "ann", 1, "k").expect(200);
      cluster.awaitComplete(cluster.erase("ann"));
      Path draft = new DataFolder(node.folder().data()).current().resolve("checkpoint.new");
      soon()
          .ignoreException(FileAlreadyExistsException.class)
          .untilAsserted(() -> Files.createSymbolicLink(draft, Path.of("/dev/full")));

      cluster.operate("POST", "/v1/purge", Map.of()).expect(202);

      soon().until(() -> Files.readString(node.folder().messages()).contains("No space left"));
      KnownBug.expectedToFail(
          "open-21",
          () ->
              assertThat(Files.readString(node.folder().messages())).doesNotContain(". Stopping."));
      node.kill();
    }
  }
}
