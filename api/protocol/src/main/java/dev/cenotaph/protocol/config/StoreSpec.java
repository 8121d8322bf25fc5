package dev.cenotaph.protocol.config;

import static com.google.common.base.Preconditions.checkArgument;

import dev.cenotaph.protocol.ShardMap;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One store. Its nodes are named {@code NAME-0}, {@code NAME-1} and so on, one for each shard.
 *
 * @param primary the store that this one replicates, if it is a replica
 * @param lease null for the default, in which every request waits for a barrier
 */
public record StoreSpec(
    String name,
    StoreKind kind,
    int shards,
    @Nullable String primary,
    @Nullable Lease lease,
    Schedule schedule) {
  public StoreSpec(String name, StoreKind kind, int shards, @Nullable String primary) {
    this(name, kind, shards, primary, null);
  }

  public StoreSpec(
      String name, StoreKind kind, int shards, @Nullable String primary, @Nullable Lease lease) {
    this(name, kind, shards, primary, lease, Schedule.DEFAULT);
  }

  public StoreSpec {
    checkArgument(
        name != null && isName(name),
        "a store's name is up to 48 lower-case letters, digits and hyphens, and not"
            + " \"authority\": %s",
        name);
    checkArgument(kind != null, "store %s needs a kind", name);
    checkArgument(shards >= 1, "store %s needs at least one shard", name);
    schedule = Objects.requireNonNullElse(schedule, Schedule.DEFAULT);
  }

  public static boolean isName(String text) {
    return text.matches("[a-z][a-z0-9-]{0,47}") && !text.equals("authority");
  }

  public StoreSpec with(@Nullable Lease chosen) {
    return new StoreSpec(name, kind, shards, primary, chosen, schedule);
  }

  public StoreSpec on(Schedule chosen) {
    return new StoreSpec(name, kind, shards, primary, lease, chosen);
  }

  /**
   * Who owns each subject, as configured. The authority refuses a node whose map is not its own.
   */
  public ShardMap shardMap() {
    return new ShardMap(shards);
  }

  public String nodeName(int shard) {
    return name + "-" + shard;
  }
}
