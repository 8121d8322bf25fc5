package dev.cenotaph.protocol;

import static com.google.common.base.Preconditions.checkArgument;

import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.zip.CRC32;

/**
 * Says which of a store's shards owns a subject. Clients, nodes and the authority all ask a map,
 * and none works the answer out for itself. Two maps that are equal give the same answers.
 *
 * <p>A shard owns the subjects whose CRC-32, divided by the shard's modulus, leaves its number. As
 * a rule every modulus is the number of shards. The table also allows for a store that is part-way
 * from n shards to 2n: a shard r that has yet to split keeps the modulus n, and shard r + n, which
 * owns nothing until then, has the modulus 0.
 *
 * @param unsplit the numbers of the shards that have yet to split
 */
public record ShardMap(int shards, Set<Integer> unsplit) {
  public ShardMap {
    checkArgument(shards >= 1, "a store needs at least one shard");
    unsplit = Set.copyOf(unsplit);
    for (int shard : unsplit) {
      checkArgument(
          shards % 2 == 0 && shard >= 0 && shard < shards / 2,
          "shard %s of %s cannot be splitting",
          shard,
          shards);
    }
  }

  public ShardMap(int shards) {
    this(shards, Set.of());
  }

  /** Throws {@link IllegalArgumentException} unless these give every subject exactly one owner. */
  public static ShardMap ofModuli(List<Integer> moduli) {
    int shards = moduli.size();
    ShardMap map =
        new ShardMap(
            shards,
            IntStream.range(0, shards / 2)
                .filter(shard -> moduli.get(shard) != shards)
                .boxed()
                .collect(Collectors.toSet()));
    checkArgument(map.moduli().equals(moduli), "%s are not the moduli of a store's shards", moduli);
    return map;
  }

  /** In shard order. */
  public List<Integer> moduli() {
    return IntStream.range(0, shards).mapToObj(this::modulus).toList();
  }

  /** The modulus of the subjects that a shard serves, or 0 if it serves none yet. */
  public int modulus(int shard) {
    int half = shards / 2;
    return unsplit.contains(shard) ? half : unsplit.contains(shard - half) ? 0 : shards;
  }

  public int shardOf(String subject) {
    byte[] id = subject.getBytes(StandardCharsets.ISO_8859_1);
    return shardOf(id, 0, id.length);
  }

  /** The same, for an id that lies among other bytes. */
  public int shardOf(byte[] bytes, int from, int length) {
    if (shards == 1) {
      return 0;
    }
    CRC32 crc = new CRC32();
    crc.update(bytes, from, length);
    return ownerOf(crc.getValue());
  }

  /**
   * The shard that owns a CRC-32. Given a shard of a later table, this is the one that it came
   * from.
   */
  public int ownerOf(long crc) {
    int shard = (int) (crc % shards);
    int parent = shard - shards / 2;
    return !unsplit.isEmpty() && unsplit.contains(parent) ? parent : shard;
  }
}
