package dev.cenotaph.protocol.config;

import java.util.OptionalLong;
import java.util.UUID;

/** The ids of deployed clusters. They are UUIDs of version 7, which begin with their date. */
public final class ClusterIds {
  private static final int VERSION = 7;

  private ClusterIds() {}

  public static String create(long nowMs) {
    UUID random = UUID.randomUUID();
    long high = (nowMs << 16) | (VERSION << 12) | (random.getMostSignificantBits() & 0xfff);
    return new UUID(high, random.getLeastSignificantBits()).toString();
  }

  /** It is empty for any other id, such as one from release 0.4.0. */
  public static OptionalLong createdAtMs(String id) {
    try {
      UUID parsed = UUID.fromString(id);
      return parsed.version() == VERSION
          ? OptionalLong.of(parsed.getMostSignificantBits() >>> 16)
          : OptionalLong.empty();
    } catch (IllegalArgumentException noUuid) {
      return OptionalLong.empty();
    }
  }
}
