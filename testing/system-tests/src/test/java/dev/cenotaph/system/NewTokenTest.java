package dev.cenotaph.system;

import static dev.cenotaph.system.TestCluster.soon;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.protocol.config.NodeConfig;
import dev.cenotaph.protocol.rpc.Channels;
import dev.cenotaph.protocol.v1.HeadRequest;
import dev.cenotaph.protocol.v1.ParticipationGrpc;
import io.grpc.ManagedChannel;
import io.grpc.StatusRuntimeException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NewTokenTest {
  @Test
  void aRunningNodeTakesAnothersNewTokenFromItsBundle(@TempDir Path root) throws IOException {
    try (Hosts hosts = new Hosts(root)) {
      hosts.init(List.of("ledger"));
      for (int host = 0; host < 3; host++) {
        hosts.install(host);
      }
      hosts.run(0, hosts.home(0), "up", "--wait");
      NodeConfig old = hosts.layout(0).config("ledger-0");
      hosts.initAgain(0, "--new-token", "ledger-0");
      hosts.copyBundle(0);
      NodeConfig renewed = hosts.layout(0).config("ledger-0");
      soon().until(() -> isHeard(old));
      assertThat(isHeard(renewed)).isFalse();

      hosts.copyBundle(1);

      soon().until(() -> isHeard(renewed));
      soon().until(() -> isHeard(old));
    }
  }

  /** By the member on host 1. */
  private static boolean isHeard(NodeConfig caller) {
    ManagedChannel channel = Channels.peer(caller, caller.cluster().node("authority-1").rpc());
    try {
      var unused =
          ParticipationGrpc.newBlockingStub(channel)
              .withDeadlineAfter(30, SECONDS)
              .head(HeadRequest.getDefaultInstance());
      return true;
    } catch (StatusRuntimeException e) {
      return false;
    } finally {
      channel.shutdownNow();
    }
  }
}
