package dev.cenotaph.system;

import static dev.cenotaph.system.TestCluster.soon;

import com.google.common.io.Closer;
import dev.cenotaph.cli.Cenotaph;
import dev.cenotaph.launcher.Topology;
import dev.cenotaph.postgres.Attachment;
import dev.cenotaph.postgres.Bank;
import dev.cenotaph.postgres.PostgresConfig;
import dev.cenotaph.postgres.TestServer;
import dev.cenotaph.protocol.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** A real PostgreSQL server with the bank attached, a cluster, and the agent's process. */
final class PostgresStage implements AutoCloseable {
  static final String NODE = "bank-0";

  final TestServer server;
  final TestCluster cluster;
  private final Closer closer = Closer.create();
  private final Path dir;
  private Process agent;

  PostgresStage(Path dir) throws Exception {
    this.dir = dir;
    server = TestServer.start();
    closer.register(server::close);
    try {
      PostgresConfig config = Bank.create(server);
      Json.MAPPER.writeValue(dir.resolve("bank.json").toFile(), config);
      new Attachment(config).attach();
      Path topology =
          Files.writeString(
              dir.resolve("topology.json"),
              """
              {"stores": [{"name": "bank", "kind": "external"}],
               "leases": {"bank": {"seconds": 2, "use": "always"}}}""");
      cluster = TestCluster.up(dir.resolve("cluster"), Topology.read(topology));
      closer.register(cluster::close);
      agent = launch();
      closer.register(this::killAgent);
      awaitOpen();
    } catch (Exception e) {
      closer.close();
      throw e;
    }
  }

  void startAgent() throws IOException {
    agent = launch();
  }

  void killAgent() {
    agent.destroyForcibly().onExit().join();
  }

  void awaitOpen() {
    soon().ignoreExceptions().until(this::isOpen);
    soon().until(() -> cluster.send(NODE, "", "GET", "/readyz", "").status() == 200);
  }

  boolean isOpen() throws Exception {
    return server.sql("SELECT cenotaph.leased()").equals(List.of("t"));
  }

  private Process launch() throws IOException {
    return new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-XX:TieredStopAtLevel=1",
            "-Xmx256m",
            "-cp",
            System.getProperty("java.class.path"),
            Cenotaph.class.getName(),
            "postgres",
            "agent",
            dir.resolve("bank.json").toString(),
            cluster.layout.folder(NODE).config().toString())
        .redirectErrorStream(true)
        .redirectOutput(ProcessBuilder.Redirect.appendTo(dir.resolve("agent.log").toFile()))
        .start();
  }

  @Override
  public void close() throws IOException {
    closer.register(() -> System.out.println(Files.readString(dir.resolve("agent.log"))));
    closer.close();
  }
}
