package dev.cenotaph.system;

import static dev.cenotaph.system.TestCluster.soon;

import dev.cenotaph.launcher.Layout;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * The cluster folders that releases have written, with {@code testing/system-tests/keep-folder}.
 */
final class KeptFolders {
  private static final String WRITTEN_IN = "/tmp/cenotaph-kept";
  private static final List<String> NAMING_THE_PLACE =
      List.of("node.json", "data/archived-in", "data/witnessed-archive", "data/last-archive");

  /** A kept cluster's ports are fixed, so builds on one machine take turns by holding this one. */
  static final int TURN_PORT = 29_400;

  private KeptFolders() {}

  static List<Path> archives() throws IOException {
    try (Stream<Path> files = Files.list(Path.of("src/test/kept"))) {
      return files.sorted().toList();
    }
  }

  /** Changes only the folder's place, in the configuration and in the records of the archive's. */
  static Layout unpack(Path archive, Path dir) throws IOException {
    Run.of(dir, List.of("tar", "-xzf", archive.toAbsolutePath().toString())).expect(0);
    List<Path> configs = new ArrayList<>(List.of(Layout.clusterFile(dir)));
    try (Stream<Path> nodes = Files.list(dir.resolve("nodes"))) {
      nodes
          .flatMap(node -> NAMING_THE_PLACE.stream().map(node::resolve))
          .filter(Files::exists)
          .forEach(configs::add);
    }
    for (Path config : configs) {
      Files.writeString(
          config, Files.readString(config).replace(WRITTEN_IN, dir.toRealPath().toString()));
    }
    return Layout.open(dir);
  }

  static ServerSocket awaitTurn() {
    return soon()
        .atMost(Duration.ofMinutes(10))
        .ignoreExceptions()
        .until(
            () -> new ServerSocket(TURN_PORT, 1, InetAddress.getLoopbackAddress()),
            Objects::nonNull);
  }
}
