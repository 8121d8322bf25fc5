package dev.cenotaph.hub.check;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.cenotaph.protocol.Generations;
import dev.cenotaph.protocol.Json;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;

/** A gate on loopback for any store and token, whose fences and delays a check dictates. */
final class PlayedGate implements AutoCloseable {
  /** What the gate knows of one subject. Thread-safe. */
  static final class Subject {
    final String id;
    volatile long generation = Generations.FIRST;
    volatile boolean undated;

    /** The status of every answer that names the subject. */
    volatile int status = 200;

    /** An accepted write's answer waits for this. */
    volatile CompletableFuture<?> release = CompletableFuture.completedFuture(null);

    final Semaphore accepted = new Semaphore(0);
    final AtomicInteger refused = new AtomicInteger();

    /** Refusals that the service has made by itself, and has handed in. */
    final AtomicInteger handedIn = new AtomicInteger();

    private Subject(String id) {
      this.id = id;
    }
  }

  private final Map<String, Subject> subjects = new ConcurrentHashMap<>();
  private final HttpServer server;

  /** The least that a database must have guarded for the gate to vouch for it. */
  volatile long needs = Long.MAX_VALUE;

  PlayedGate(int port, Executor threads) throws IOException {
    try {
      server =
          HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), port), 128);
    } catch (IOException e) {
      throw new IOException("Cannot listen on port " + port + ": " + e.getMessage(), e);
    }
    server.setExecutor(threads);
    server.createContext("/v1/stores/", this::serve);
    server.start();
  }

  Subject subject(String id) {
    return subjects.computeIfAbsent(id, Subject::new);
  }

  private void serve(HttpExchange exchange) throws IOException {
    try (exchange) {
      JsonNode request = Json.MAPPER.readTree(exchange.getRequestBody());
      if ("unanswered=true".equals(exchange.getRequestURI().getQuery())) {
        // These writes were refused earlier, and a hub would only record them.
        request
            .path("writes")
            .forEach(write -> subject(write.path("subject").asText()).handedIn.incrementAndGet());
        request = Json.MAPPER.createObjectNode();
      }
      ObjectNode answer = Json.MAPPER.createObjectNode();
      if (exchange.getRequestURI().getPath().endsWith("/vouch")) {
        answer.put("vouched", request.path("guarded").asLong() >= needs).putNull("needs");
      }
      var writes = answer.putArray("writes");
      var reads = answer.putArray("reads");
      boolean spares = "undated=spared".equals(exchange.getRequestURI().getQuery());
      int status = 200;
      for (JsonNode write : request.path("writes")) {
        Subject subject = subject(write.path("subject").asText());
        status = Math.max(status, subject.status);
        judge(subject, write.path("generation").asLong(), spares, writes.addObject());
      }
      for (JsonNode read : request.path("reads")) {
        Subject subject = subject(read.asText());
        status = Math.max(status, subject.status);
        long now = subject.generation;
        reads
            .addObject()
            .put("generation", now)
            .put("undated", false)
            .put("erased", Generations.isTombstone(now));
      }
      byte[] body = Json.MAPPER.writeValueAsBytes(answer);
      exchange.getResponseHeaders().add("Content-Type", "application/json");
      exchange.getResponseHeaders().add("Connection", "close");
      exchange.sendResponseHeaders(status, body.length);
      exchange.getResponseBody().write(body);
    }
  }

  private static void judge(Subject subject, long generation, boolean spares, ObjectNode verdict) {
    long now = subject.generation;
    String stale = generation < now ? "stale_generation" : "future_generation";
    String reason = Generations.isTombstone(now) ? "erased" : generation == now ? null : stale;
    if (reason == null && subject.undated && !spares) {
      reason = "unverified";
    }
    verdict.put("undated", subject.undated);
    verdict.put("accepted", reason == null).put("reason", reason).put("expected_generation", now);
    if (reason == null) {
      subject.accepted.release();
      subject.release.join();
    } else {
      subject.refused.incrementAndGet();
    }
  }

  @Override
  public void close() {
    subjects.values().forEach(subject -> subject.release.complete(null));
    server.stop(0);
  }
}
