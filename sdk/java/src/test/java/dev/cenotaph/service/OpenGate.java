package dev.cenotaph.service;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;

/** A hub that accepts every write and vouches for every database, until it is told otherwise. */
final class OpenGate implements AutoCloseable {
  private static final ObjectMapper JSON = new ObjectMapper();

  /** The subjects of the refusals that were handed in. */
  final List<String> recorded = new CopyOnWriteArrayList<>();

  final AtomicInteger vouches = new AtomicInteger();
  final AtomicInteger verdicts = new AtomicInteger();

  /** Whether it refuses a write of another generation. */
  volatile boolean judges;

  volatile ObjectNode vouch = JSON.createObjectNode().put("vouched", true);
  volatile int vouchStatus = 200;
  volatile boolean down;
  volatile long generation = 1;
  private final Set<String> ids = new HashSet<>();
  private final HttpServer server;

  OpenGate() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 64);
    server.createContext("/", this::answer);
    server.start();
  }

  int port() {
    return server.getAddress().getPort();
  }

  private void answer(HttpExchange call) throws IOException {
    try (call) {
      JsonNode asked = JSON.readTree(call.getRequestBody());
      boolean up = !down;
      boolean vouching = call.getRequestURI().getPath().endsWith("/vouch");
      boolean handingIn = "unanswered=true".equals(call.getRequestURI().getQuery());
      vouches.addAndGet(vouching ? 1 : 0);
      ObjectNode answer = vouching ? vouch : JSON.createObjectNode();
      for (JsonNode write : asked.path("writes")) {
        verdicts.addAndGet(handingIn ? 0 : 1);
        answer
            .withArray("writes")
            .addObject()
            .put("accepted", !judges || write.path("generation").asLong() == generation)
            .put("reason", "erased")
            .put("undated", false);
        if (up && handingIn && ids.add(write.path("id").asText())) {
          recorded.add(write.path("subject").asText());
        }
      }
      if (!asked.path("reads").isEmpty()) {
        answer
            .withArray("reads")
            .addObject()
            .put("generation", generation)
            .put("erased", generation % 2 == 0)
            .put("undated", false);
      }
      byte[] body = JSON.writeValueAsBytes(answer);
      call.sendResponseHeaders(!up ? 503 : vouching ? vouchStatus : 200, body.length);
      call.getResponseBody().write(body);
    }
  }

  @Override
  public void close() {
    server.stop(0);
  }
}
