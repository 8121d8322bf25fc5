package dev.cenotaph.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.cenotaph.protocol.capacity.ConnectionTable;
import java.io.IOException;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class AcceptedSocketsTest {
  @Test
  void aClosedSocketCountsUntilItsSelectorLetsGoOfTheFile() throws IOException {
    ConnectionTable table = new ConnectionTable(8);
    AcceptedSockets sockets = new AcceptedSockets(table);
    try (Selector selector = Selector.open()) {
      SocketChannel socket = SocketChannel.open();
      sockets.onAccepting(socket);
      socket.configureBlocking(false).register(selector, 0);
      socket.close();
      sockets.onClosed(socket);
      assertThat(table.size()).isOne();

      selector.selectNow();
      await().atMost(Duration.ofMinutes(1)).until(() -> table.size() == 0);
    }
  }
}
