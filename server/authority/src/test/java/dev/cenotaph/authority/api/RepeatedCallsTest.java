package dev.cenotaph.authority.api;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.core.KnownBug;
import dev.cenotaph.protocol.config.Grant;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksIterator;

/** What keeps an HTTP call from taking effect twice, or after its caller has left. */
class RepeatedCallsTest extends ApiTest {
  private static final Pattern SALT = Pattern.compile("(?=([0-9a-f]{48}))");
  private static final String PAUSE = "/v1/stores/ledger/pause";

  @Test
  void aCallWhoseCallerHasHungUpIsDropped() throws Exception {
    assertThat(sendWhileStalled(request(PAUSE, ""))).contains("503", "hung up");
    assertThat(paused()).isFalse();
  }

  @Test
  void aPipelinedRequestIsNotTakenForAHangUp() throws Exception {
    CompletableFuture<Void> resume = stall();
    try (Socket socket = send(request(PAUSE, ""))) {
      socket.getOutputStream().write(request(PAUSE, "Connection: close\r\n").getBytes(US_ASCII));
      resume.complete(null);
      assertThat(answer(socket)).startsWith("HTTP/1.1 200");
    }
    assertThat(paused()).isTrue();
  }

  @Test
  void aRepeatWithTheSameKeyUndoesNothing() throws Exception {
    assertThat(keyed(PAUSE, "first")).startsWith("HTTP/1.1 200");
    api.post("/v1/stores/ledger/resume", "");

    assertThat(keyed(PAUSE, "first")).startsWith("HTTP/1.1 200");
    assertThat(paused()).isFalse();
    keyed(PAUSE, "second");
    assertThat(paused()).isTrue();
    assertThat(keyed(PAUSE, "a b")).startsWith("HTTP/1.1 400");
  }

  @Test
  void aRepeatedRotationMakesOneKey() throws Exception {
    String first = keyed("/v1/public-key/rotate", "once");
    String ring = api.get("/v1/public-key").text();

    assertThat(keyed("/v1/public-key/rotate", "once"))
        .endsWith(first.substring(first.indexOf('{')));
    assertThat(api.get("/v1/public-key").text()).isEqualTo(ring);
  }

  @Test
  void aRepeatedCreationIsGivenTheSameTokenAndNoOtherCallIs() throws Exception {
    String body = "{\"name\": \"app\", \"role\": \"writer\"}";
    String first = keyed("/v1/tokens", "once", body);

    assertThat(first).startsWith("HTTP/1.1 201").containsPattern("\"token\": ?\"[0-9a-f]{48}\"");
    assertThat(keyed("/v1/tokens", "once", body))
        .startsWith("HTTP/1.1 201")
        .endsWith(first.substring(first.indexOf('{')));
    assertThat(keyed("/v1/tokens", "other", body)).startsWith("HTTP/1.1 409");
    assertThat(keyed("/v1/tokens", "once", body.replace("writer", "operator")))
        .startsWith("HTTP/1.1 409");
  }

  /** The caller never heard the first answer. */
  @Test
  void aRepeatWithNoKeySparesASubjectWhoWasReopenedMeanwhile() throws Exception {
    api.post("/v1/erasures", "{'subject': 'ann'}");
    ApiFixture.STORES.forEach(store -> api.confirm(store, 1));
    assertThat(api.post("/v1/subjects/ann/reopen", "").status()).isEqualTo(200);

    api.post("/v1/erasures", "{'subject': 'ann'}");
    long generation = api.get("/v1/subjects/ann").json().get("generation").asLong();

    KnownBug.expectedToFail("authority-1", () -> assertThat(generation).isEqualTo(3));
    assertThat(generation).isEqualTo(4);
  }

  @Test
  void theFilesAndARevokedTokenDoNotGiveTheTokensThatItCreated(@TempDir Path files)
      throws Exception {
    String created =
        api.post("/v1/tokens", "{'name': 'dpo', 'role': 'operator'}").json().get("token").asText();
    assertThat(api.post("/v1/tokens/the-OPERATOR/revoke", "").status()).isEqualTo(200);
    api.fences.snapshot(files);

    List<String> derived = new ArrayList<>();
    try (RocksDB table = RocksDB.openReadOnly(files.resolve("table").toString());
        RocksIterator entry = table.newIterator()) {
      for (entry.seekToFirst(); entry.isValid(); entry.next()) {
        SALT.matcher(new String(entry.value(), US_ASCII))
            .results()
            .forEach(salt -> derived.add(Grant.derivedToken("Bearer OPERATOR", salt.group(1))));
      }
    }

    KnownBug.expectedToFail("core2-3", () -> assertThat(derived).doesNotContain(created));
  }

  private String sendWhileStalled(String request) throws IOException {
    CompletableFuture<Void> resume = stall();
    try (Socket socket = send(request)) {
      socket.shutdownOutput();
      resume.complete(null);
      return answer(socket);
    }
  }

  /** Keeps the authority from answering until the result is completed. */
  private CompletableFuture<Void> stall() {
    CompletableFuture<Void> stalled = new CompletableFuture<>();
    CompletableFuture<Void> resume = new CompletableFuture<>();
    var unused =
        api.authority
            .operations()
            .controls()
            .read(
                view -> {
                  stalled.complete(null);
                  resume.join();
                  return true;
                });
    stalled.join();
    return resume;
  }

  private String keyed(String path, String key) throws IOException {
    return keyed(path, key, "{}");
  }

  private String keyed(String path, String key, String body) throws IOException {
    try (Socket socket =
        send(request(path, "Connection: close\r\nIdempotency-Key: " + key + "\r\n", body))) {
      return answer(socket);
    }
  }

  private boolean paused() throws Exception {
    return api.get("/v1/stores").json().at("/items/0/paused").asBoolean();
  }

  private Socket send(String request) throws IOException {
    Socket socket = new Socket(InetAddress.getLoopbackAddress(), api.port);
    socket.getOutputStream().write(request.getBytes(US_ASCII));
    return socket;
  }

  private static String answer(Socket socket) throws IOException {
    return new String(socket.getInputStream().readAllBytes(), US_ASCII);
  }

  private static String request(String path, String headers) {
    return request(path, headers, "{}");
  }

  private static String request(String path, String headers, String body) {
    return "POST %s HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer OPERATOR\r\n%sContent-Length: %d\r\n\r\n%s"
        .formatted(path, headers, body.length(), body);
  }
}
