package dev.cenotaph.cli.remote;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Uninterruptibles;
import com.sun.net.httpserver.HttpServer;
import dev.cenotaph.protocol.Unavailability;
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
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class HttpApiTest {
  private static final String NO_MAJORITY =
      "{\"detail\": \"No leader\", \"reason\": \"no_majority\"}";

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

  @Test
  void aCallWaitsOutAnElectionUnderOneKey() throws IOException {
    String behind = "{\"detail\": \"Behind\"}";
    try (Members members = new Members(NO_MAJORITY, behind, NO_MAJORITY, behind)) {
      callerOf(members.server).post("/v1/holds", Map.of());

      assertThat(members.keys).hasSize(5).containsOnly(members.keys.get(0));
    }
  }

  @Test
  void aCallDoesNotWaitForWhatNoElectionMends() throws IOException {
    String old = "{\"detail\": \"Old disks\"}";
    try (Members members = new Members(old, old)) {
      assertThatThrownBy(() -> callerOf(members.server).get("/v1/holds"))
          .hasMessageStartingWith("The cluster did not answer (Old disks)");
    }
    try (Members members = new Members(NO_MAJORITY, "", "")) {
      assertThatThrownBy(() -> callerOf(members.server, 3).get("/v1/holds"))
          .hasMessageStartingWith("The cluster did not answer (No leader; ");
    }
  }

  @Test
  void anUnconfirmedChangeIsKnownByItsReason() throws IOException {
    String unconfirmed = "{\"detail\": \"Hold 1 is in force\", \"reason\": \"unconfirmed\"}";
    try (Members members = new Members(unconfirmed, NO_MAJORITY)) {
      assertThatThrownBy(() -> callerOf(members.server).post("/v1/holds", Map.of()))
          .hasMessage("Hold 1 is in force.");
    }
    Throwable overRpc = Unavailability.UNCONFIRMED.status("It is saved").asRuntimeException();
    assertThat(Failure.explain(overRpc).orElseThrow()).hasMessage("It is saved.");
  }

  /** Answers 503 with each of some bodies, of which a silent node has none, and then 200. */
  private static final class Members implements AutoCloseable {
    final List<String> keys = new CopyOnWriteArrayList<>();
    final HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);

    Members(String... problems) throws IOException {
      server.createContext(
          "/",
          call -> {
            boolean refuses = keys.size() < problems.length;
            byte[] body = (refuses ? problems[keys.size()] : "{}").getBytes(UTF_8);
            keys.add(call.getRequestHeaders().getFirst("Idempotency-Key"));
            call.getRequestBody().readAllBytes();
            call.sendResponseHeaders(refuses ? 503 : 200, body.length == 0 ? -1 : body.length);
            call.getResponseBody().write(body);
            call.close();
          });
      server.start();
    }

    @Override
    public void close() {
      server.stop(0);
    }
  }

  private static HttpApi callerOf(HttpServer server) {
    return callerOf(server, 2);
  }

  private static HttpApi callerOf(HttpServer server, int members) {
    String url = "http://localhost:" + server.getAddress().getPort();
    List<NodeSpec> nodes =
        IntStream.range(0, members)
            .mapToObj(member -> "authority-" + member)
            .map(name -> new NodeSpec(name, null, 0, url, "127.0.0.1:0", List.of(), "", ""))
            .toList();
    return new HttpApi(
        new ClusterFile(
            ClusterFile.FORMAT, "test", List.of(), nodes, new ClusterFile.Tokens("", "", ""), null),
        "token");
  }
}
