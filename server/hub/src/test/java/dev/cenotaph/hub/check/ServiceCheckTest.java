package dev.cenotaph.hub.check;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import dev.cenotaph.hub.service.ServiceAddress;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ServiceCheckTest {
  @ParameterizedTest
  @ValueSource(strings = {"/export", "/resolve", "/identifiers"})
  void anOptionalCallMustDemandTheTokenToo(String open) throws IOException {
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        call -> {
          try (call) {
            call.getRequestBody().readAllBytes();
            boolean allowed =
                call.getRequestURI().getPath().endsWith(open)
                    || "Bearer right".equals(call.getRequestHeaders().getFirst("Authorization"));
            call.sendResponseHeaders(allowed ? 200 : 401, 0);
            call.getResponseBody().write("{\"protocol\":1,\"level\":\"attested\"}".getBytes(UTF_8));
          }
        });
    server.start();
    List<ServiceCheck.Result> results = new ArrayList<>();
    try {
      ServiceCheck.run(
          new ServiceAddress("http://127.0.0.1:" + server.getAddress().getPort(), "right"),
          null,
          results::add);
    } finally {
      server.stop(0);
    }

    assertThat(results)
        .map(ServiceCheck.Result::failure)
        .contains(open + " answered a wrong token with 200");
  }
}
