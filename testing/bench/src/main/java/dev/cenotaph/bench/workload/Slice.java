package dev.cenotaph.bench.workload;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.math.IntMath;
import dev.cenotaph.protocol.ShardMap;

/**
 * One load machine's subjects: those that shard {@code index} of a store with {@code count} shards
 * would own. So machines share no subject, and each can check its own history.
 */
public record Slice(int index, int count) {
  public static final Slice WHOLE = new Slice(0, 1);

  private static final int MOST = 256;

  public Slice {
    checkArgument(
        index >= 0 && index < count && count <= MOST,
        "A slice is K/N, where K counts from 0 and N is at most %s",
        MOST);
  }

  /** Reads {@code K/N}. */
  public static Slice parse(String text) {
    checkArgument(text.matches("\\d{1,4}/\\d{1,4}"), "A slice is K/N, such as 0/4, not %s", text);
    int slash = text.indexOf('/');
    return new Slice(
        Integer.parseInt(text.substring(0, slash)), Integer.parseInt(text.substring(slash + 1)));
  }

  boolean holds(String subject) {
    return new ShardMap(count).shardOf(subject) == index;
  }

  /** Whether one of a store's shards can own any of the slice's subjects. */
  public boolean reaches(int shard, int shards) {
    return (shard - index) % IntMath.gcd(count, shards) == 0;
  }

  /** This slice's part of a total, so that all the parts add up to it. */
  long share(long total) {
    return (total + count - 1 - index) / count;
  }
}
