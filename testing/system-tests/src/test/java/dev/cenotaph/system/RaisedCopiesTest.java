package dev.cenotaph.system;

import static dev.cenotaph.system.TestCluster.soon;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.cenotaph.client.CenotaphClient;
import dev.cenotaph.client.Outcome;
import dev.cenotaph.client.StoreClient;
import dev.cenotaph.client.Write;
import dev.cenotaph.core.FileTrees;
import dev.cenotaph.core.Io;
import dev.cenotaph.launcher.ClusterEdits;
import dev.cenotaph.launcher.ExitGuard;
import dev.cenotaph.launcher.Layout;
import dev.cenotaph.launcher.LocalCluster;
import dev.cenotaph.launcher.NodeFolder;
import dev.cenotaph.protocol.Limits;
import dev.cenotaph.protocol.config.StoreJoin;
import dev.cenotaph.protocol.config.StoreSpec;
import java.io.IOException;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Gives a store of the first release's folder three copies, and then takes its first one away. */
class RaisedCopiesTest {
  @TempDir Path dir;

  @Test
  @SuppressWarnings("try")
  void aReleasedStoreIsRaisedUnderWritesAndOutlivesItsOriginalNode() throws Exception {
    try (ServerSocket turn = KeptFolders.awaitTurn();
        TestCluster released =
            new TestCluster(KeptFolders.unpack(KeptFolders.archives().get(0), dir));
        ExitGuard newNodes = new ExitGuard(() -> Io.run(() -> processes().killAll()))) {
      released.processes.up();
      // This app never sees the new cluster.json.
      try (CenotaphClient app = released.client(released.tokens.writer());
          SteadyWriter writer = new SteadyWriter(app.store("ledger"))) {
        writer.awaitMore(50);
        beInterruptedOnceTheAuthorityKnows(released);
        assertThat(cenotaph(0, "store", "copies", "ledger", "3", "--wait"))
            .contains("All are in sync");
        assertThat(cenotaph(0, "shards", "--store", "ledger"))
            .contains("ledger-0, ledger-1, ledger-2");
        writer.awaitMore(50);

        destroy(released, "ledger-0");
        writer.awaitMore(50);
        writer.checkAllAreStored();
        checkWhatTheReleaseStored(app.store("ledger"));
        checkTheReplicaFollows(released, app.store("ledger"));
      }
      soon().until(() -> cenotaph(0, "nodes").matches("(?s).*ledger-0 +ledger +down.*"));
      assertThat(cenotaph(2, "store", "copies", "copy", "3")).contains("has one copy");
      checkAnErasureCoversAllThree(new TestCluster(Layout.open(dir)));
    }
  }

  private void beInterruptedOnceTheAuthorityKnows(TestCluster cluster) throws IOException {
    StoreSpec raised = cluster.layout.cluster().map().store("ledger").withCopies(3, 0);
    StoreJoin join = ClusterEdits.prepareCopies(cluster.layout, raised).joinOf("ledger");
    Map<String, ?> body =
        Map.of("spec", join.spec(), "nodes", join.nodes(), "grants", join.grants());
    new ApiFile(cluster).checkPost(cluster, "/v1/stores/ledger/copies", body);
  }

  private static void destroy(TestCluster cluster, String node) throws IOException {
    cluster.wipe(node);
    NodeFolder folder = cluster.node(node).folder();
    for (Path stored : List.of(folder.log(), folder.backups(), folder.auditSpool())) {
      FileTrees.delete(stored);
    }
  }

  private static void checkWhatTheReleaseStored(StoreClient ledger) {
    assertThat(values(ledger, "live"))
        .containsExactlyInAnyOrder("live wrote first", "live wrote second", "live wrote logged");
    assertThat(values(ledger, "held")).containsExactly("held wrote first");
    assertThat(values(ledger, "reopened")).containsExactly("reopened wrote again");
    assertThat(values(ledger, "erased")).isEmpty();
    assertThat(put(ledger, "erased")).isInstanceOf(Outcome.Erased.class);
  }

  private static void checkTheReplicaFollows(TestCluster cluster, StoreClient ledger) {
    assertThat(put(ledger, "late")).isInstanceOf(Outcome.Accepted.class);
    cluster.awaitCount("copy-0", "late", 1);
  }

  private static void checkAnErasureCoversAllThree(TestCluster cluster) throws IOException {
    try (cluster) {
      cluster.restart("ledger-0");
      cluster.awaitCount("ledger-0", "live", 3);
      cluster.awaitComplete(cluster.erase("live"));
      for (String node : List.of("ledger-0", "ledger-1", "ledger-2")) {
        assertThat(cluster.firstCount(node, "live")).as(node).isZero();
        assertThat(cluster.firstCount(node, "erased")).as(node).isZero();
        cluster.awaitCount(node, "held", 1);
      }
    }
  }

  private static Outcome put(StoreClient store, String subject) {
    return store.tryWrite(Write.put(subject, 1, "key", ByteString.copyFromUtf8("value"))).join();
  }

  private static List<String> values(StoreClient store, String subject) {
    return store.list(subject, "", Limits.PAGE_ROWS).join().getRowsList().stream()
        .map(row -> row.getValue().toStringUtf8())
        .toList();
  }

  private LocalCluster processes() throws IOException {
    return LocalCluster.of(Layout.open(dir));
  }

  private String cenotaph(int exitCode, String... arguments) throws IOException {
    return Hosts.command(Map.of(), exitCode, dir, arguments);
  }
}
