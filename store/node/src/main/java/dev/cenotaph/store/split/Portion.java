package dev.cenotaph.store.split;

import dev.cenotaph.participant.ReadFilter;
import dev.cenotaph.participant.Tombstones;
import dev.cenotaph.protocol.ShardMap;
import dev.cenotaph.protocol.v1.Cut;
import dev.cenotaph.protocol.v1.SplitPhase;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The subjects that a copy serves, as it last heard: those whose CRC-32, divided by the modulus,
 * leaves its shard's number.
 *
 * @param laidOut the store's number of shards before any split
 * @param cut of the latest split, or null if the shard has not been cut in that one
 */
public record Portion(int shard, int laidOut, int modulus, SplitPhase split, @Nullable Cut cut) {
  /** What a shard served when it was laid out, or when a split made it. */
  public static Portion first(int shard, int laidOut) {
    int modulus = laidOut;
    while (modulus <= shard) {
      modulus *= 2;
    }
    return new Portion(shard, laidOut, modulus, SplitPhase.NOT_SPLITTING, null);
  }

  public boolean hasSplit() {
    return modulus > laidOut;
  }

  /** Whether the latest split made this shard. */
  public boolean isChild() {
    return hasSplit() && shard >= modulus / 2;
  }

  /** The shard that the latest split parted it from. */
  public int otherHalf() {
    return (shard + modulus / 2) % modulus;
  }

  /** It is right about which subjects are this shard's. */
  public ShardMap map() {
    return new ShardMap(modulus);
  }

  public boolean owns(String subject) {
    return map().shardOf(subject) == shard;
  }

  /** Whether the other half may have the record at this offset too. */
  public boolean inherited(long offset) {
    return hasSplit() && (cut == null || offset <= cut.getOffset());
  }

  /** The same filter, which also hides what is left of the other half's rows. */
  public ReadFilter narrow(ReadFilter filter) {
    if (!hasSplit()) {
      return filter;
    }
    ShardMap map = map();
    return subject -> map.shardOf(subject) == shard ? filter.deadThrough(subject) : Long.MAX_VALUE;
  }

  /** Covers every other shard's subjects, and no others, so that a purge removes their bytes. */
  public Tombstones others() {
    ReadFilter own = narrow(subject -> 0);
    return new Tombstones() {
      @Override
      public long latest(String subject) {
        return own.deadThrough(subject);
      }

      @Override
      public long position() {
        return 0;
      }

      /** Hashes of their idempotency keys stay until they expire, or their subject is purged. */
      @Override
      public void forEach(ObjLongConsumer<String> tombstone) {}
    };
  }
}
