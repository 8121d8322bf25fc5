package dev.cenotaph.protocol.members;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.cenotaph.protocol.Formats;
import dev.cenotaph.protocol.Json;
import dev.cenotaph.protocol.v1.MemberList;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** {@code removals.json}: a member list that an authority node keeps beside its node.json. */
@SuppressWarnings("ArrayRecordComponent") // Jackson writes it as base64.
public record RemovalFile(int format, String clusterId, byte[] listBase64) {
  public static final String NAME = "removals.json";
  private static final int FORMAT = 1;

  public RemovalFile {
    Formats.check(format, FORMAT);
  }

  public static RemovalFile of(String clusterId, MemberList list) {
    return new RemovalFile(FORMAT, clusterId, list.toByteArray());
  }

  public static Path beside(Path configFile) {
    return configFile.toAbsolutePath().resolveSibling(NAME);
  }

  /** The list is empty if the file is missing, or is another cluster's. */
  public static MemberList read(Path file, String clusterId) {
    RemovalFile saved = Files.exists(file) ? Json.read(file, RemovalFile.class) : null;
    try {
      return saved != null && saved.clusterId.equals(clusterId)
          ? MemberList.parseFrom(saved.listBase64)
          : MemberList.getDefaultInstance();
    } catch (InvalidProtocolBufferException e) {
      throw new UncheckedIOException(file + " is damaged", e);
    }
  }
}
