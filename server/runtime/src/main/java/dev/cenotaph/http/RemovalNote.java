package dev.cenotaph.http;

import dev.cenotaph.core.DurableFiles;
import dev.cenotaph.core.Io;
import dev.cenotaph.protocol.Formats;
import dev.cenotaph.protocol.Json;
import dev.cenotaph.protocol.config.NodeConfig;
import dev.cenotaph.protocol.members.Membership;
import dev.cenotaph.protocol.v1.MemberList;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * A member list that shows an authority node's node.json to name removed members. It lies beside
 * that file, so that it outlasts the data folder. Removed members with empty folders would
 * otherwise take each other for a new cluster, and found a second authority.
 */
public final class RemovalNote {
  public static final String FILE = "removals.json";
  private static final int FORMAT = 1;

  @SuppressWarnings("ArrayRecordComponent") // Jackson writes it as base64.
  private record Contents(int format, String clusterId, byte[] listBase64) {
    Contents {
      Formats.check(format, FORMAT);
    }
  }

  private final NodeConfig config;
  private final Path file;

  RemovalNote(NodeConfig config, Path configFile) {
    this.config = config;
    file = configFile.toAbsolutePath().resolveSibling(FILE);
  }

  /** The list is empty unless it outdates the node's configuration. */
  MemberList load() {
    if (Files.exists(file)) {
      Contents saved = Json.read(file, Contents.class);
      MemberList list = Io.call(() -> MemberList.parseFrom(saved.listBase64));
      if (saved.clusterId.equals(config.cluster().id()) && outdatesConfig(list)) {
        return list;
      }
    }
    return MemberList.getDefaultInstance();
  }

  /** Saves the list if it outdates the node's configuration. */
  void keep(MemberList list) throws IOException {
    if (outdatesConfig(list) && load().getVersion() < list.getVersion()) {
      Contents contents = new Contents(FORMAT, config.cluster().id(), list.toByteArray());
      DurableFiles.replace(file, Json.MAPPER.writeValueAsBytes(contents));
    }
  }

  private boolean outdatesConfig(MemberList list) {
    return Membership.configured(config.cluster()).names().stream()
        .anyMatch(new Membership(list)::removed);
  }
}
