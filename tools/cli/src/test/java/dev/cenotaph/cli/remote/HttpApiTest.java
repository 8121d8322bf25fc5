package dev.cenotaph.cli.remote;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import com.sun.net.httpserver.HttpServer;
import dev.cenotaph.protocol.config.ClusterFile;
import dev.cenotaph.protocol.config.NodeSpec;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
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
      HttpApi api = callerOf(server);
      api.post("/v1/stores/ledger/pause", Map.of());
      api.post("/v1/stores/ledger/pause", Map.of());
    } finally {
      server.stop(0);
    }

    assertThat(keys).hasSize(3).doesNotContainNull();
    assertThat(keys.get(1)).isEqualTo(keys.get(0)).isNotEqualTo(keys.get(2));
  }

  @Test
  void anExportMayBeSilentForLongerThanOtherCalls() throws IOException {
    HttpServer server = HttpServer.create(new InetSocketAddress("localhost", 0), 0);
    server.createContext(
        "/",
        call -> {
          if (call.getRequestURI().getPath().endsWith("/export")) {
            Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(16));
          }
          call.sendResponseHeaders(200, 1);
          call.getResponseBody().write('1');
          call.close();
        });
    server.start();
    ByteArrayOutputStream rows = new ByteArrayOutputStream();
    try {
      callerOf(server).download("/v1/subjects/ann/export", rows);
    } finally {
      server.stop(0);
    }

    assertThat(rows.size()).isOne();
  }

  private static HttpApi callerOf(HttpServer server) {
    String url = "http://localhost:" + server.getAddress().getPort();
    List<NodeSpec> nodes =
        Stream.of("authority-0", "authority-1")
            .map(name -> new NodeSpec(name, null, 0, url, "127.0.0.1:0", List.of(), "", ""))
            .toList();
    return new HttpApi(
        new ClusterFile(
            ClusterFile.FORMAT, "test", List.of(), nodes, new ClusterFile.Tokens("", "", ""), null),
        "token");
  }
}
