package dev.cenotaph.cli.remote;

import static jdk.net.ExtendedSocketOptions.TCP_KEEPCOUNT;
import static jdk.net.ExtendedSocketOptions.TCP_KEEPIDLE;
import static jdk.net.ExtendedSocketOptions.TCP_KEEPINTERVAL;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.Test;

class KeepAliveSocketsTest {
  /** HttpsURLConnection asks for an unconnected socket, and then connects it. */
  @Test
  void aConnectionGivesUpOnASilentMachineWithinAMinute() throws Exception {
    var sockets = new KeepAliveSockets(SSLContext.getDefault().getSocketFactory());
    try (ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        Socket socket = sockets.createSocket()) {
      socket.connect(server.getLocalSocketAddress());

      int probingS = socket.getOption(TCP_KEEPINTERVAL) * socket.getOption(TCP_KEEPCOUNT);
      assertThat(socket.getKeepAlive()).isTrue();
      assertThat(socket.getOption(TCP_KEEPIDLE) + probingS).isLessThan(60);
    }
  }
}
