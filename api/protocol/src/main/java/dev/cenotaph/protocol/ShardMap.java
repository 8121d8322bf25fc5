package dev.cenotaph.protocol;

import static com.google.common.base.Preconditions.checkArgument;

import java.nio.charset.StandardCharsets;
import java.util.zip.CRC32;

/**
 * Says which of a store's shards owns a subject. Clients, nodes and the authority all ask a map,
 * and none works the answer out for itself. Two maps that are equal give the same answers.
 */
public record ShardMap(int shards) {
  public ShardMap {
    checkArgument(shards >= 1, "a store needs at least one shard");
  }

  /** The CRC-32 of the subject's id, modulo the number of shards. */
  public int shardOf(String subject) {
    if (shards == 1) {
      return 0;
    }
    CRC32 crc = new CRC32();
    crc.update(subject.getBytes(StandardCharsets.ISO_8859_1));
    return (int) (crc.getValue() % shards);
  }
}
