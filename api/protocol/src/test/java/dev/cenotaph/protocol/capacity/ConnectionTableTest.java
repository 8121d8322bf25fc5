package dev.cenotaph.protocol.capacity;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ConnectionTableTest {
  private final ConnectionTable table = new ConnectionTable(16);
  private final List<ClientConnection> cut = new ArrayList<>();

  @Test
  void strangersPushOutOnlyTheirOwnAddress() {
    ClientConnection app = accept("a");
    app.identify("app");
    ClientConnection newcomer = accept("b");
    for (int i = 0; i < 1000; i++) {
      accept("c");
    }
    assertThat(table.size()).isEqualTo(16);
    assertThat(cut).hasSize(986).doesNotContain(app, newcomer);
  }

  @Test
  void aTokenWithManyConnectionsLosesItsIdleOnes() {
    ClientConnection other = accept("a");
    other.identify("other");
    ClientConnection busy = accept("a");
    busy.identify("app");
    for (int i = 0; i < 1000; i++) {
      busy.moved(1);
      accept("a").identify("app");
    }
    assertThat(table.size()).isEqualTo(16);
    assertThat(cut).doesNotContain(other, busy);
  }

  @Test
  void nodesAreLetInBeyondTheLimit() {
    Stream.generate(() -> accept("a")).limit(40).forEach(ClientConnection::trust);
    assertThat(table.size()).isEqualTo(40);
    assertThat(cut).isEmpty();
  }

  @Test
  void newcomersAreRefusedWhileTheCutAreSlowToClose() {
    List<ClientConnection> slow = Stream.generate(() -> table.accept(null)).limit(48).toList();
    ClientConnection refused = accept("a");
    assertThat(cut).containsExactly(refused);
    slow.get(0).closed();
    accept("a");
    assertThat(cut).containsExactly(refused);
  }

  private ClientConnection accept(String host) {
    ClientConnection connection = table.accept(InetSocketAddress.createUnresolved(host, 1));
    connection.closeWith(
        () -> {
          cut.add(connection);
          connection.closed();
        });
    return connection;
  }
}
