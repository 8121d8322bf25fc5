package dev.cenotaph.protocol.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.protocol.v1.CountRequest;
import dev.cenotaph.protocol.v1.RowsGrpc;
import io.grpc.Grpc;
import io.grpc.InsecureChannelCredentials;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class SharedChannelTest {
  private static final Duration PATIENCE = Duration.ofMinutes(1);

  private static SharedChannel shareOf(ServerSocket server) {
    return new SharedChannel(
        server,
        () ->
            Grpc.newChannelBuilderForAddress(
                    "127.0.0.1", server.getLocalPort(), InsecureChannelCredentials.create())
                .build());
  }

  /** A caller's loop may outlive its channel, and a throw there would halt the process. */
  @Test
  void aCallOnAShareThatIsShutDownFailsWithoutThrowing() throws IOException {
    try (ServerSocket silent = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      SharedChannel share = shareOf(silent);
      share.shutdownNow();

      assertThat(
              UnaryCalls.call(
                  share, RowsGrpc.getCountMethod(), CountRequest.getDefaultInstance(), PATIENCE))
          .failsWithin(PATIENCE);
    }
  }
}
