package dev.cenotaph.system;

import static dev.cenotaph.system.TestCluster.soon;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.cenotaph.launcher.LocalCluster;
import dev.cenotaph.launcher.LocalNode;
import dev.cenotaph.protocol.Json;
import dev.cenotaph.protocol.config.NodeConfig;
import dev.cenotaph.protocol.rpc.Channels;
import dev.cenotaph.protocol.v1.FenceCopyGrpc;
import dev.cenotaph.protocol.v1.FenceCopyRequest;
import io.grpc.ManagedChannel;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A restore of the authority with TLS on, from a host that has only its own nodes. */
class DeployedRecoveryTest {
  @Test
  void oneHostRestoresTheAuthorityFromAnothersBackup(@TempDir Path root) throws IOException {
    try (Hosts hosts = new Hosts(root)) {
      hosts.init(List.of("ledger", "notes"));
      for (int host = 0; host < 3; host++) {
        hosts.install(host);
      }
      for (int host = 0; host < 3; host++) {
        LocalCluster.of(hosts.layout(host)).awaitAllReady();
      }
      Path office = hosts.office();
      hosts.run(0, office, "erase", "ann", "--yes", "--wait");
      String taken = hosts.run(0, office, "backup", "authority-2", "--json");
      Path backup = hosts.home(0).resolve("backup.zip");
      Files.move(Path.of(Json.MAPPER.readTree(taken).get("path").asText()), backup);
      hosts.run(0, office, "erase", "bo", "--yes", "--wait");
      assertOnlyTheAuthorityReadsFences(hosts);

      for (int host = 0; host < 3; host++) {
        LocalNode node = LocalCluster.of(hosts.layout(host)).node("authority-" + host);
        node.kill();
        MoreFiles.deleteRecursively(node.folder().data(), RecursiveDeleteOption.ALLOW_INSECURE);
      }
      hosts.run(0, hosts.home(1), "start", "authority-1");
      soon()
          .until(() -> Files.exists(hosts.layout(1).folder("authority-1").data().resolve("audit")));
      String[] restore = {
        "restore", "authority-0", "--from", backup.toString(), "--lost", "authority-2", "--yes"
      };
      Map<String, String> auditor = Map.of("CENOTAPH_TOKEN", hosts.cluster().tokens().auditor());
      assertThat(Hosts.command(auditor, 4, hosts.home(0), restore)).contains("an operator's token");
      Map<String, String> operator = Map.of("CENOTAPH_TOKEN", hosts.cluster().tokens().operator());
      Hosts.command(operator, 0, hosts.home(0), restore);

      assertThat(hosts.run(0, office, "audit", "ann")).contains("by=operator");
      assertThat(hosts.run(0, office, "audit", "bo")).contains("by=\"(unknown: recovered)\"");
      soon().until(() -> hosts.run(0, office, "status", "bo", "--json").contains("\"complete\""));
    }
  }

  private static void assertOnlyTheAuthorityReadsFences(Hosts hosts) throws IOException {
    NodeConfig notes = hosts.layout(1).config("notes-0");
    ManagedChannel channel = Channels.peer(notes, notes.cluster().node("ledger-0").rpc());
    try {
      assertThatThrownBy(
              () ->
                  FenceCopyGrpc.newBlockingStub(channel)
                      .read(FenceCopyRequest.getDefaultInstance()))
          .hasMessageContaining("PERMISSION_DENIED");
    } finally {
      channel.shutdownNow();
    }
  }
}
