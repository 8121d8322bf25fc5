package dev.cenotaph.store.api;

import static dev.cenotaph.protocol.config.Role.AUDITOR;
import static dev.cenotaph.protocol.config.Role.NODE;
import static dev.cenotaph.protocol.config.Role.OPERATOR;
import static dev.cenotaph.protocol.config.Role.WRITER;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.cenotaph.engines.Change;
import dev.cenotaph.engines.Value;
import dev.cenotaph.participant.GateClosedException;
import dev.cenotaph.protocol.Json;
import dev.cenotaph.protocol.Limits;
import dev.cenotaph.protocol.ShardMap;
import dev.cenotaph.protocol.config.Role;
import dev.cenotaph.protocol.config.StoreKind;
import dev.cenotaph.protocol.v1.Reason;
import dev.cenotaph.protocol.v1.Rejection;
import dev.cenotaph.protocol.v1.TurnedAway;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StoreRoutesTest {
  private static final String ROWS = "/v1/subjects/ann/rows";

  private final HttpClient client =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  @TempDir Path folder;
  private ApiFixture node;

  @AfterEach
  void stop() throws IOException {
    node.close();
  }

  @Test
  void writesReadsPagesAndDeletesRowsWhoseIdsLookLikePaths() throws Exception {
    start(StoreKind.KEY_VALUE);
    String rows = "/v1/subjects/..%2Fx/rows";
    assertThat(put(rows + "/a%2Fb%25", "one").statusCode()).isEqualTo(200);
    put(rows + "/z", "two");

    JsonNode first = json(call("GET", rows + "?limit=1", WRITER));
    assertThat(first.at("/items/0/key").asText()).isEqualTo("a/b%");
    assertThat(first.at("/items/0/value").binaryValue()).asString().isEqualTo("one");
    assertThat(first.at("/items/0/generation").asLong()).isOne();
    JsonNode second = json(call("GET", rows + "?cursor=" + first.get("next").asText(), WRITER));
    assertThat(second.findValuesAsText("key")).containsExactly("z");
    assertThat(second.get("next").isNull()).isTrue();
    assertThat(call("GET", rows + "/z", WRITER).body()).asString().isEqualTo("two");

    send(request(rows + "/z", WRITER).header(WriteRoutes.GENERATION, "1").DELETE());
    assertThat(call("GET", rows + "/z", WRITER).statusCode()).isEqualTo(404);
    assertThat(json(call("GET", "/v1/rows", WRITER)).findValuesAsText("subject"))
        .containsExactly("../x");
    assertThat(call("GET", "/v1/subjects/..%2Fx/count", AUDITOR).body())
        .asString()
        .isEqualTo("{\"rows\":1}");
  }

  @ParameterizedTest
  @CsvSource({
    "ERASED, false, 409, erased",
    "STALE_GENERATION, false, 409, stale_generation",
    "FUTURE_GENERATION, false, 409, future_generation",
    "MISSING_GENERATION, false, 409, missing_generation",
    "ERASED, true, 503, audit_pending",
    "UNVERIFIED, true, 503, unverified"
  })
  void refusalNamesItsReasonAndGenerations(Reason why, boolean pending, int status, String reason)
      throws Exception {
    start(StoreKind.KEY_VALUE);
    node.store.verdict = write -> ApiFixture.refusal(why, write.generation(), pending);

    HttpResponse<byte[]> response = put(ROWS + "/k", "");

    assertThat(response.statusCode()).isEqualTo(status);
    assertThat(response.headers().firstValue("Content-Type")).contains("application/problem+json");
    assertThat(json(response).get("reason").asText()).isEqualTo(reason);
    assertThat(json(response).get("expected_generation").asLong()).isEqualTo(2);
    assertThat(json(response).get("observed_generation").asLong()).isOne();
  }

  @ParameterizedTest
  @CsvSource({"WRONG_SHARD, 421", "READ_ONLY, 405", "TOO_LARGE, 413", "OVERLOADED, 429"})
  void unjudgedWriteHasItsOwnStatus(TurnedAway.Cause cause, int status) throws Exception {
    start(StoreKind.KEY_VALUE);
    node.store.verdict =
        write -> Rejection.newBuilder().setTurnedAway(Messages.turnedAway(cause, "why")).build();

    assertThat(put(ROWS + "/k", "").statusCode()).isEqualTo(status);
  }

  @Test
  void malformedGenerationIsNeverJudgedButAnAbsentOneIs() throws Exception {
    start(StoreKind.KEY_VALUE);
    node.store.verdict =
        write -> ApiFixture.refusal(Reason.MISSING_GENERATION, write.generation(), false);
    for (String bad : List.of("x", "-1", "1.0", "", "99999999999999999999")) {
      var request = request(ROWS + "/k", WRITER).header(WriteRoutes.GENERATION, bad);
      assertThat(send(request.PUT(BodyPublishers.noBody())).statusCode()).as(bad).isEqualTo(400);
    }
    assertThat(json(put(ROWS + "/a%20b", "")).get("detail").asText()).contains("row key");
    assertThat(node.store.writesSeen).hasValue(0);

    assertThat(json(call("PUT", ROWS + "/k", WRITER)).get("observed_generation").asLong()).isZero();
    assertThat(node.store.writesSeen).hasValue(1);
  }

  @Test
  void oversizedValueIsRefusedBeforeItsBodyOrAsSoonAsItPassesTheLimit() throws Exception {
    start(StoreKind.KEY_VALUE);
    try (Socket socket = new Socket(URI.create(url("")).getHost(), node.http.port())) {
      String head =
          "PUT %s/k HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer WRITER\r\n".formatted(ROWS);
      socket.getOutputStream().write((head + "Content-Length: 1048577\r\n\r\n").getBytes(UTF_8));
      assertThat(socket.getInputStream().readNBytes(12)).asString().isEqualTo("HTTP/1.1 413");
    }
    var chunked =
        BodyPublishers.ofInputStream(
            () -> new ByteArrayInputStream(new byte[Limits.VALUE_BYTES + 1]));
    assertThat(send(request(ROWS + "/k", WRITER).PUT(chunked)).statusCode()).isEqualTo(413);
    assertThat(node.store.writesSeen).hasValue(0);
    assertThat(node.store.openUploads).hasValue(0);
    assertThat(call("GET", "/metrics", OPERATOR).body())
        .asString()
        .contains("cenotaph_writes_turned_away_total{cause=\"too_large\"} 2");

    assertThat(put(ROWS + "/k", new byte[Limits.VALUE_BYTES]).statusCode()).isEqualTo(200);
  }

  @Test
  void largeBlobComesBackWholeAloneAndInTheList() throws Exception {
    start(StoreKind.BLOB);
    byte[] blob = ApiFixture.randomBytes(5_000_001);
    assertThat(put(ROWS + "/k", blob).statusCode()).isEqualTo(200);

    assertThat(call("GET", ROWS + "/k", WRITER).body()).isEqualTo(blob);
    assertThat(json(call("GET", ROWS, WRITER)).at("/items/0/value").binaryValue()).isEqualTo(blob);
  }

  @Test
  void blobReplacedBetweenTheListingAndItsStreamingIsListedWithItsNewValue() throws Exception {
    start(StoreKind.BLOB);
    put(ROWS + "/k", ApiFixture.randomBytes(2_000_000));
    AtomicLong offset = new AtomicLong(1);
    node.store.afterRead =
        () -> {
          node.store.apply(new Change.Put(offset.incrementAndGet(), "ann", 1, "k", Value.EMPTY));
          node.store.deleteReplacedFiles();
        };

    JsonNode items = json(call("GET", ROWS, WRITER)).get("items");

    assertThat(items.findValuesAsText("value")).containsExactly("");
  }

  @Test
  void takesAndAcknowledgesJobs() throws Exception {
    start(StoreKind.QUEUE);
    put(ROWS + "/k", "work");

    JsonNode job = json(take("{\"max\": 5, \"visibility_s\": 30}")).at("/items/0");
    assertThat(job.get("subject").asText()).isEqualTo("ann");
    assertThat(job.get("value").binaryValue()).asString().isEqualTo("work");
    assertThat(json(take("{}")).get("items")).isEmpty();
    for (int i = 0; i < 2; i++) {
      assertThat(call("POST", "/v1/jobs/" + job.get("id").asText() + "/ack", WRITER).statusCode())
          .isEqualTo(200);
    }
    assertThat(json(call("GET", ROWS, WRITER)).get("items")).isEmpty();
    assertThat(json(call("GET", "/v1/jobs/dead", WRITER)).get("items")).isEmpty();
    for (String bad :
        List.of("{\"max\": 0}", "{\"visibility_s\": -1}", "{\"wait_s\": 1e30}", "[")) {
      assertThat(take(bad).statusCode()).as(bad).isEqualTo(400);
    }
    assertThat(call("POST", "/v1/jobs/999/ack", WRITER).statusCode()).isEqualTo(404);
    assertThat(call("POST", "/v1/jobs/x/ack", WRITER).statusCode()).isEqualTo(400);
  }

  @Test
  void aTakerThatHasClosedItsConnectionIsHandedNoJob() throws Exception {
    start(StoreKind.QUEUE);
    put(ROWS + "/k", "work");
    CompletableFuture<Void> closed = new CompletableFuture<>();
    node.store.beforeRead = closed::join;
    try (Socket socket = new Socket(URI.create(url("")).getHost(), node.http.port())) {
      String take = "POST /v1/jobs/take HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer WRITER\r\n";
      socket.getOutputStream().write((take + "Content-Length: 2\r\n\r\n{}").getBytes(UTF_8));
      socket.shutdownOutput();
      closed.complete(null);
      assertThat(socket.getInputStream().readAllBytes()).asString().contains("\"items\":[]");
    }

    assertThat(json(take("{}")).at("/items/0/deliveries").asInt()).isOne();
  }

  @Test
  void searchesOnlyASearchStore() throws Exception {
    start(StoreKind.SEARCH);
    put(ROWS + "/a", "late invoice");
    put(ROWS + "/b", "welcome");

    assertThat(json(call("GET", "/v1/search?q=invoice", WRITER)).findValuesAsText("key"))
        .containsExactly("a");
    assertThat(call("GET", "/v1/search", WRITER).statusCode()).isEqualTo(400);
    assertThat(json(take("{}")).get("detail").asText()).isEqualTo("s is not a queue");
  }

  @Test
  void readThatCannotBeAnsweredHereOrNowIsNeverAnEmptyList() throws Exception {
    node = new ApiFixture(folder, StoreKind.KEY_VALUE, 2);
    assertThat(call("GET", "/v1/subjects/a/rows", WRITER).statusCode()).isEqualTo(421);
    assertThat(call("GET", "/v1/subjects/a/count", OPERATOR).statusCode()).isEqualTo(421);
    assertThat(call("GET", "/v1/rows?cursor=!", WRITER).statusCode()).isEqualTo(400);

    node.store.readFailure = new GateClosedException(GateClosedException.Kind.QUARANTINED, "no");
    assertThat(call("GET", "/v1/rows", WRITER).statusCode()).isEqualTo(503);
    String own =
        Stream.iterate("b", id -> id + "b")
            .filter(id -> new ShardMap(2).shardOf(id) == 0)
            .findFirst()
            .orElseThrow();
    assertThat(call("GET", "/v1/subjects/" + own + "/count", OPERATOR).statusCode()).isEqualTo(503);
    node.store.readFailure = new GateClosedException(GateClosedException.Kind.OVERLOADED, "no");
    assertThat(call("GET", "/v1/rows", WRITER).statusCode()).isEqualTo(429);
  }

  @Test
  void eachCallNeedsItsRole() throws Exception {
    start(StoreKind.QUEUE);
    for (Role role : List.of(OPERATOR, AUDITOR, NODE)) {
      for (String path : List.of(ROWS, ROWS + "/k", "/v1/rows", "/v1/search", "/v1/jobs/dead")) {
        assertThat(call("GET", path, role).statusCode()).isEqualTo(403);
      }
      assertThat(call("PUT", ROWS + "/k", role).statusCode()).isEqualTo(403);
      assertThat(call("DELETE", ROWS + "/k", role).statusCode()).isEqualTo(403);
      assertThat(call("POST", "/v1/jobs/take", role).statusCode()).isEqualTo(403);
      assertThat(call("POST", "/v1/jobs/1/ack", role).statusCode()).isEqualTo(403);
    }
    assertThat(call("POST", "/v1/backup", WRITER).statusCode()).isEqualTo(403);
    assertThat(call("POST", "/v1/accept-loss", WRITER).statusCode()).isEqualTo(403);
    assertThat(json(call("POST", "/v1/backup", OPERATOR)).get("offset").asLong()).isEqualTo(7);
    assertThat(call("POST", "/v1/accept-loss", OPERATOR).statusCode()).isEqualTo(409);
    assertThat(json(call("GET", "/v1/status", AUDITOR)).get("applied_offset").asLong())
        .isEqualTo(7);
  }

  @Test
  void passesOnAnIdempotencyKeyAndRefusesABadOne() throws Exception {
    start(StoreKind.KEY_VALUE);
    List<String> seen = new CopyOnWriteArrayList<>();
    node.store.verdict =
        write -> {
          seen.add(write.idempotencyKey());
          return null;
        };
    var row = request(ROWS + "/k", WRITER).header(WriteRoutes.GENERATION, "1");
    String header = WriteRoutes.IDEMPOTENCY_KEY;

    send(row.copy().header(header, "order 1").PUT(BodyPublishers.ofString("v")));
    send(row.copy().header(header, "order 2").DELETE());
    send(row.copy().DELETE());
    assertThat(send(row.copy().header(header, "k".repeat(129)).DELETE()).statusCode())
        .isEqualTo(400);
    assertThat(send(row.copy().headers(header, "a", header, "b").DELETE()).statusCode())
        .isEqualTo(400);

    assertThat(seen).containsExactly("order 1", "order 2", null);
  }

  @Test
  void aBatchIsAppliedInOrderAndNamesEachWriteThatFailed() throws Exception {
    start(StoreKind.KEY_VALUE);
    node.store.verdict =
        write -> write.key().equals("late") ? ApiFixture.refusal(Reason.ERASED, 1, false) : null;

    var mixed =
        batch(
            "'key': 'a', 'value': 'b25l'",
            "'key': 'late', 'value': ''",
            "'key': 'b', 'value': 'b25l'",
            "'key': 'a', 'delete': true");

    assertThat(mixed.statusCode()).isEqualTo(207);
    assertThat(json(mixed).get("accepted").asInt()).isEqualTo(3);
    assertThat(json(mixed).findValuesAsText("index")).containsExactly("1");
    assertThat(json(mixed).at("/failures/0/status").asInt()).isEqualTo(409);
    assertThat(json(mixed).at("/failures/0/reason").asText()).isEqualTo("erased");
    assertThat(json(call("GET", ROWS, WRITER)).findValuesAsText("key")).containsExactly("b");
    assertThat(batch("'key': 'b', 'value': 'dHdv'").statusCode()).isEqualTo(200);
    assertThat(call("GET", ROWS + "/b", WRITER).body()).asString().isEqualTo("two");
  }

  @Test
  void aMalformedBatchNamesItsFlawAndStoresNothing() throws Exception {
    start(StoreKind.KEY_VALUE);
    for (String flawed :
        List.of(
            "'key': 'k'",
            "'value': ''",
            "'key': 'a b', 'value': ''",
            "'key': 'k', 'value': '!'",
            "'key': 'k', 'value': '', 'delete': true",
            "'key': 'k', 'value': '', 'idempotency_key': ''")) {
      var response = batch("'key': 'sound', 'value': ''", flawed);

      assertThat(response.statusCode()).as(flawed).isEqualTo(400);
      assertThat(json(response).get("detail").asText()).contains("writes.1");
    }
    assertThat(batch().statusCode()).isEqualTo(400);
    assertThat(node.store.writesSeen).hasValue(0);
  }

  private HttpResponse<byte[]> batch(String... writes) throws Exception {
    List<String> entries =
        Stream.of(writes).map(rest -> "{'subject': 'ann', 'generation': 1, " + rest + "}").toList();
    String body = ("{'writes': " + entries + "}").replace('\'', '"');
    return send(request("/v1/writes", WRITER).POST(BodyPublishers.ofString(body)));
  }

  private void start(StoreKind kind) throws IOException {
    node = new ApiFixture(folder, kind, 1);
  }

  private HttpResponse<byte[]> put(String path, String value) throws Exception {
    return put(path, value.getBytes(UTF_8));
  }

  private HttpResponse<byte[]> put(String path, byte[] value) throws Exception {
    return send(
        request(path, WRITER)
            .header(WriteRoutes.GENERATION, "1")
            .PUT(BodyPublishers.ofByteArray(value)));
  }

  private HttpResponse<byte[]> take(String body) throws Exception {
    return send(request("/v1/jobs/take", WRITER).POST(BodyPublishers.ofString(body)));
  }

  private HttpResponse<byte[]> call(String method, String path, Role role) throws Exception {
    return send(request(path, role).method(method, BodyPublishers.noBody()));
  }

  private HttpRequest.Builder request(String path, Role role) {
    return HttpRequest.newBuilder(URI.create(url(path))).header("Authorization", "Bearer " + role);
  }

  private String url(String path) {
    return "http://127.0.0.1:" + node.http.port() + path;
  }

  private HttpResponse<byte[]> send(HttpRequest.Builder request) throws Exception {
    return client.send(request.build(), HttpResponse.BodyHandlers.ofByteArray());
  }

  private static JsonNode json(HttpResponse<byte[]> response) throws IOException {
    return Json.MAPPER.readTree(response.body());
  }
}
