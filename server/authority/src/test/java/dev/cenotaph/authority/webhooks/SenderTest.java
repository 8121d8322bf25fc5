package dev.cenotaph.authority.webhooks;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import dev.cenotaph.core.SelfSigned;
import dev.cenotaph.protocol.Json;
import dev.cenotaph.protocol.config.Webhook;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SenderTest {
  private static final Instant NOW = Instant.parse("2027-01-05T09:30:00Z");

  @Test
  void anEndpointIsTrustedOnlyUnderItsOwnAuthority(@TempDir Path folder) throws Exception {
    SelfSigned own = SelfSigned.create(folder, "EC");
    HttpsServer receiver =
        HttpsServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    receiver.setHttpsConfigurator(new HttpsConfigurator(own.forServer()));
    receiver.createContext(
        "/",
        call -> {
          call.getRequestBody().readAllBytes();
          call.sendResponseHeaders(204, -1);
          call.close();
        });
    receiver.start();
    try {
      String url = "https://127.0.0.1:" + receiver.getAddress().getPort();

      assertThat(errorOf(url, own.certificatePem())).isNull();
      assertThat(errorOf(url, null)).startsWith("No answer");
      assertThat(errorOf(url, SelfSigned.create(folder, "EC").certificatePem()))
          .startsWith("No answer");
      assertThatIllegalArgumentException()
          .isThrownBy(() -> errorOf(url, "no certificate"))
          .withMessageContaining("PEM");
    } finally {
      receiver.stop(0);
    }
  }

  private static String errorOf(String url, String caPem) throws IOException {
    Webhook added = new Webhook("desk", url, List.of(Webhook.newSecret()), 0, caPem);
    Webhook read = Json.parse(Json.MAPPER.writeValueAsBytes(added), Webhook.class);
    Message message = new Message(new Message.Key(Feed.REVERSALS, 1), "test", 0, Map.of());
    return new Sender(read, "test").send(message).join().error();
  }

  @Test
  void retryAfterIsSecondsOrADate() {
    assertThat(Sender.retryAfter("90", NOW)).contains(Duration.ofSeconds(90));
    assertThat(Sender.retryAfter("Tue, 05 Jan 2027 09:32:00 GMT", NOW))
        .contains(Duration.ofMinutes(2));
    assertThat(Sender.retryAfter("Tue, 05 Jan 2027 09:00:00 GMT", NOW)).contains(Duration.ZERO);
    assertThat(Sender.retryAfter("soon", NOW)).isEmpty();
  }
}
