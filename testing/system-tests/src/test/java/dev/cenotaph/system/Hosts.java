package dev.cenotaph.system;

import dev.cenotaph.core.Io;
import dev.cenotaph.launcher.ExitGuard;
import dev.cenotaph.launcher.Layout;
import dev.cenotaph.launcher.LocalCluster;
import dev.cenotaph.launcher.Topology;
import dev.cenotaph.protocol.Json;
import dev.cenotaph.protocol.config.ClusterFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Three machines, played by loopback addresses and folders, set up with the operator's commands.
 */
final class Hosts implements AutoCloseable {
  static final List<String> ADDRESSES = List.of("localhost", "127.0.0.2", "127.0.0.3");

  /** Whether each host is a zone. */
  boolean zoned;

  private final Path root;
  private final int basePort = PortLane.findFree(Topology.standard());
  private final ExitGuard guard = new ExitGuard(this::killAll);

  private final Set<Integer> installed = new HashSet<>();

  Hosts(Path root) throws IOException {
    this.root = root;
  }

  /** The folder that init writes. */
  Path office() {
    return root.resolve("office");
  }

  Path home(int host) {
    return root.resolve("host-" + host);
  }

  ClusterFile cluster() {
    return Layout.readClusterFile(office());
  }

  Layout layout(int host) throws IOException {
    return Layout.open(home(host));
  }

  /** Runs init for key-value stores, the first on host 0, the second on host 1, and so on. */
  void init(List<String> stores, String... options) throws IOException {
    List<Map<String, Object>> hosts = described();
    for (int i = 0; i < hosts.size(); i++) {
      hosts
          .get(i)
          .put(
              "nodes",
              Stream.concat(Stream.of("authority-" + i), stores.stream().skip(i).limit(1))
                  .toList());
    }
    init(Map.of("stores", keyValue(stores), "copies", 1, "hosts", hosts), options);
  }

  /** Runs init for key-value stores with these fields, and leaves the placing of nodes to it. */
  String initUnplaced(List<String> stores, Map<String, ?> fields) throws IOException {
    Map<String, Object> file = new HashMap<>(fields);
    file.put("stores", keyValue(stores));
    file.put("hosts", described());
    return init(file);
  }

  private List<Map<String, Object>> described() {
    List<Map<String, Object>> hosts = new ArrayList<>();
    for (int i = 0; i < ADDRESSES.size(); i++) {
      hosts.add(
          new HashMap<>(
              Map.of(
                  "address",
                  ADDRESSES.get(i),
                  "bind",
                  "127.0.0." + (i + 1),
                  "base_port",
                  basePort,
                  "dir",
                  home(i).toString())));

      hosts.get(i).put("zone", zoned ? "zone-" + i : null);
    }
    return hosts;
  }

  private static List<?> keyValue(List<String> stores) {
    return stores.stream().map(name -> Map.of("name", name, "kind", "key-value")).toList();
  }

  private String init(Map<String, ?> file, String... options) throws IOException {
    Path topology = root.resolve("topology.json");
    Json.MAPPER.writeValue(topology.toFile(), file);
    return run(
        0,
        office(),
        Stream.concat(Stream.of("init", "--topology", topology.toString()), Stream.of(options))
            .toArray(String[]::new));
  }

  /**
   * Copies a host's bundle into place, and starts its nodes. The last host to be installed founds
   * the cluster.
   */
  void install(int host) throws IOException {
    copyBundle(host);
    run(0, home(host), "up");
    if (installed.add(host) && installed.size() == ADDRESSES.size()) {
      found();
    }
  }

  /** Says that the cluster is new, which it cannot tell by itself. */
  void found() throws IOException {
    TestCluster.soon().untilAsserted(() -> run(0, office(), "hold", "confirm", "--yes"));
  }

  /** Runs init on the last topology. */
  String initAgain(int exitCode, String... options) throws IOException {
    Stream<String> init = Stream.of("init", "--topology", root.resolve("topology.json").toString());
    return run(exitCode, office(), Stream.concat(init, Stream.of(options)).toArray(String[]::new));
  }

  void copyBundle(int host) throws IOException {
    Path bundle = office().resolve("hosts").resolve(ADDRESSES.get(host));
    try (Stream<Path> files = Files.walk(bundle)) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        Path copy = home(host).resolve(bundle.relativize(file));
        Files.createDirectories(copy.getParent());
        Files.copy(file, copy, StandardCopyOption.REPLACE_EXISTING);
      }
    }
  }

  /** Runs the command as a process, and returns all that it printed. */
  String run(int exitCode, Path dir, String... arguments) throws IOException {
    return command(Map.of(), exitCode, dir, arguments);
  }

  /** Like {@link #run}, for any cluster, and with more in the environment. */
  static String command(
      Map<String, String> environment, int exitCode, Path dir, String... arguments)
      throws IOException {
    ProcessBuilder builder =
        new ProcessBuilder(Run.cenotaphCommand(List.of(arguments), "--dir", dir.toString()));
    builder.environment().putAll(environment);
    return Run.of(builder).expect(exitCode);
  }

  private void killAll() {
    IntStream.range(0, ADDRESSES.size())
        .filter(host -> Layout.isBundle(home(host)))
        .forEach(host -> Io.run(() -> LocalCluster.of(layout(host)).killAll()));
  }

  @Override
  public void close() {
    guard.close();
  }
}
