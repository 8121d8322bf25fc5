package dev.cenotaph.system;

import static dev.cenotaph.system.TestCluster.soon;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import com.google.common.collect.Lists;
import com.google.common.io.Closer;
import dev.cenotaph.cli.Cenotaph;
import dev.cenotaph.launcher.Topology;
import dev.cenotaph.postgres.Bank;
import dev.cenotaph.postgres.TestServer;
import dev.cenotaph.postgres.attach.Attachment;
import dev.cenotaph.postgres.model.PostgresConfig;
import dev.cenotaph.protocol.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** A cluster whose stores are real PostgreSQL servers, each with the bank attached and an agent. */
final class PostgresStage implements AutoCloseable {
  static final String NODE = "bank-0";
  private static final String BANK = "bank";

  final TestServer server;
  final TestCluster cluster;
  private final Map<String, TestServer> servers = new LinkedHashMap<>();
  private final Map<String, Process> agents = new HashMap<>();
  private final Closer closer = Closer.create();
  private final Path dir;

  /** The methods that name no store are about the first, which is called bank. */
  PostgresStage(Path dir, String... otherStores) throws Exception {
    this(dir, false, otherStores);
  }

  /** For a test that erases while the only agent is down. */
  static PostgresStage withArchive(Path dir) throws Exception {
    return new PostgresStage(dir, true);
  }

  private PostgresStage(Path dir, boolean archived, String... otherStores) throws Exception {
    this.dir = dir;
    try {
      for (String store : Lists.asList(BANK, otherStores)) {
        TestServer started = TestServer.start("wal_retrieve_retry_interval = 100");
        closer.register(started::close);
        servers.put(store, started);
        attach(store, Bank.create(started));
      }
      server = server(BANK);
      Path topology =
          Files.writeString(
              dir.resolve("topology.json"),
              "{\"stores\": [%s], \"leases\": {%s}}"
                  .formatted(
                      forEachStore("{\"name\": \"STORE\", \"kind\": \"external\"}"),
                      forEachStore("\"STORE\": {\"seconds\": 2, \"use\": \"always\"}")));
      Path home = dir.resolve("cluster");
      Topology stores = Topology.read(topology);
      cluster = archived ? TestCluster.upWithArchive(home, stores) : TestCluster.up(home, stores);
      closer.register(cluster::close);
      closer.register(() -> agents.keySet().forEach(this::killAgent));
      for (String store : servers.keySet()) {
        startAgent(store);
        awaitOpen(store);
      }
    } catch (Exception e) {
      closer.close();
      throw e;
    }
  }

  TestServer server(String store) {
    return requireNonNull(servers.get(store));
  }

  /** Attaches again, with a file that vouches for this object. */
  void accept(String object) throws IOException {
    PostgresConfig was = PostgresConfig.read(file(BANK));
    attach(
        BANK, new PostgresConfig(was.url(), was.tables(), was.impersonal(), List.of(object), true));
    awaitOpen();
  }

  /** Attaches again, with one more table, whose rule is given as JSON. */
  void add(String rule) throws IOException {
    add(BANK, rule);
  }

  void add(String store, String rule) throws IOException {
    PostgresConfig was = PostgresConfig.read(file(store));
    List<PostgresConfig.Listed> tables = new ArrayList<>(was.tables());
    tables.add(Json.MAPPER.readValue(rule, PostgresConfig.Listed.class));
    attach(store, new PostgresConfig(was.url(), tables, was.impersonal(), null, true));
    awaitOpen(store);
  }

  void startAgent() throws IOException {
    startAgent(BANK);
  }

  void killAgent() {
    killAgent(BANK);
  }

  void awaitOpen() {
    awaitOpen(BANK);
  }

  boolean isOpen() throws Exception {
    return isOpen(BANK);
  }

  private void attach(String store, PostgresConfig config) throws IOException {
    Json.MAPPER.writeValue(file(store).toFile(), config);
    new Attachment(config).attach();
  }

  private Path file(String store) {
    return dir.resolve(store + ".json");
  }

  private String forEachStore(String json) {
    return servers.keySet().stream()
        .map(store -> json.replace("STORE", store))
        .collect(joining(", "));
  }

  private void killAgent(String store) {
    requireNonNull(agents.get(store)).destroyForcibly().onExit().join();
  }

  private void awaitOpen(String store) {
    soon().ignoreExceptions().until(() -> isOpen(store));
    soon().until(() -> cluster.send(store + "-0", "", "GET", "/readyz", "").status() == 200);
  }

  private boolean isOpen(String store) throws Exception {
    return server(store).sql("SELECT cenotaph.leased()").equals(List.of("t"));
  }

  private void startAgent(String store) throws IOException {
    Process agent =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:TieredStopAtLevel=1",
                "-Xmx256m",
                "-cp",
                System.getProperty("java.class.path"),
                Cenotaph.class.getName(),
                "postgres",
                "agent",
                file(store).toString(),
                cluster.layout.folder(store + "-0").config().toString())
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(dir.resolve("agent.log").toFile()))
            .start();
    agents.put(store, agent);
  }

  @Override
  public void close() throws IOException {
    closer.register(() -> System.out.println(Files.readString(dir.resolve("agent.log"))));
    closer.close();
  }
}
