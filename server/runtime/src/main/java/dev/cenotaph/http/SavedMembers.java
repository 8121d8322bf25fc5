package dev.cenotaph.http;

import dev.cenotaph.core.DurableFiles;
import dev.cenotaph.core.Io;
import dev.cenotaph.protocol.Formats;
import dev.cenotaph.protocol.Json;
import dev.cenotaph.protocol.config.NodeConfig;
import dev.cenotaph.protocol.v1.MemberList;
import java.io.IOException;
import java.nio.file.Files;
import java.util.Base64;

/** A node's own copy of the member list, so that it finds the authority after a restart. */
public final class SavedMembers {
  private static final int FORMAT = 1;

  private record Contents(int format, String listBase64) {
    Contents {
      Formats.check(format, FORMAT);
    }
  }

  private SavedMembers() {}

  /** The list is empty if the node has saved none. */
  public static MemberList load(NodeConfig config) {
    if (!Files.exists(HeardFile.MEMBERS.of(config))) {
      return MemberList.getDefaultInstance();
    }
    byte[] list =
        Base64.getDecoder()
            .decode(Json.read(HeardFile.MEMBERS.of(config), Contents.class).listBase64);
    return Io.call(() -> MemberList.parseFrom(list));
  }

  public static void save(NodeConfig config, MemberList list) throws IOException {
    Contents contents =
        new Contents(FORMAT, Base64.getEncoder().encodeToString(list.toByteArray()));
    DurableFiles.createFolder(HeardFile.folder(config));
    DurableFiles.replace(HeardFile.MEMBERS.of(config), Json.MAPPER.writeValueAsBytes(contents));
  }
}
