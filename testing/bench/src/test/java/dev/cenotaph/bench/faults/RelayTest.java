package dev.cenotaph.bench.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.net.InetAddresses;
import dev.cenotaph.protocol.config.NodeSpec;
import java.io.IOException;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RelayTest {
  @TempDir Path hosts;

  @Test
  void aCutSilencesOnlyItsOwnLinksAndLosesNothing() throws IOException {
    try (ServerSocket a = listen();
        ServerSocket b = listen();
        ServerSocket c = listen();
        Relay relay = new Relay(List.of(node("a", a), node("b", b), node("c", c)), hosts);
        Socket aToC = dial("a", c);
        Socket cFromA = c.accept();
        Socket bToC = dial("b", c);
        Socket cFromB = c.accept()) {
      relay.cut(Set.of("a"));
      aToC.getOutputStream().write(1);
      cFromA.getOutputStream().write(2);
      bToC.getOutputStream().write(3);

      assertThat(cFromB.getInputStream().read()).isEqualTo(3);
      assertSilent(cFromA);
      assertSilent(aToC);
      relay.heal(Set.of("a"));
      assertThat(cFromA.getInputStream().read()).isEqualTo(1);
      assertThat(aToC.getInputStream().read()).isEqualTo(2);
    }
  }

  private static void assertSilent(Socket socket) throws IOException {
    socket.setSoTimeout(200);
    assertThatThrownBy(() -> socket.getInputStream().read())
        .isInstanceOf(SocketTimeoutException.class);
    socket.setSoTimeout(30_000);
  }

  private Socket dial(String from, ServerSocket to) throws IOException {
    String line = Files.readAllLines(hosts.resolve(from)).get(0);
    return new Socket(
        InetAddresses.forString(line.substring(0, line.indexOf(' '))), to.getLocalPort());
  }

  private static ServerSocket listen() throws IOException {
    return new ServerSocket(0, 5, InetAddresses.forString("127.0.0.1"));
  }

  private static NodeSpec node(String name, ServerSocket socket) {
    return new NodeSpec(name, null, 0, "", "localhost:" + socket.getLocalPort(), List.of(), "", "");
  }
}
