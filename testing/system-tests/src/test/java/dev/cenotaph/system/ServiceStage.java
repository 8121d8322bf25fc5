package dev.cenotaph.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Splitter;
import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.cenotaph.hub.service.ServiceAddress;
import dev.cenotaph.launcher.HubFiles;
import dev.cenotaph.launcher.Topology;
import dev.cenotaph.protocol.Json;
import dev.cenotaph.protocol.config.NodeSpec;
import dev.cenotaph.protocol.config.StoreKind;
import dev.cenotaph.protocol.config.StoreSpec;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** A cluster with hubs, and one HTTP server that has any number of services under their names. */
final class ServiceStage implements AutoCloseable {
  private static final String TOKEN = "the-services-token";

  static {
    // The JDK's server sends headers and body apart, and keeps few connections.
    System.setProperty("sun.net.httpserver.nodelay", "true");
    System.setProperty("sun.net.httpserver.maxIdleConnections", "10000");
  }

  final TestCluster cluster;
  final List<String> hubs;
  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final HttpServer server;
  private final Map<String, MemoryService> services = new ConcurrentHashMap<>();

  ServiceStage(Path dir, int hubCount) throws IOException {
    this(TestCluster.up(dir, topology(hubCount)));
  }

  ServiceStage(TestCluster cluster) throws IOException {
    this.cluster = cluster;
    hubs = cluster.layout.cluster().map().hubs().stream().map(NodeSpec::name).toList();
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 4096);
    server.setExecutor(threads);
    server.createContext("/", this::serve);
    server.start();
  }

  static Topology topology(int hubs) {
    return new Topology(3, List.of(new StoreSpec("ledger", StoreKind.KEY_VALUE, 1, null)))
        .withHubs(hubs);
  }

  /** A service that runs, and has not joined. */
  MemoryService service(String name) {
    return services.computeIfAbsent(name, first -> new MemoryService());
  }

  String url(String name) {
    return "http://127.0.0.1:" + server.getAddress().getPort() + "/" + name;
  }

  MemoryService join(String name) throws IOException {
    MemoryService service = service(name);
    HubFiles.write(cluster.layout, name, new ServiceAddress(url(name), TOKEN));
    cluster
        .operate(
            "POST", "/v1/stores/" + name + "/host", Map.of("kind", "service", "level", "fenced"))
        .expect(201);
    return service;
  }

  /** Runs {@code store add}. */
  String add(int exitCode, String name, String url, String... more) throws IOException {
    Path token = Files.writeString(cluster.layout.dir().resolve("service.token"), TOKEN + "\n");
    List<String> arguments =
        Lists.newArrayList(
            "store",
            "add",
            name,
            "--kind",
            "service",
            "--level",
            "fenced",
            "--url",
            url,
            "--token-file",
            token.toString());
    arguments.addAll(List.of(more));
    return command(exitCode, arguments.toArray(String[]::new));
  }

  String command(int exitCode, String... arguments) throws IOException {
    return Hosts.command(Map.of(), exitCode, cluster.layout.dir(), arguments);
  }

  TestCluster.Answer gate(String hub, String store, Object request) {
    return cluster.send(
        hub,
        cluster.tokens.writer(),
        "POST",
        "/v1/stores/" + store + "/gate",
        Json.MAPPER.valueToTree(request).toString());
  }

  static Object write(String subject, long generation) {
    return Map.of("writes", List.of(Map.of("subject", subject, "generation", generation)));
  }

  /** The reason for which a hub refuses a write, or "accepted". */
  String verdict(String hub, String store, String subject, long generation) {
    JsonNode verdict =
        gate(hub, store, write(subject, generation)).expect(200).json().at("/writes/0");
    return verdict.get("accepted").asBoolean() ? "accepted" : verdict.get("reason").asText();
  }

  /** The running hubs that say that they sweep the store. */
  List<String> sweepersOf(String store) {
    return hubs.stream().filter(hub -> sweeps(hub, store)).toList();
  }

  private boolean sweeps(String hub, String store) {
    TestCluster.Answer status =
        cluster.send(hub, cluster.tokens.auditor(), "GET", "/v1/status", "");
    return status.status() == 200
        && Streams.stream(status.json().get("stores"))
            .anyMatch(
                one -> one.get("name").asText().equals(store) && one.get("sweeping").asBoolean());
  }

  /** Waits until the erasure waits for this store alone, with such an error. */
  void awaitError(String erasure, String store, String error) {
    TestCluster.soon()
        .untilAsserted(
            () -> {
              JsonNode now = cluster.erasure(erasure);
              assertThat(now.at("/stores/" + store + "/last_error").asText()).contains(error);
              assertThat(now.get("pending_stores")).map(JsonNode::asText).contains(store);
            });
  }

  void reopen(String subject) {
    cluster.operate("POST", TestCluster.path(subject) + "/reopen", Map.of()).expect(200);
  }

  private void serve(HttpExchange exchange) throws IOException {
    try (exchange) {
      List<String> path =
          Splitter.on("/cenotaph/v1").splitToList(exchange.getRequestURI().getPath());
      MemoryService service = services.get(path.get(0).substring(1));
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
    cluster.close();
    server.stop(0);
    threads.shutdownNow();
  }
}
