package dev.cenotaph.launcher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.cenotaph.core.KnownBug;
import dev.cenotaph.protocol.config.ClusterFile;
import dev.cenotaph.protocol.config.Grants;
import dev.cenotaph.protocol.config.NodeConfig;
import dev.cenotaph.protocol.config.NodeSpec;
import dev.cenotaph.protocol.config.Role;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LayoutTest {
  @TempDir Path dir;

  private static Plan plan() throws IOException {
    return new Plan(Topology.standard(), Ports.findFree(Topology.standard()));
  }

  @Test
  void secretsAreTheOwnersAloneAndEachNodeHasItsOwn() throws IOException {
    Layout layout = Layout.create(dir, plan());
    NodeConfig ledger = layout.config("ledger-0");
    for (Path secret : List.of(Layout.clusterFile(dir), layout.folder("ledger-0").config())) {
      assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(secret)))
          .isEqualTo("rw-------");
    }
    Grants grants = new Grants(layout.config("authority-0").grants());
    assertThat(grants.authenticate("Bearer " + ledger.token()).orElseThrow().name())
        .isEqualTo("ledger-0");
    assertThat(
            grants
                .authenticate("Bearer " + layout.cluster().tokens().auditor())
                .orElseThrow()
                .role())
        .isEqualTo(Role.AUDITOR);
    assertThat(layout.folder("authority-0").config())
        .content()
        .doesNotContain(ledger.token(), layout.cluster().tokens().operator());
    assertThat(ledger.folders().log()).doesNotStartWith(ledger.self().dataDir());
  }

  /** Over plain HTTP, whoever listens on a stopped node's port receives its callers' tokens. */
  @Test
  void aLocalClustersCallersCanTellWhoListens() throws IOException {
    List<String> addresses =
        Layout.create(dir, plan()).cluster().nodes().stream().map(NodeSpec::http).toList();
    assertThat(addresses).isNotEmpty();

    KnownBug.expectedToFail(
        "L28", () -> assertThat(addresses).allMatch(address -> address.startsWith("https://")));
  }

  @Test
  void theAppsFileHasOnlyTheWritersToken() throws IOException {
    ClusterFile all = Layout.create(dir, plan()).cluster();
    ClusterFile apps = ClusterFile.read(dir.resolve("app.json"));

    assertThat(apps.tokens()).isEqualTo(new ClusterFile.Tokens("", "", all.tokens().writer()));
    assertThat(apps.nodes()).isEqualTo(all.nodes());
  }

  @Test
  void aFolderIsReusedButNeverOverwritten() throws IOException {
    Plan plan = plan();
    Layout layout = Layout.create(dir, plan);
    assertThat(Layout.open(dir)).isEqualTo(layout);
    assertThat(layout.topology()).isEqualTo(plan.topology());
    assertThat(layout.basePort()).isEqualTo(plan.basePort());
    assertThatThrownBy(() -> Layout.create(dir, plan)).hasMessageContaining("already holds");

    Files.createFile(layout.folder("ledger-0").data().resolve("rows"));
    Files.delete(Layout.clusterFile(dir));
    assertThatThrownBy(() -> Layout.create(dir, plan)).hasMessageContaining("no cluster.json");
  }

  @Test
  void aMovedFolderIsRefused() throws IOException {
    Layout.create(dir.resolve("a"), plan());
    Path moved = Files.move(dir.resolve("a"), dir.resolve("b"));
    assertThatThrownBy(() -> Layout.open(moved)).hasMessageContaining("moved or copied");
  }

  @Test
  void aPortInUseLeavesTheFolderFreeForAnotherTry() throws IOException {
    Plan plan = plan();
    try (ServerSocket taken =
        new ServerSocket(plan.basePort() + 7, 1, InetAddress.getLoopbackAddress())) {
      assertThatThrownBy(() -> Layout.create(dir, plan))
          .hasMessageContaining("Port " + taken.getLocalPort());
    }
    assertThat(dir).isEmptyDirectory();
  }
}
