package dev.cenotaph.system;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Splitter;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.cenotaph.protocol.Json;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** One HTTP server that has any number of services under their names. */
final class ServiceServer implements AutoCloseable {
  static final String TOKEN = "the-services-token";

  static {
    // The JDK's server sends headers and body apart, and keeps few connections.
    System.setProperty("sun.net.httpserver.nodelay", "true");
    System.setProperty("sun.net.httpserver.maxIdleConnections", "10000");
  }

  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final HttpServer server;
  private final Map<String, MemoryService> services = new ConcurrentHashMap<>();

  private final Map<String, Routes> offered = new ConcurrentHashMap<>();

  interface Routes {
    MemoryService.Reply answer(String path, JsonNode body);
  }

  ServiceServer() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 4096);
    server.setExecutor(threads);
    server.createContext("/", this::serve);
    server.start();
  }

  MemoryService service(String name) {
    MemoryService service = services.computeIfAbsent(name, first -> new MemoryService());
    offered.putIfAbsent(name, service::answer);
    return service;
  }

  void offer(String name, Routes routes) {
    offered.put(name, routes);
  }

  String url(String name) {
    return "http://127.0.0.1:" + server.getAddress().getPort() + "/" + name;
  }

  private void serve(HttpExchange exchange) throws IOException {
    try (exchange) {
      List<String> path =
          Splitter.on("/cenotaph/v1").splitToList(exchange.getRequestURI().getPath());
      Routes service = offered.get(path.get(0).substring(1));
      JsonNode body = Json.MAPPER.readTree(exchange.getRequestBody().readAllBytes());
      boolean allowed =
          ("Bearer " + TOKEN).equals(exchange.getRequestHeaders().getFirst("Authorization"));
      MemoryService.Reply reply =
          service == null || !allowed
              ? new MemoryService.Reply(401, "")
              : service.answer(path.get(1), body);
      if (reply.status() / 100 == 3) {
        exchange.getResponseHeaders().add("Location", reply.body());
      }
      byte[] bytes = reply.body().getBytes(UTF_8);
      exchange.sendResponseHeaders(reply.status(), bytes.length == 0 ? -1 : bytes.length);
      exchange.getResponseBody().write(bytes);
    }
  }

  @Override
  public void close() {
    server.stop(0);
    threads.shutdownNow();
  }
}
