package dev.cenotaph.http;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Closer;
import dev.cenotaph.protocol.capacity.Capacity;
import dev.cenotaph.protocol.config.ClusterMap;
import dev.cenotaph.protocol.config.Grant;
import dev.cenotaph.protocol.config.NodeConfig;
import dev.cenotaph.protocol.config.NodeSpec;
import dev.cenotaph.protocol.config.Role;
import io.javalin.http.Handler;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class AdmissionTest {
  /** More than the server has threads. */
  private static final int CROWD = 300;

  /** Less than the time after which Jetty gives up on a silent connection. */
  private static final int PATIENCE_MS = 25_000;

  record Ids(List<String> ids) {}

  private final Closer closer = Closer.create();
  private final CompletableFuture<Void> released = new CompletableFuture<>();
  private final Semaphore waiting = new Semaphore(0);
  private Capacity capacity = Capacity.of(1 << 30, 4096);
  private HttpServer server;

  @AfterEach
  @Timeout(120)
  void stop() throws Exception {
    released.complete(null);
    closer.close();
    server.close();
    while (capacity.connections().size() + capacity.memory().held() + capacity.buffers().held()
        > 0) {
      Thread.sleep(10);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {100, 1 << 20})
  void slowBodiesStarveNoOne(int length) throws IOException {
    start();
    for (int i = 0; i < CROWD; i++) {
      send(head("PUT /body", "app", length) + "x");
    }
    assertServes();
  }

  @ParameterizedTest
  @ValueSource(strings = {"/long", "/short", "/openapi.yaml"})
  void callersThatNeverReadStarveNoOne(String path) throws IOException {
    start();
    for (int i = 0; i < CROWD; i++) {
      send(head("GET " + path, path.contains(".") ? "none" : "app", 0).repeat(200));
    }
    assertServes();
  }

  @Test
  void handlersThatBlockLeaveThreadsToOtherTokensAndToReadiness() throws Exception {
    start();
    for (int i = 0; i < CROWD; i++) {
      send(head("GET /block", "other", 0));
    }
    waiting.acquire(100);
    assertServes();
  }

  @Test
  void aBatchOfWritesThatAStopCutsShortIsNoRefusal() throws Exception {
    start();
    Socket batch = send(head("POST " + HttpServer.WRITES_PATH, "app", 0));
    waiting.acquire();

    server.close();

    assertThat(answer(batch)).startsWith("HTTP/1.1 504");
  }

  @Test
  void aShortPageDoesNotWaitBehindItsTokensLongAnswers() throws Exception {
    start();
    int longAnswers = Admission.SENDER_THREADS * 6 / 16;
    for (int i = 0; i < longAnswers; i++) {
      send(head("GET /slow-page", "app", 0));
    }
    waiting.acquire(longAnswers);
    assertThat(call("GET /page", "")).startsWith("HTTP/1.1 200");
  }

  @Test
  void aLimitedRouteServesOtherTokensAndCutsOffItsStalledCallers() throws Exception {
    start();
    for (int i = 0; i < 3; i++) {
      send(head("GET /long-export", "other", 0));
    }
    waiting.acquire(3);

    assertThat(call("GET /export", "")).startsWith("HTTP/1.1 200");
    assertThat(answer(send(head("GET /export", "other", 0)))).startsWith("HTTP/1.1 200");
  }

  @Test
  void idleConnectionsMakeWay() throws Exception {
    capacity = Capacity.of(1 << 30, 128);
    start();
    Socket inFlight = send(head("GET /later", "app", 0));
    waiting.acquire();
    for (int i = 0; i < CROWD; i++) {
      send("");
    }
    assertServes();
    assertThat(capacity.connections().size()).isLessThanOrEqualTo(64);
    released.complete(null);
    assertThat(answer(inFlight)).startsWith("HTTP/1.1 200");
  }

  @Test
  void aBodyWithAMillionValuesIsRefusedUnparsed() throws IOException {
    start();
    String body = "{\"ids\":[" + "\"a\",".repeat(1_000_000) + "\"a\"]}";
    assertThat(answer(send(head("POST /ids", "app", body.length()) + body)))
        .startsWith("HTTP/1.1 400")
        .contains("more than 200000 JSON values");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 32 << 10, (32 << 10) + 1, 1 << 20})
  void aBodyOfUnknownLengthArrivesWhole(int length) throws IOException {
    start();
    String body = chunk(length) + chunk(length) + chunk(0);
    assertThat(answer(send(chunkedHead() + body))).endsWith("\n" + 2 * length);
  }

  @Test
  void aLongBodyOfUnknownLengthMayComeInLateParts() throws Exception {
    start();
    Socket socket = send(chunkedHead());
    for (int i = 0; i < 3; i++) {
      Thread.sleep(200);
      socket.getOutputStream().write(chunk(40_000).getBytes(US_ASCII));
    }
    socket.getOutputStream().write(chunk(0).getBytes(US_ASCII));
    assertThat(answer(socket)).endsWith("\n120000");
  }

  @ParameterizedTest
  @ValueSource(strings = {"GET /later", "GET /block", "PUT /body"})
  void aCallInFlightWhenTheNodeStopsIsAnsweredAndAWriteIsNotCalledRefused(String call)
      throws Exception {
    start();
    Socket inFlight = send(head(call, "app", call.startsWith("PUT") ? 1 << 20 : 0));
    waiting.acquire();
    CompletableFuture<Void> stopped = CompletableFuture.runAsync(server::close);
    inFlight.setSoTimeout(PATIENCE_MS);
    String status = new String(inFlight.getInputStream().readNBytes(12), US_ASCII);
    released.complete(null);
    stopped.join();
    assertThat(status + answer(inFlight))
        .startsWith(call.startsWith("PUT") ? "HTTP/1.1 504" : "HTTP/1.1 503")
        .contains("application/problem+json", "\"reason\":\"stopping\"");
  }

  @Test
  void aResultThatComesAfterTheNodeHasStoppedIsDropped() throws Exception {
    start();
    Socket inFlight = send(head("GET /later", "app", 0));
    waiting.acquire();
    server.close();
    assertThat(answer(inFlight)).startsWith("HTTP/1.1 503");

    assertThat(CompletableFuture.runAsync(() -> released.complete(null)))
        .succeedsWithin(Duration.ofMillis(PATIENCE_MS));
  }

  private void assertServes() throws IOException {
    assertThat(call("GET /readyz", "")).startsWith("HTTP/1.1 200");
    assertThat(call("PUT /body", "value")).startsWith("HTTP/1.1 200").endsWith("\n5");
    assertThat(call("PUT /body", "x".repeat(100_000))).endsWith("\n100000");
  }

  private void start() throws IOException {
    NodeSpec self = new NodeSpec("a-0", "a", 0, "http://127.0.0.1:0", "", List.of(), "", "");
    List<Grant> grants =
        List.of(Grant.of("app", Role.WRITER, "app"), Grant.of("other", Role.WRITER, "other"));
    ClusterMap map = new ClusterMap("c", List.of(), List.of(self));
    Node node = Node.of(new NodeConfig(1, "a-0", map, "127.0.0.1", "", grants, null, null));
    server = HttpServer.start(node, () -> true, this::api, capacity);
  }

  private void api(Routes routes) {
    routes.put(
        "/body",
        call -> {
          waiting.release();
          call.result("" + Bodies.bytes(call, 4 << 20).length);
        },
        Role.WRITER);
    routes.post("/ids", call -> Bodies.read(call, Ids.class), Role.WRITER);
    routes.get("/short", call -> call.result(new byte[30_000]), Role.WRITER);
    byte[] page = new byte[8 << 20];
    routes.get(
        "/long",
        Exchange.costing(Capacity.SMALL_BYTES + 1, call -> call.result(page)),
        Role.WRITER);
    RouteLimit exports = new RouteLimit("place", 3);
    Handler longExport =
        call -> {
          waiting.release();
          Download.to(call).write(page, 0, page.length);
        };
    routes.get("/long-export", exports.costing(Capacity.SMALL_BYTES + 1, longExport), Role.WRITER);
    routes.get("/export", exports.costing(1, call -> call.result("{}")), Role.WRITER);
    Handler block =
        call -> {
          waiting.release();
          released.join();
        };
    routes.get("/block", block, Role.WRITER);
    routes.get("/slow-page", Exchange.costing(Capacity.SMALL_BYTES + 1, block), Role.WRITER);
    routes.get("/page", Exchange.costing(1, call -> call.result("[]")), Role.WRITER);
    Handler later =
        call -> {
          call.future(() -> released);
          waiting.release();
        };
    routes.get("/later", later, Role.WRITER);
    routes.post(HttpServer.WRITES_PATH, later, Role.WRITER);
  }

  /** A call that asks for the connection to close, so that its answer can be read to the end. */
  private String call(String call, String body) throws IOException {
    return answer(send(head(call, "app", body.length()) + body));
  }

  private static String head(String call, String token, int length) {
    String close = call.matches("GET /(long|short|openapi.*)") ? "" : "Connection: close\r\n";
    return "%s HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer %s\r\n%sContent-Length: %s\r\n\r\n"
        .formatted(call, token, close, length);
  }

  private static String chunkedHead() {
    return head("PUT /body", "app", 0).replace("Content-Length: 0", "Transfer-Encoding: chunked");
  }

  private static String chunk(int length) {
    return Integer.toHexString(length) + "\r\n" + "x".repeat(length) + "\r\n";
  }

  private Socket send(String text) throws IOException {
    Socket socket = closer.register(new Socket());
    socket.setReceiveBufferSize(4096);
    socket.setSoTimeout(PATIENCE_MS);
    socket.connect(new InetSocketAddress(InetAddress.getLoopbackAddress(), server.port()));
    socket.getOutputStream().write(text.getBytes(US_ASCII));
    return socket;
  }

  private static String answer(Socket socket) throws IOException {
    return new String(socket.getInputStream().readAllBytes(), US_ASCII);
  }
}
