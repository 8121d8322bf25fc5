package dev.cenotaph.gate;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import dev.cenotaph.gate.HubGate.Verdict;
import dev.cenotaph.gate.HubGate.Write;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HubGateTest {
  private static final List<Write> ANN = List.of(new Write("ann\"", 1));
  private static final String ACCEPTED =
      """
      {"later": {"writes": 1}, "reads": [], "stamp": 7, "closed": "2-ab",
       "writes": [{"accepted": true, "reason": null, "expected_generation": 1, "undated": false}]}""";

  private final List<Hub> hubs = new ArrayList<>();

  private final class Hub {
    final List<String> calls = new CopyOnWriteArrayList<>();
    final HttpServer server;
    volatile int status;

    Hub(int first, String answer) throws IOException {
      status = first;
      server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
      server.createContext(
          "/",
          call -> {
            calls.add(
                call.getRequestURI()
                    + " "
                    + new String(call.getRequestBody().readAllBytes(), UTF_8));
            call.sendResponseHeaders(status, 0);
            call.getResponseBody().write(answer.getBytes(UTF_8));
            call.close();
          });
      server.start();
      hubs.add(this);
    }
  }

  @AfterEach
  void stop() {
    hubs.forEach(hub -> hub.server.stop(0));
  }

  private static HubGate gate(Duration timeout, Hub... hubs) {
    List<URI> urls =
        Stream.of(hubs)
            .map(hub -> URI.create("http://127.0.0.1:" + hub.server.getAddress().getPort()))
            .toList();
    return new HubGate("jobs", urls, "token\n", null, timeout);
  }

  @Test
  void aHubThatFailsIsLeftForOneThatAnswers() throws IOException {
    Hub failing = new Hub(503, "{}");
    HubGate gate = gate(Duration.ofMinutes(1), failing, new Hub(200, ACCEPTED));
    for (int i = 0; i < 3; i++) {
      assertThat(gate.judge(ANN, List.of()))
          .isEqualTo(
              new HubGate.Answer(List.of(new Verdict(true, null, 1, false)), List.of(), 7, "2-ab"));
    }
    assertThat(failing.calls).hasSizeLessThan(2);
  }

  @Test
  void writesThatGotNoVerdictArePutOnRecordLater() throws IOException {
    Hub hub = new Hub(503, ACCEPTED);
    HubGate gate = gate(Duration.ofSeconds(3), hub);
    assertThatThrownBy(() -> gate.judge(List.of(new Write("bo", 3)), List.of()))
        .isInstanceOfSatisfying(GateException.class, e -> assertThat(e.temporary()).isTrue());
    hub.status = 200;
    gate.judge(ANN, List.of());
    assertThat(hub.calls)
        .last()
        .extracting(call -> call.replaceFirst("[0-9a-f-]{36}", "ID"))
        .isEqualTo(
            "/v1/stores/jobs/gate?unanswered=true {\"writes\":[{\"subject\":\"bo\",\"generation\":3,\"id\":\"ID\"}],\"reads\":[]}");
  }

  @Test
  void aRefusedCallIsNotRepeatedAndSaysWhy() throws IOException {
    Hub hub = new Hub(403, "{\"title\": \"Forbidden\", \"detail\": \"Not your store\"}");
    assertThatThrownBy(() -> gate(Duration.ofMinutes(1), hub).judge(ANN, List.of()))
        .hasMessageContaining("403: Not your store");
    assertThat(hub.calls).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "<html>",
        "{\"reads\": []}",
        "{\"reads\": [{\"generation\": 1}]}",
        "{\"reads\": [{\"erased\": false}]}",
        "{\"reads\": [{\"generation\": 1, \"erased\": false}"
      })
  void anAnswerThatIsNotWholeShowsNothing(String answer) throws IOException {
    HubGate gate = gate(Duration.ofMinutes(1), new Hub(200, answer));
    assertThatThrownBy(() -> gate.judge(List.of(), List.of("ann")))
        .isInstanceOf(GateException.class);
  }
}
