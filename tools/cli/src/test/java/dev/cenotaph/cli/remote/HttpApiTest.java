package dev.cenotaph.cli.remote;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import dev.cenotaph.protocol.config.ClusterFile;
import dev.cenotaph.protocol.config.NodeSpec;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class HttpApiTest {
  @Test
  void everyNodeGetsOneKeyForAChangeAndTheNextChangeHasAnother() throws IOException {
    List<String> keys = new CopyOnWriteArrayList<>();
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        call -> {
          keys.add(call.getRequestHeaders().getFirst("Idempotency-Key"));
          call.getRequestBody().readAllBytes();
          call.sendResponseHeaders(keys.size() == 1 ? 503 : 200, -1);
          call.close();
        });
    server.start();
    try {
      String url = "http://localhost:" + server.getAddress().getPort();
      List<NodeSpec> nodes =
          Stream.of("authority-0", "authority-1")
              .map(name -> new NodeSpec(name, null, 0, url, "127.0.0.1:0", List.of(), "", ""))
              .toList();
      HttpApi api =
          new HttpApi(
              new ClusterFile(
                  ClusterFile.FORMAT,
                  "test",
                  List.of(),
                  nodes,
                  new ClusterFile.Tokens("", "", ""),
                  null),
              "token");
      api.post("/v1/stores/ledger/pause", Map.of());
      api.post("/v1/stores/ledger/pause", Map.of());
    } finally {
      server.stop(0);
    }

    assertThat(keys).hasSize(3).doesNotContainNull();
    assertThat(keys.get(1)).isEqualTo(keys.get(0)).isNotEqualTo(keys.get(2));
  }
}
