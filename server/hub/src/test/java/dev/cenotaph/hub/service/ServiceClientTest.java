package dev.cenotaph.hub.service;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import dev.cenotaph.core.Io;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ServiceClientTest {
  @Test
  void aPageNeedsRoomToBeParsedAndNoneToBeAwaited() throws IOException {
    CompletableFuture<Void> asked = new CompletableFuture<>();
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        call -> {
          call.sendResponseHeaders(200, 0);
          call.getResponseBody().write("{\"items\": [], \"generation\": 1}".getBytes(UTF_8));
          call.close();
          asked.complete(null);
        });
    server.start();
    try (ServiceCalls calls = new ServiceCalls()) {
      var address =
          new ServiceAddress(
              "http://127.0.0.1:" + server.getAddress().getPort(), "the-services-token");
      int room = ServiceClient.PAGES.drainPermits();
      var page =
          CompletableFuture.supplyAsync(
              () -> Io.call(() -> new ServiceClient(calls, address).export("ann", "")));
      try {
        assertThat(asked).succeedsWithin(Duration.ofMinutes(1));
        assertThat(page).failsWithin(Duration.ofMillis(500));
      } finally {
        ServiceClient.PAGES.release(room);
      }
      assertThat(page).succeedsWithin(Duration.ofMinutes(1));
    } finally {
      server.stop(0);
    }
  }
}
