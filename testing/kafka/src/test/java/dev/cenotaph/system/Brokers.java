package dev.cenotaph.system;

import static dev.cenotaph.system.TestCluster.soon;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.cenotaph.core.Io;
import dev.cenotaph.launcher.ExitGuard;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.DescribeConfigsOptions;
import org.apache.kafka.common.config.ConfigResource;
import org.jspecify.annotations.Nullable;

/** Three real Kafka brokers, each a process and a controller too. */
final class Brokers implements AutoCloseable {
  static final int COUNT = 3;

  private static final String MARK = "max.connections";

  final Admin admin;
  private final Path dir;
  private final int firstPort = PortLane.firstSpare();
  private final Process[] processes = new Process[COUNT];
  private final ExitGuard guard = new ExitGuard(this::killAll);
  private final int firstVoterPort;
  private final @Nullable ControllerLinks links;
  private int marks = 20_000;

  /** They start in the background. If {@code relayed}, they have {@link #links}. */
  Brokers(Path dir, boolean relayed) throws IOException {
    firstVoterPort = firstPort + (relayed ? 2 : 1) * COUNT;
    links = relayed ? new ControllerLinks(firstVoterPort, firstPort + COUNT) : null;
    this.dir = Files.createDirectories(dir);
    List<Process> formats = new ArrayList<>();
    for (int id = 0; id < COUNT; id++) {
      Files.writeString(settings(id), settingsOf(id));
      String cluster = "MkU3OEVBNTcwNTJENDM2Qg";
      formats.add(
          java(
              id,
              List.of(),
              "kafka.tools.StorageTool",
              "format",
              "-t",
              cluster,
              "-c",
              "" + settings(id)));
    }
    formats.forEach(format -> format.onExit().join());
    startAll();
    admin = Admin.create(Map.of("bootstrap.servers", addresses()));
  }

  ControllerLinks links() {
    return requireNonNull(links);
  }

  String address(int id) {
    return "127.0.0.1:" + (firstPort + id);
  }

  String addresses() {
    return IntStream.range(0, COUNT).mapToObj(this::address).collect(joining(","));
  }

  private String settingsOf(int id) {
    String voters =
        IntStream.range(0, COUNT)
            .mapToObj(one -> one + "@127.0.0.1:" + (firstVoterPort + one))
            .collect(joining(","));
    return String.join(
        "\n",
        "process.roles=broker,controller",
        "node.id=" + id,
        "log.dirs=" + data(id),
        "listeners=PLAINTEXT://127.0.0.1:%s,CONTROLLER://127.0.0.1:%s"
            .formatted(firstPort + id, firstPort + COUNT + id),
        "advertised.listeners=PLAINTEXT://%s,CONTROLLER://127.0.0.1:%s"
            .formatted(address(id), firstVoterPort + id),
        "controller.listener.names=CONTROLLER",
        "controller.quorum.voters=" + voters,
        "auto.create.topics.enable=false",
        "auto.leader.rebalance.enable=false",
        "min.insync.replicas=2",
        "offsets.topic.num.partitions=1",
        "transaction.state.log.num.partitions=1",
        "group.initial.rebalance.delay.ms=0",
        "log.cleaner.dedupe.buffer.size=2000000",
        "log.index.size.max.bytes=1000000",
        "log.retention.check.interval.ms=500",
        "log.initial.task.delay.ms=0",
        "log.segment.delete.delay.ms=0");
  }

  /**
   * Waits until every running broker serves, and knows of all that the controller has done so far.
   * Each follows the controller's log at its own pace, and is listed for a while after its death.
   * So this adds a harmless setting to that log, and asks each broker for it.
   */
  void awaitReady() {
    String mark = Integer.toString(++marks);
    var change = new AlterConfigOp(new ConfigEntry(MARK, mark), AlterConfigOp.OpType.SET);
    var everyBroker =
        Map.<ConfigResource, Collection<AlterConfigOp>>of(broker(""), List.of(change));
    soon()
        .ignoreExceptions()
        .until(() -> admin.incrementalAlterConfigs(everyBroker).all().get() == null);
    for (int id = 0; id < COUNT; id++) {
      ConfigResource one = broker(Integer.toString(id));
      if (processes[id].isAlive()) {
        soon().ignoreExceptions().until(() -> markOf(one).equals(mark));
      }
    }
  }

  private String markOf(ConfigResource broker) throws Exception {
    var options = new DescribeConfigsOptions().timeoutMs(5000);
    return admin
        .describeConfigs(List.of(broker), options)
        .all()
        .get()
        .get(broker)
        .get(MARK)
        .value();
  }

  private static ConfigResource broker(String id) {
    return new ConfigResource(ConfigResource.Type.BROKER, id);
  }

  void startAll() throws IOException {
    for (int id = 0; id < COUNT; id++) {
      start(id);
    }
  }

  /** {@code wrapper} is a command that runs the broker, such as one that shifts its clock. */
  void start(int id, String... wrapper) throws IOException {
    processes[id] = java(id, List.of(wrapper), "kafka.Kafka", settings(id).toString());
  }

  /** A clean stop, which hands its partitions over first. */
  void stop(int id) {
    List<ProcessHandle> all = withChildren(id);
    all.get(all.size() - 1).destroy();
    all.forEach(process -> process.onExit().join());
  }

  void kill(int id) {
    List<ProcessHandle> all = withChildren(id);
    all.forEach(ProcessHandle::destroyForcibly);
    all.forEach(process -> process.onExit().join());
  }

  void signal(int id, String name) throws IOException {
    Run.of(dir, List.of("kill", "-" + name, Long.toString(processes[id].pid()))).expect(0);
  }

  void killAll() {
    IntStream.range(0, COUNT).filter(id -> processes[id] != null).forEach(this::kill);
  }

  /** Call it, and {@link #putDisksBack}, while they are stopped. */
  void copyDisks() throws IOException {
    for (int id = 0; id < COUNT; id++) {
      Run.of(dir, List.of("cp", "-a", data(id).toString(), data(id) + ".old")).expect(0);
    }
  }

  void putDisksBack() throws IOException {
    for (int id = 0; id < COUNT; id++) {
      MoreFiles.deleteRecursively(data(id), RecursiveDeleteOption.ALLOW_INSECURE);
      Files.move(Path.of(data(id) + ".old"), data(id));
    }
  }

  private List<ProcessHandle> withChildren(int id) {
    return Stream.concat(Stream.of(processes[id].toHandle()), processes[id].descendants()).toList();
  }

  private Path data(int id) {
    return dir.resolve("data-" + id);
  }

  private Path settings(int id) {
    return dir.resolve(id + ".properties");
  }

  private Process java(int id, List<String> wrapper, String... arguments) {
    List<String> command = new ArrayList<>(wrapper);
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(List.of("-Xmx512m", "-XX:+UseSerialGC"));
    command.add("-XX:TieredStopAtLevel=" + System.getProperty("brokers.tier", "1"));
    command.addAll(List.of("-cp", System.getProperty("java.class.path")));
    command.addAll(List.of(arguments));
    var log = ProcessBuilder.Redirect.appendTo(dir.resolve("broker-" + id + ".log").toFile());
    return Io.call(
        new ProcessBuilder(command).redirectErrorStream(true).redirectOutput(log)::start);
  }

  @Override
  public void close() {
    admin.close(Duration.ZERO);
    guard.close();
    if (links != null) {
      Io.run(links::close);
    }
  }
}
