package dev.cenotaph.cli.operator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.cenotaph.cli.remote.HttpApi;
import dev.cenotaph.protocol.config.ClusterFile;
import dev.cenotaph.protocol.config.NodeSpec;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ListCheckTest {
  @Test
  void aNodeOfTheLastReleaseIsAskedForPreviewsInstead() throws IOException {
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/", call -> answer(call, 405, "{'status': 405}"));
    server.createContext(
        "/v1/previews",
        call -> answer(call, 200, "{'items': [{'subject': 'a@b.test', 'generation': 3}]}"));
    server.start();
    try {
      String url = "http://localhost:" + server.getAddress().getPort();
      NodeSpec node = new NodeSpec("authority-0", null, 0, url, "127.0.0.1:0", List.of(), "", "");
      ClusterFile file =
          new ClusterFile(
              ClusterFile.FORMAT,
              "test",
              List.of(),
              List.of(node),
              new ClusterFile.Tokens("", "", ""),
              null);
      StringWriter said = new StringWriter();
      ListCheck check =
          new ListCheck(
              new HttpApi(file, "token"), new Batch(List.of("a@b.test")), new PrintWriter(said));

      assertThat(check.requireNoAddress()).isFalse();
      assertThat(check.reopened("")).isEqualTo(Map.of("a@b.test", 3L));
      assertThat(said.toString()).contains("running this command again also erases");
    } finally {
      server.stop(0);
    }
  }

  private static void answer(HttpExchange call, int status, String json) throws IOException {
    call.getRequestBody().readAllBytes();
    call.sendResponseHeaders(status, 0);
    call.getResponseBody().write(json.replace('\'', '"').getBytes(UTF_8));
    call.close();
  }
}
