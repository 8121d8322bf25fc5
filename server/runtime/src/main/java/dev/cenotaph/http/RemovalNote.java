package dev.cenotaph.http;

import dev.cenotaph.core.DurableFiles;
import dev.cenotaph.protocol.Json;
import dev.cenotaph.protocol.config.NodeConfig;
import dev.cenotaph.protocol.members.Membership;
import dev.cenotaph.protocol.members.RemovalFile;
import dev.cenotaph.protocol.v1.MemberList;
import java.io.IOException;
import java.nio.file.Path;

/**
 * A member list that shows an authority node's node.json to name removed members. It lies beside
 * that file, so that it outlasts the data folder. Removed members with empty folders would
 * otherwise take each other for a new cluster, and found a second authority.
 */
public final class RemovalNote {
  public static final String FILE = RemovalFile.NAME;

  private final NodeConfig config;
  private final Path file;

  RemovalNote(NodeConfig config, Path configFile) {
    this.config = config;
    file = RemovalFile.beside(configFile);
  }

  /** The list is empty unless it outdates the node's configuration. */
  MemberList load() {
    MemberList list = RemovalFile.read(file, config.cluster().id());
    return outdatesConfig(list) ? list : MemberList.getDefaultInstance();
  }

  /** Saves the list if it outdates the node's configuration. */
  void keep(MemberList list) throws IOException {
    if (outdatesConfig(list) && load().getVersion() < list.getVersion()) {
      RemovalFile contents = RemovalFile.of(config.cluster().id(), list);
      DurableFiles.replace(file, Json.MAPPER.writeValueAsBytes(contents));
    }
  }

  private boolean outdatesConfig(MemberList list) {
    return Membership.configured(config.cluster()).names().stream()
        .anyMatch(new Membership(list)::removed);
  }
}
