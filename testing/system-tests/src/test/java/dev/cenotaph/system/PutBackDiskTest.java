package dev.cenotaph.system;

import static dev.cenotaph.system.TestCluster.soon;
import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.client.CenotaphClient;
import dev.cenotaph.core.FileTrees;
import dev.cenotaph.core.Io;
import dev.cenotaph.launcher.Topology;
import dev.cenotaph.protocol.config.StoreKind;
import dev.cenotaph.protocol.config.StoreSpec;
import dev.cenotaph.store.data.Layout;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PutBackDiskTest {
  private static final List<String> NODES =
      List.of("ledger-0", "authority-0", "authority-1", "authority-2");

  private static final List<String> COPIES = List.of("ledger-0", "ledger-1", "ledger-2");

  /** An alert, or the stop of a shard whose record at the authority goes further. */
  private static final String LOSS = "Writes (are|may be) lost|had confirmed writes";

  @TempDir Path dir;

  /** The node stays out if the authority's record has the write too, and else raises an alert. */
  @Test
  void aLostWriteIsNoticedThoughEveryProcessHasRestarted() throws Exception {
    var ledger = new StoreSpec("ledger", StoreKind.KEY_VALUE, 1, null);
    try (TestCluster cluster = TestCluster.up(dir, new Topology(3, List.of(ledger)))) {
      cluster.put("ledger-0", "ann", 1, "kept").expect(200);
      // A spool from before the node's first mark could not vouch for the authority's restart. A
      // hold is confirmed only once the node has synced a mark.
      cluster.operate("POST", "/v1/holds", Map.of("subject", "bo", "reason", "Case")).expect(201);
      Layout disk = Layout.of(cluster.layout.config("ledger-0"));
      soon()
          .ignoreException(NoSuchFileException.class)
          .untilAsserted(() -> copy(disk.writes(), dir.resolve("old-writes")));
      copy(disk.auditSpool(), dir.resolve("old-spool"));
      cluster.put("ledger-0", "ann", 1, "lost").expect(200);
      for (String node : NODES) {
        cluster.node(node).kill();
      }

      cluster.wipe("ledger-0");
      copy(dir.resolve("old-writes"), disk.writes());
      copy(dir.resolve("old-spool"), disk.auditSpool());
      for (String node : NODES) {
        cluster.node(node).start();
      }

      Path messages = cluster.node("ledger-0").folder().messages();
      soon()
          .untilAsserted(
              () ->
                  assertThat(Files.readString(messages))
                      .containsAnyOf("The authority knows of confirmed writes", "may be lost"));
    }
  }

  @Test
  void threeCopiesThatAreKilledUnderLoadRaiseNoAlertUnlessTheirDisksGoBack() throws Exception {
    var ledger = new StoreSpec("ledger", StoreKind.KEY_VALUE, 1, null).withCopies(3, 0);
    try (TestCluster cluster = TestCluster.up(dir, new Topology(3, List.of(ledger)));
        CenotaphClient client = cluster.client(cluster.tokens.writer())) {
      try (SteadyWriter writer = new SteadyWriter(client.store("ledger"))) {
        writer.awaitMore(100);
        killAndStartCopies(cluster, () -> {});
        writer.awaitMore(100);
        writer.checkAllAreStored();
      }
      assertThat(messagesOfCopies(cluster)).doesNotContainPattern(LOSS);

      for (String node : COPIES) {
        Layout disk = Layout.of(cluster.layout.config(node), 0);
        soon()
            .ignoreException(NoSuchFileException.class)
            .untilAsserted(() -> copy(disk.writes(), dir.resolve(node + "-writes")));
        copy(disk.auditSpool(), dir.resolve(node + "-spool"));
      }
      cluster.putOnPrimary(COPIES, "ann", 1, "lost").expect(200);
      killAndStartCopies(
          cluster,
          () -> {
            for (String node : COPIES) {
              Layout disk = Layout.of(cluster.layout.config(node), 0);
              cluster.wipe(node);
              copy(dir.resolve(node + "-writes"), disk.writes());
              copy(dir.resolve(node + "-spool"), disk.auditSpool());
            }
          });

      soon().untilAsserted(() -> assertThat(messagesOfCopies(cluster)).containsPattern(LOSS));
    }
  }

  private static void killAndStartCopies(TestCluster cluster, Io.Action between)
      throws IOException {
    COPIES.parallelStream().forEach(node -> Io.run(cluster.node(node)::kill));
    between.run();
    for (String node : COPIES) {
      cluster.node(node).start();
    }
  }

  private static String messagesOfCopies(TestCluster cluster) throws IOException {
    StringBuilder all = new StringBuilder();
    for (String node : COPIES) {
      all.append(Files.readString(cluster.node(node).folder().messages()));
    }
    return all.toString();
  }

  private static void copy(Path from, Path to) throws IOException {
    FileTrees.delete(to);
    for (Path path : FileTrees.walk(from)) {
      Files.copy(path, to.resolve(from.relativize(path)));
    }
  }
}
