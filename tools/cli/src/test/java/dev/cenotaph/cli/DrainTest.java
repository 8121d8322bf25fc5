package dev.cenotaph.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.cenotaph.protocol.Json;
import dev.cenotaph.protocol.config.ClusterFile;
import dev.cenotaph.protocol.config.NodeSpec;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The command against a scripted authority, whose store cleans again as after a recovery. */
class DrainTest {
  private static final String CLEANING =
      "{\"items\": [{\"store\": \"ledger\", \"state\": \"cleaning\"}]}";

  private final AtomicInteger looksUntilClean = new AtomicInteger(2);
  private final AtomicInteger orders = new AtomicInteger();

  @Test
  void aDrainThatWaitsOutlastsTheCleaning(@TempDir Path dir) throws IOException {
    HttpServer authority =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    authority.createContext("/", this::answer);
    authority.start();
    try {
      describe(authority, dir);
      String[] args = {"node", "drain", "ledger-1", "--yes", "--wait", "--dir", dir.toString()};
      StringWriter said = new StringWriter();
      PrintWriter out = new PrintWriter(said, true);

      int exitCode = Cenotaph.commandLine(args).setOut(out).setErr(out).execute(args);

      assertThat(exitCode).as(said.toString()).isZero();
      assertThat(orders).hasValue(1);
    } finally {
      authority.stop(0);
    }
  }

  private void answer(HttpExchange call) throws IOException {
    call.getRequestBody().readAllBytes();
    String path = call.getRequestURI().getPath();
    if (path.equals("/v1/splits") && looksUntilClean.getAndDecrement() > 0) {
      send(call, 200, CLEANING);
    } else if (!path.equals("/v1/nodes/ledger-1/drain")) {
      send(call, 200, "{\"items\": []}");
    } else if (looksUntilClean.get() >= 0) {
      send(call, 409, "{\"detail\": \"ledger is being split\"}");
    } else {
      orders.incrementAndGet();
      send(call, 202, "{}");
    }
  }

  private static void send(HttpExchange call, int status, String json) throws IOException {
    byte[] body = json.getBytes(UTF_8);
    call.sendResponseHeaders(status, body.length);
    call.getResponseBody().write(body);
    call.close();
  }

  private static void describe(HttpServer authority, Path dir) throws IOException {
    String url = "http://localhost:" + authority.getAddress().getPort();
    var member = new NodeSpec("authority-0", null, 0, url, "127.0.0.1:0", List.of(), "", "");
    var tokens = new ClusterFile.Tokens("operator", "", "");
    Json.MAPPER.writeValue(
        dir.resolve("cluster.json").toFile(),
        new ClusterFile(ClusterFile.FORMAT, "test", List.of(), List.of(member), tokens, null));
  }
}
