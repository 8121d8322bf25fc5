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

  /** Whoever starts the node locks this first. */
  Path startLock() {
    return path.resolve("start.lock");
  }

  /** The newest file of the node's log, which is JSON Lines. */
  public Path messages() {
    return path.resolve("node.log");
  }

  /** What the node's processes have printed: why one could not start, or had to stop. */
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
