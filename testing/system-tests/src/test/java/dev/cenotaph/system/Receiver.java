package dev.cenotaph.system;

import static dev.cenotaph.system.TestCluster.soon;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.cenotaph.core.Io;
import dev.cenotaph.protocol.Json;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.security.GeneralSecurityException;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.ToIntFunction;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/** A webhook receiver on loopback, which keeps every attempt. */
final class Receiver implements AutoCloseable {
  record Attempt(String path, Headers headers, String body, int status) {
    String id() {
      return headers.getFirst("webhook-id");
    }

    JsonNode json() {
      return Io.call(() -> Json.MAPPER.readTree(body));
    }

    boolean signedWith(String secret) throws GeneralSecurityException {
      Mac mac = Mac.getInstance("HmacSHA256");
      mac.init(
          new SecretKeySpec(
              Base64.getDecoder().decode(secret.substring("whsec_".length())), "HmacSHA256"));
      String content = id() + "." + headers.getFirst("webhook-timestamp") + "." + body;
      String expected = Base64.getEncoder().encodeToString(mac.doFinal(content.getBytes(UTF_8)));
      return headers.getFirst("webhook-signature").equals("v1," + expected);
    }
  }

  final List<Attempt> attempts = new CopyOnWriteArrayList<>();

  /** Chooses the status for a body. */
  volatile ToIntFunction<String> answer = body -> 204;

  private final HttpServer server;

  Receiver() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/", this::receive);
    server.start();
  }

  String url() {
    return "http://127.0.0.1:" + server.getAddress().getPort() + "/hook";
  }

  List<Attempt> of(String type, String subject) {
    return attempts.stream()
        .filter(one -> one.json().get("type").asText().equals(type))
        .filter(one -> one.json().at("/data/subject").asText().equals(subject))
        .toList();
  }

  Attempt awaitAccepted(String type, String subject) {
    return soon()
        .until(
            () -> of(type, subject).stream().filter(one -> one.status == 204).findFirst(),
            Optional::isPresent)
        .orElseThrow();
  }

  private void receive(HttpExchange call) throws IOException {
    try (call) {
      String body = new String(call.getRequestBody().readAllBytes(), UTF_8);
      int status = answer.applyAsInt(body);
      attempts.add(
          new Attempt(call.getRequestURI().getPath(), call.getRequestHeaders(), body, status));
      call.getResponseHeaders().add("Location", url() + "/elsewhere");
      call.sendResponseHeaders(status, -1);
    }
  }

  @Override
  public void close() {
    server.stop(0);
  }
}
