package dev.cenotaph.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.ImmutableList;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.cenotaph.client.CenotaphClient;
import dev.cenotaph.core.Io;
import dev.cenotaph.launcher.ArchiveFile;
import dev.cenotaph.launcher.ExitGuard;
import dev.cenotaph.launcher.Layout;
import dev.cenotaph.launcher.LocalCluster;
import dev.cenotaph.launcher.LocalNode;
import dev.cenotaph.launcher.Plan;
import dev.cenotaph.launcher.Topology;
import dev.cenotaph.protocol.Json;
import dev.cenotaph.protocol.config.ArchiveSettings;
import dev.cenotaph.protocol.config.ClusterFile;
import dev.cenotaph.protocol.config.StoreKind;
import dev.cenotaph.protocol.config.StoreSpec;
import java.io.IOException;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.awaitility.core.ConditionFactory;

/** A cluster of real processes, driven through the public HTTP interface. */
final class TestCluster implements AutoCloseable {
  /** Far above what any step needs, so that a slow machine does not fail a test. */
  private static final Duration PATIENCE = Duration.ofMinutes(2);

  static {
    ArchivedClasses.leadClassPath();
  }

  record Answer(int status, String body, String contentType) {
    JsonNode json() {
      return Io.call(() -> Json.MAPPER.readTree(body));
    }

    String text(String field) {
      return json().path(field).asText();
    }

    Answer expect(int expected) {
      assertThat(status).as(body).isEqualTo(expected);
      return this;
    }

    List<JsonNode> items() {
      return ImmutableList.copyOf(expect(200).json().get("items"));
    }
  }

  final Layout layout;
  final LocalCluster processes;
  final ClusterFile.Tokens tokens;
  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final ExitGuard guard;

  /** Lays the cluster out, and starts nothing. */
  TestCluster(Path dir, Topology topology) throws IOException {
    this(Layout.create(dir, new Plan(topology, PortLane.findFree(topology))));
  }

  TestCluster(Layout layout) {
    this.layout = layout;
    processes = LocalCluster.of(layout);
    tokens = layout.cluster().tokens();
    guard = new ExitGuard(processes::killAll);
    DeadNodes.WATCHED.add(processes);
  }

  static TestCluster up(Path dir, Topology topology) throws IOException {
    TestCluster cluster = new TestCluster(dir, topology);
    cluster.processes.up();
    return cluster;
  }

  /** For a cluster with one store, whose erasures need another witness while that is down. */
  static TestCluster upWithArchive(Path dir, Topology topology) throws IOException {
    TestCluster cluster = new TestCluster(dir, topology);
    Path archive = Files.createDirectory(dir.resolve("off-site"));
    ArchiveFile.write(dir, new ArchiveSettings(archive.toString(), 86_400));
    cluster.processes.up();
    return cluster;
  }

  /** Three authority nodes, {@code ledger}, and its replica {@code copy}. */
  static Topology ledgerAndCopy() {
    return new Topology(
        3,
        List.of(
            new StoreSpec("ledger", StoreKind.KEY_VALUE, 1, null),
            new StoreSpec("copy", StoreKind.KEY_VALUE, 1, "ledger")));
  }

  static ConditionFactory soon() {
    return await().atMost(PATIENCE).pollDelay(Duration.ZERO).pollInterval(Duration.ofMillis(50));
  }

  static String path(String subject) {
    return "/v1/subjects/" + encode(subject);
  }

  static String encode(String id) {
    return URLEncoder.encode(id, StandardCharsets.US_ASCII).replace(".", "%2E");
  }

  /**
   * For a test that stops one of these nodes at once, and then needs a change confirmed. The first
   * node to start is the only witness until it has handed over, which may be after all serve.
   */
  void awaitWitnesses(String... nodes) {
    soon()
        .until(
            () ->
                layout.cluster().map().authority().stream()
                    .map(member -> layout.folder(member.name()).messages())
                    .flatMap(log -> Io.call(() -> Files.readString(log)).lines())
                    .filter(line -> line.contains("The witnesses are"))
                    .anyMatch(line -> Stream.of(nodes).allMatch(line::contains)));
  }

  LocalNode node(String name) {
    return processes.node(name);
  }

  CenotaphClient client(String token) {
    return new CenotaphClient(layout.cluster(), token);
  }

  Answer send(String node, String token, String method, String path, String body, String... more) {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(URI.create(layout.spec(node).http() + path))
            .timeout(PATIENCE)
            .method(method, HttpRequest.BodyPublishers.ofString(body));
    if (!token.isEmpty()) {
      request.header("Authorization", "Bearer " + token);
    }
    if (more.length > 0) {
      request.headers(more);
    }
    try {
      HttpResponse<String> response =
          http.send(request.build(), HttpResponse.BodyHandlers.ofString());
      return new Answer(
          response.statusCode(),
          response.body(),
          response.headers().firstValue("Content-Type").orElse(""));
    } catch (IOException | InterruptedException e) {
      return new Answer(0, e.toString(), "");
    }
  }

  /** An operator's call, repeated while its outcome is unknown, as the interface allows. */
  Answer operate(String method, String path, Map<String, ?> body) {
    String json = body.isEmpty() ? "" : Json.MAPPER.valueToTree(body).toString();
    return soon()
        .until(
            () -> send(layout.nodes().get(0), tokens.operator(), method, path, json),
            answer -> answer.status != 503 && answer.status != 0);
  }

  Answer look(String path) {
    return operate("GET", path, Map.of());
  }

  /** Returns the erasure's id once it is acknowledged. */
  String erase(String subject) {
    return operate("POST", "/v1/erasures", Map.of("subject", subject)).expect(202).text("id");
  }

  JsonNode erasure(String id) {
    return look("/v1/erasures/" + id).expect(200).json();
  }

  JsonNode awaitComplete(String id) {
    return soon().until(() -> erasure(id), now -> now.get("state").asText().equals("complete"));
  }

  List<JsonNode> audit(String subject, String type) {
    return look("/v1/audit?subject=" + encode(subject)).items().stream()
        .filter(event -> event.get("type").asText().equals(type))
        .toList();
  }

  Answer put(String node, String subject, long generation, String key) {
    String path = path(subject) + "/rows/" + encode(key);
    String value = "value of " + key;
    return send(node, tokens.writer(), "PUT", path, value, "Cenotaph-Generation", "" + generation);
  }

  /**
   * Gives the answer of whichever of a shard's nodes leads. On a busy machine a primary can be
   * replaced at any time, since 750 ms of silence is enough.
   */
  Answer putOnPrimary(List<String> nodes, String subject, long generation, String key) {
    return soon()
        .until(
            () ->
                nodes.stream()
                    .map(node -> put(node, subject, generation, key))
                    .filter(answer -> answer.status != 421)
                    .findFirst(),
            Optional::isPresent)
        .orElseThrow();
  }

  /**
   * Gives what was seen in a stretch in which a shard kept its epoch, and so its primary. The
   * caller judges it afterwards, so a wrong answer is never asked for again.
   */
  <T> T inOneEpoch(String store, int shard, Function<String, T> seenUnderPrimary) {
    Supplier<JsonNode> state = () -> look("/v1/shards?store=" + store).items().get(shard);
    return soon()
        .until(
            () -> {
              JsonNode before = state.get();
              return Optional.ofNullable(before.path("primary").textValue())
                  .map(seenUnderPrimary)
                  .filter(seen -> state.get().get("epoch").equals(before.get("epoch")));
            },
            Optional::isPresent)
        .orElseThrow();
  }

  Answer rows(String node, String subject) {
    return send(node, tokens.writer(), "GET", path(subject) + "/rows", "");
  }

  /** The raw count, or -1 if the node gives none. */
  long count(String node, String subject) {
    Answer answer = send(node, tokens.auditor(), "GET", path(subject) + "/count", "");
    return answer.status == 200 ? answer.json().get("rows").asLong() : -1;
  }

  /** The first count that a starting node gives. */
  long firstCount(String node, String subject) {
    return soon().until(() -> count(node, subject), rows -> rows >= 0);
  }

  void awaitCount(String node, String subject, long rows) {
    soon().until(() -> count(node, subject), now -> now == rows);
  }

  /** Copies a node's data folder while it is stopped, and returns the copy. */
  Path copyDisk(String node) throws IOException {
    processes.stop(node);
    Path copy = copyStoppedDisk(node);
    restart(node);
    return copy;
  }

  Path copyStoppedDisk(String node) throws IOException {
    Path copy = Files.createTempDirectory(layout.dir(), node).resolve("data");
    Path data = node(node).folder().data();
    try (Stream<Path> files = Files.walk(data)) {
      files.forEach(file -> Io.run(() -> Files.copy(file, copy.resolve(data.relativize(file)))));
    }
    return copy;
  }

  /** Kills a node and deletes its data folder. */
  void wipe(String node) throws IOException {
    node(node).kill();
    MoreFiles.deleteRecursively(node(node).folder().data(), RecursiveDeleteOption.ALLOW_INSECURE);
  }

  /** Kills a node and puts an old data folder back, without telling it. */
  void swapDisk(String node, Path copy) throws IOException {
    wipe(node);
    Files.move(copy, node(node).folder().data());
  }

  void restart(String node) throws IOException {
    node(node).start();
    processes.awaitReady(node);
  }

  @Override
  public void close() {
    DeadNodes.WATCHED.remove(processes);
    guard.close();
  }
}
