package dev.cenotaph.http;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Iterables;
import dev.cenotaph.protocol.Ids;
import dev.cenotaph.protocol.Json;
import dev.cenotaph.protocol.capacity.Capacity;
import dev.cenotaph.protocol.config.ClusterMap;
import dev.cenotaph.protocol.config.Grant;
import dev.cenotaph.protocol.config.NodeConfig;
import dev.cenotaph.protocol.config.NodeSpec;
import dev.cenotaph.protocol.config.Role;
import dev.cenotaph.protocol.v1.Token;
import dev.cenotaph.protocol.v1.TokenList;
import io.javalin.http.Handler;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublisher;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class HttpServerTest {
  record Ask(String subject) {}

  private final HttpClient client = HttpClient.newHttpClient();
  private final AtomicBoolean serving = new AtomicBoolean();
  private final Node node = node(0);
  private HttpServer server;

  private static Node node(int port) {
    NodeSpec self = new NodeSpec("a-0", "a", 0, "http://127.0.0.1:" + port, "", List.of(), "", "");
    List<Grant> grants =
        List.of(Grant.of("ann", Role.OPERATOR, "op"), Grant.of("app", Role.WRITER, "wr"));
    ClusterMap map = new ClusterMap("c", List.of(), List.of(self));
    return Node.of(new NodeConfig(1, "a-0", map, "127.0.0.1", "", grants, null, null));
  }

  private static void api(Routes routes) {
    routes.get(
        "/s/{subject}/rows/{key}",
        c -> c.result(Ids.subject(c.pathParam("subject")) + " " + c.pathParam("key")),
        Role.OPERATOR);
    routes.get("/me", c -> c.result(Routes.caller(c).name()), Role.OPERATOR);
    routes.post(
        "/ask",
        c -> Bodies.write(c, new Listing<>(List.of(Bodies.read(c, Ask.class)), null)),
        Role.OPERATOR);
    routes.put("/small", c -> c.result(Bodies.bytes(c, 4)), Role.OPERATOR);
    routes.get("/export", Download::requireChunks, Role.OPERATOR);
    routes.get(
        "/later",
        c -> c.future(() -> CompletableFuture.failedFuture(new Problem(409, "no").with("n", 2))),
        Role.OPERATOR);
    routes.get(
        "/broken/{bytes}",
        c -> {
          c.outputStream().write(new byte[Integer.parseInt(c.pathParam("bytes"))]);
          throw new Problem(503, "a store went away");
        },
        Role.OPERATOR);
  }

  @BeforeAll
  void start() throws IOException {
    server = HttpServer.start(node, serving::get, HttpServerTest::api);
  }

  @AfterAll
  void stop() {
    server.close();
  }

  @Test
  void aTokenThatIsRevokedWhileItsBodyArrivesStartsNothing() throws IOException {
    Node own = node(0);
    CompletableFuture<Void> begun = new CompletableFuture<>();
    Handler slow =
        call -> {
          begun.complete(null);
          call.result("Done with " + Bodies.bytes(call, Bodies.JSON_BYTES).length);
        };
    try (HttpServer guarded =
            HttpServer.start(own, () -> true, routes -> routes.post("/slow", slow, Role.WRITER));
        Socket socket = new Socket(InetAddress.getLoopbackAddress(), guarded.port())) {
      String head = "POST /slow HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer wr\r\n";
      socket.getOutputStream().write((head + "Content-Length: 80000\r\n\r\n").getBytes(US_ASCII));
      socket.getOutputStream().write(new byte[40_000]);
      begun.join();
      Token revoked =
          Grant.of("app", Role.WRITER, "wr").toMessage().toBuilder().setRevokedIn(1).build();
      own.grants().learn(TokenList.newBuilder().setVersion(1).addTokens(revoked).build());
      socket.getOutputStream().write(new byte[40_000]);

      assertThat(new String(socket.getInputStream().readNBytes(12), US_ASCII)).endsWith("401");
    }
  }

  @Test
  void thePortStaysOpenWhileConnectionsComeAndGoAtTheLimit() throws IOException {
    Capacity sixtyFourConnections = Capacity.of(1 << 30, 128);
    try (HttpServer full =
        HttpServer.start(node(0), () -> true, routes -> {}, sixtyFourConnections)) {
      Deque<Socket> open = new ArrayDeque<>();
      // More idle connections than the limit, so that every call has to push one out.
      Deque<Socket> idle = new ArrayDeque<>();
      for (int i = 0; i < 2000; i++) {
        idle.add(new Socket(InetAddress.getLoopbackAddress(), full.port()));
        if (idle.size() > 100) {
          idle.remove().close();
        }
        Socket socket = new Socket(InetAddress.getLoopbackAddress(), full.port());
        socket.setSoTimeout(60_000);
        socket
            .getOutputStream()
            .write("GET /readyz HTTP/1.1\r\nHost: a\r\n\r\n".getBytes(US_ASCII));
        while (open.size() > 8 || (i % 50 == 0 && !open.isEmpty())) {
          try (Socket oldest = open.remove()) {
            assertThat(oldest.getInputStream().readNBytes(12)).asString(US_ASCII).endsWith("200");
          }
        }
        open.add(socket);
      }
      assertThat(idle.element().getInputStream().read()).as("pushed out").isEqualTo(-1);
      for (Socket socket : Iterables.concat(open, idle)) {
        socket.close();
      }
    }
  }

  @ParameterizedTest
  @CsvSource({
    "..%2Fx,../x",
    "%2E%2E,..",
    "%2E,.",
    "a%2Fb%25,a/b%",
    "a+b,a+b",
    "a;b,a;b",
    "..;b,..;b",
    "a%5Cb,a\\b",
    "%2F%2F,//",
    "%252F,%2F",
    "..%2F..%2F..%2F..%2F..%2Fx,../../../../../x",
    "a;jsessionid=1,a;jsessionid=1"
  })
  void idsArriveAsTheTextTheyEncode(String encoded, String text) throws Exception {
    assertThat(get("/s/" + encoded + "/rows/" + encoded, "op").body()).isEqualTo(text + " " + text);
  }

  @Test
  void everyPrintableCharacterArrives() throws Exception {
    for (char c = '!'; c <= '~'; c++) {
      String encoded = URLEncoder.encode("" + c, UTF_8);
      assertThat(get("/s/" + encoded + "/rows/" + encoded, "op").body()).isEqualTo(c + " " + c);
    }
  }

  @ParameterizedTest
  @CsvSource({"a%20b,U+0020", "%C3%A9,U+00E9", "a%0Ab,U+000A"})
  void anInvalidIdNamesTheCause(String encoded, String cause) throws Exception {
    assertThat(problem(get("/s/" + encoded + "/rows/k", "op"), 400).get("detail").asText())
        .contains(cause);
  }

  @ParameterizedTest
  @CsvSource({"/s/a%zz/rows/k", "/s/a%/rows/k", "/s/a%00/rows/k", "/../../x"})
  void aMalformedPathIsAProblemToo(String path) throws Exception {
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), server.port())) {
      String request = "GET " + path + " HTTP/1.0\r\nAuthorization: Bearer op\r\n\r\n";
      socket.getOutputStream().write(request.getBytes(US_ASCII));
      assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
          .contains(" 400 ", Problem.CONTENT_TYPE, "\"status\":400");
    }
  }

  @Test
  void tokensAndRolesAreChecked() throws Exception {
    assertThat(get("/me", "op").body()).isEqualTo("ann");
    problem(get("/me", "OP"), 401);
    problem(get("/me", null), 401);
    assertThat(get("/me", null).headers().firstValue("WWW-Authenticate")).contains("Bearer");
    assertThat(problem(get("/me", "wr"), 403).get("detail").asText()).contains("operator");
  }

  @Test
  void unknownPathsAndMethodsAreProblems() throws Exception {
    problem(get("/nowhere", "op"), 404);
    problem(get("/ask", "op"), 405);
    assertThat(get("/ask", "op").headers().firstValue("Allow")).contains("POST");
  }

  @Test
  void bodiesAreStrictJson() throws Exception {
    assertThat(post("{\"subject\":\"x\"}").body())
        .isEqualTo("{\"items\":[{\"subject\":\"x\"}],\"next\":null}");
    assertThat(problem(post("{\"subjet\":1}"), 400).get("detail").asText()).contains("subjet");
    problem(post("{"), 400);
    problem(post(""), 400);
  }

  @Test
  void bodiesAreBoundedWithOrWithoutALength() throws Exception {
    assertThat(send("PUT", "/small", "op", BodyPublishers.ofString("1234")).body()).hasSize(4);
    problem(send("PUT", "/small", "op", BodyPublishers.ofString("12345")), 413);
    BodyPublisher chunked =
        BodyPublishers.ofInputStream(() -> new ByteArrayInputStream(new byte[5]));
    problem(send("PUT", "/small", "op", chunked), 413);
  }

  @Test
  void aFailedFutureKeepsItsProblem() throws Exception {
    assertThat(problem(get("/later", "op"), 409).get("n").asInt()).isEqualTo(2);
  }

  @Test
  void aFailurePartWayIsNeverAShortAnswer() throws Exception {
    problem(get("/broken/10", "op"), 503);
    assertThatThrownBy(() -> get("/broken/200000", "op")).isInstanceOf(IOException.class);
  }

  @Test
  void readinessNeedsNoTokenAndFollowsTheNode() throws Exception {
    problem(get("/readyz", null), 503);
    serving.set(true);
    assertThat(get("/readyz", null).statusCode()).isEqualTo(200);
  }

  @Test
  void metricsAreServedToOperators() throws Exception {
    node.meters().counter("cenotaph.things").increment();
    assertThat(get("/metrics", "op").body()).contains("cenotaph_things_total 1");
    problem(get("/metrics", null), 401);
  }

  @Test
  void aPortInUseIsNamed() {
    assertThatThrownBy(() -> HttpServer.start(node(server.port()), () -> true, routes -> {}))
        .isInstanceOf(IOException.class)
        .hasMessageContaining("Cannot listen on 127.0.0.1:" + server.port());
  }

  private static JsonNode problem(HttpResponse<String> response, int status) throws IOException {
    assertThat(response.statusCode()).as(response.body()).isEqualTo(status);
    assertThat(response.headers().firstValue("Content-Type")).contains(Problem.CONTENT_TYPE);
    JsonNode problem = Json.MAPPER.readTree(response.body());
    assertThat(problem.get("status").asInt()).isEqualTo(status);
    return problem;
  }

  private HttpResponse<String> get(String path, String token) throws Exception {
    return send("GET", path, token, BodyPublishers.noBody());
  }

  private HttpResponse<String> post(String json) throws Exception {
    return send("POST", "/ask", "op", BodyPublishers.ofString(json));
  }

  private HttpResponse<String> send(String method, String path, String token, BodyPublisher body)
      throws Exception {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + server.port() + path))
            .method(method, body);
    if (token != null) {
      request.header("Authorization", "Bearer " + token);
    }
    return client.send(request.build(), BodyHandlers.ofString());
  }

  @ParameterizedTest
  @CsvSource({"/me, a, 200", "/me, b, 421", "/none, a, 404", "/none, b, 421"})
  void aCallForAnotherStoreIsMisdirected(String path, String store, int status) throws Exception {
    HttpRequest request =
        HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + server.port() + path))
            .headers("Authorization", "Bearer op", "Cenotaph-Store", store)
            .build();

    assertThat(client.send(request, BodyHandlers.discarding()).statusCode()).isEqualTo(status);
  }

  @ParameterizedTest
  @CsvSource({"POST, X-HTTP-Method-Override, PUT", "PUT, Content-Range, bytes 0-1/4"})
  void aHeaderThatWouldChangeWhatACallMeansIsRefused(String method, String header, String value)
      throws Exception {
    HttpRequest request =
        HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + server.port() + "/small"))
            .method(method, BodyPublishers.ofString("ab"))
            .headers("Authorization", "Bearer op", header, value)
            .build();

    HttpResponse<String> answer = client.send(request, BodyHandlers.ofString());

    assertThat(answer.statusCode()).isEqualTo(400);
    assertThat(answer.body()).contains(header);
  }

  @Test
  void anAnswerThatFailsHasNoLastChunkEvenIfTheCallerAskedToClose() throws IOException {
    assertThat(exchange("GET /broken/20000000 HTTP/1.1", "op"))
        .startsWith("HTTP/1.1 200")
        .contains("Transfer-Encoding: chunked")
        .doesNotEndWith("\r\n0\r\n\r\n");
    assertThat(exchange("GET /export HTTP/1.0", "op")).contains(" 505 ", "needs HTTP/1.1");
    assertThat(exchange("GET /export HTTP/1.1", "op")).startsWith("HTTP/1.1 200");
  }

  @Test
  void aUrlHasRoomForASearchsLongestQueryAndCursor() throws IOException {
    String query = "?q=" + "%E5%A5%91".repeat(256) + "&cursor=" + "x".repeat(11_000);
    assertThat(exchange("GET /me" + query + " HTTP/1.1", "op")).startsWith("HTTP/1.1 200");
  }

  @Test
  void headIsJudgedAsGetIs() throws IOException {
    assertThat(exchange("HEAD /me HTTP/1.1", "none")).startsWith("HTTP/1.1 401");
    assertThat(exchange("HEAD /later HTTP/1.1", "op")).startsWith("HTTP/1.1 409");
    assertThat(exchange("HEAD /me HTTP/1.1", "op")).startsWith("HTTP/1.1 200").endsWith("\r\n\r\n");
    assertThat(exchange("HEAD /export HTTP/1.1", "op")).startsWith("HTTP/1.1 405");
  }

  /** All that the server sends, less the zeros that fill a body. */
  private String exchange(String line, String token) throws IOException {
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), server.port())) {
      socket.setSoTimeout(60_000);
      String head = "%s\r\nHost: a\r\nAuthorization: Bearer %s\r\nConnection: close\r\n\r\n";
      socket.getOutputStream().write(head.formatted(line, token).getBytes(US_ASCII));
      return new String(socket.getInputStream().readAllBytes(), US_ASCII).replace("\0", "");
    }
  }

  @Test
  void aNumberIsNoRole() {
    assertThatThrownBy(() -> Json.parse("0".getBytes(UTF_8), Role.class))
        .isInstanceOf(IllegalArgumentException.class);
  }
}
