package dev.cenotaph.service;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/** A hub that accepts every write and vouches for every database, until it is told to be down. */
final class OpenGate implements AutoCloseable {
  private static final ObjectMapper JSON = new ObjectMapper();

  /** The subjects of the refusals that were handed in. */
  final List<String> recorded = new CopyOnWriteArrayList<>();

  volatile boolean down;
  volatile long generation = 1;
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
      ObjectNode answer = JSON.createObjectNode().put("vouched", true);
      for (JsonNode write : asked.path("writes")) {
        answer.withArray("writes").addObject().put("accepted", true).put("undated", false);
        if (up && "unanswered=true".equals(call.getRequestURI().getQuery())) {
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
      call.sendResponseHeaders(up ? 200 : 503, body.length);
      call.getResponseBody().write(body);
    }
  }

  @Override
  public void close() {
    server.stop(0);
  }
}
