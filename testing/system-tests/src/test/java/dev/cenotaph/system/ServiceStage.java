package dev.cenotaph.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import dev.cenotaph.hub.service.ServiceAddress;
import dev.cenotaph.launcher.HubFiles;
import dev.cenotaph.launcher.Topology;
import dev.cenotaph.protocol.Json;
import dev.cenotaph.protocol.config.NodeSpec;
import dev.cenotaph.protocol.config.StoreKind;
import dev.cenotaph.protocol.config.StoreSpec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/** A cluster with hubs, and any number of services. */
final class ServiceStage implements AutoCloseable {

  final TestCluster cluster;
  final List<String> hubs;
  private final ServiceServer server = new ServiceServer();

  /** It runs {@code firstCommand}, if there is one, before the cluster starts. */
  ServiceStage(Path dir, int hubCount, String... firstCommand) throws IOException {
    cluster = new TestCluster(dir, topology(hubCount));
    if (firstCommand.length > 0) {
      command(0, firstCommand);
    }
    cluster.processes.up();
    hubs = cluster.layout.cluster().map().hubs().stream().map(NodeSpec::name).toList();
  }

  static Topology topology(int hubs) {
    return new Topology(3, List.of(new StoreSpec("ledger", StoreKind.KEY_VALUE, 1, null)))
        .withHubs(hubs);
  }

  /** A service that runs, and has not joined. */
  MemoryService service(String name) {
    return server.service(name);
  }

  /** Runs a service that is not fenced, or that adds calls of its own, and adds it as a store. */
  void offer(String name, ServiceServer.Routes routes, String... options) throws IOException {
    server.offer(name, routes);
    add(0, name, url(name), options);
  }

  String url(String name) {
    return server.url(name);
  }

  MemoryService join(String name) throws IOException {
    MemoryService service = service(name);
    HubFiles.write(cluster.layout, name, new ServiceAddress(url(name), ServiceServer.TOKEN));
    cluster
        .operate(
            "POST", "/v1/stores/" + name + "/host", Map.of("kind", "service", "level", "fenced"))
        .expect(201);
    return service;
  }

  /** Runs {@code store add}. */
  String add(int exitCode, String name, String url, String... more) throws IOException {
    Path token =
        Files.writeString(
            cluster.layout.dir().resolve("service.token"), ServiceServer.TOKEN + "\n");
    List<String> arguments =
        Lists.newArrayList(
            "store",
            "add",
            name,
            "--kind",
            "service",
            "--url",
            url,
            "--token-file",
            token.toString());
    arguments.addAll(List.of(more));
    if (!arguments.contains("--level")) {
      arguments.addAll(List.of("--level", "fenced"));
    }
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

  /** The same for a writer that deletes no undated rows. It may also be "undated". */
  String sparingVerdict(String hub, String store, String subject, long generation) {
    String body = Json.MAPPER.valueToTree(write(subject, generation)).toString();
    JsonNode verdict =
        cluster
            .send(
                hub,
                cluster.tokens.writer(),
                "POST",
                "/v1/stores/" + store + "/gate?undated=spared",
                body)
            .expect(200)
            .json()
            .at("/writes/0");
    return verdict.get("undated").asBoolean()
        ? "undated"
        : verdict.get("reason").asText("accepted");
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

  @Override
  public void close() {
    cluster.close();
    server.close();
  }
}
