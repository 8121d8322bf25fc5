package dev.cenotaph.launcher;

import java.nio.file.Path;

/** Where one node's files are: {@code DIR/nodes/NAME}. */
public record NodeFolder(Path path) {
  static NodeFolder of(Path clusterDir, String node) {
    return new NodeFolder(parent(clusterDir).resolve(node));
  }

  static Path parent(Path clusterDir) {
    return clusterDir.resolve("nodes");
  }

  public Path config() {
    return path.resolve("node.json");
  }

  public Path pidFile() {
    return path.resolve("node.pid");
  }

  /** What the node's processes have printed, over all their starts. */
  public Path output() {
    return path.resolve("output.log");
  }

  public Path data() {
    return path.resolve("data");
  }

  /** A store's write log. */
  public Path log() {
    return path.resolve("log");
  }

  public Path backups() {
    return path.resolve("backups");
  }

  public Path auditSpool() {
    return path.resolve("spool");
  }

  /** The JVM's temporary folder, so that what a killed process unpacked there can be cleared. */
  Path temporary() {
    return path.resolve("tmp");
  }
}
