package dev.cenotaph.authority.api;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** What keeps an HTTP call from taking effect twice, or after its caller has left. */
class RepeatedCallsTest extends ApiTest {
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
