package dev.cenotaph.store;

import dev.cenotaph.protocol.config.NodeSpec;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** A call that only another node can answer. An answer from this one might be a wrong one. */
public final class MisdirectedException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final boolean forGood;
  private final transient @Nullable NodeSpec primary;

  private MisdirectedException(String why, boolean forGood, @Nullable NodeSpec primary) {
    super(why, null, false, false);
    this.forGood = forGood;
    this.primary = primary;
  }

  /** In a store whose shards have one copy each, and so never move. */
  public static MisdirectedException wrongShard(String why, @Nullable NodeSpec owner) {
    return new MisdirectedException(why, true, owner);
  }

  public static MisdirectedException notPrimary(int shard, @Nullable NodeSpec primary) {
    return notPrimary(describe(shard, primary), primary);
  }

  public static MisdirectedException notPrimary(String why, @Nullable NodeSpec primary) {
    return new MisdirectedException(why, false, primary);
  }

  public static String describe(int shard, @Nullable NodeSpec primary) {
    return String.format(
        Locale.ROOT,
        "This node is not the primary of shard %d. %s",
        shard,
        primary == null
            ? "It knows of none just now"
            : "That is %s, with gRPC at %s".formatted(primary.name(), primary.rpc()));
  }

  /** Whether this node can never come to lead the shard. */
  public boolean forGood() {
    return forGood;
  }

  public @Nullable NodeSpec primary() {
    return primary;
  }
}
