package dev.cenotaph.system;

import static dev.cenotaph.system.TestCluster.soon;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** The process of an external store's node, which the cluster does not start itself. */
final class AgentProcess implements AutoCloseable {
  private final TestCluster cluster;
  private final String node;
  private final List<String> command = new ArrayList<>();
  private final Path log;
  private Process process;

  /** Starts {@code main}, with the node's node.json after the arguments. */
  AgentProcess(TestCluster cluster, String node, Class<?> main, String... args) throws IOException {
    this(cluster, node, System.getProperty("java.class.path"), main, args);
  }

  /** The same, from another build. */
  AgentProcess(TestCluster cluster, String node, String classPath, Class<?> main, String... args)
      throws IOException {
    this.cluster = cluster;
    this.node = node;
    log = cluster.layout.folder(node).output();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(List.of("-XX:TieredStopAtLevel=1", "-Xmx256m"));
    command.addAll(List.of("-cp", classPath, main.getName()));
    command.addAll(List.of(args));
    command.add(cluster.layout.folder(node).config().toString());
    process = launch();
  }

  void start() throws IOException {
    process = launch();
  }

  void kill() {
    process.destroyForcibly().onExit().join();
  }

  /** STOP or CONT. */
  void signal(String name) throws IOException {
    new ProcessBuilder("sh", "-c", "kill -" + name + " " + process.pid()).start().onExit().join();
  }

  void awaitReady() {
    soon().until(() -> cluster.send(node, "", "GET", "/readyz", "").status() == 200);
  }

  void awaitOutput(String text) {
    soon().until(() -> Files.readString(log).contains(text));
  }

  private Process launch() throws IOException {
    return new ProcessBuilder(command)
        .redirectErrorStream(true)
        .redirectOutput(ProcessBuilder.Redirect.appendTo(log.toFile()))
        .start();
  }

  @Override
  public void close() throws IOException {
    kill();
    System.out.println(Files.readString(log));
  }
}
