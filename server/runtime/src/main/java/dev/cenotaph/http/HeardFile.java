package dev.cenotaph.http;

import dev.cenotaph.protocol.config.NodeConfig;
import java.nio.file.Path;
import java.util.Locale;
import java.util.stream.Stream;

/** The files in which a node keeps what it has heard. They belong to none of its copies. */
public enum HeardFile {
  TOKENS,
  MEMBERS,
  LEVEL;

  /** Whether a file is one of these, or the draft of one. */
  public static boolean isOne(String name) {
    return Stream.of(values()).anyMatch(file -> name.startsWith(file.fileName()));
  }

  Path of(NodeConfig config) {
    return folder(config).resolve(fileName());
  }

  /** A store keeps them beside its log, which a restore leaves alone. */
  static Path folder(NodeConfig config) {
    NodeConfig.Folders folders = config.folders();
    return Path.of(folders == null ? config.self().dataDir() : folders.log());
  }

  private String fileName() {
    return name().toLowerCase(Locale.ROOT) + ".json";
  }
}
