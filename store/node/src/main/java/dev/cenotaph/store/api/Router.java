package dev.cenotaph.store.api;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Strings;
import dev.cenotaph.protocol.Ids;
import dev.cenotaph.protocol.ShardMap;
import dev.cenotaph.protocol.config.NodeSpec;
import dev.cenotaph.protocol.shards.Cuts;
import dev.cenotaph.protocol.v1.NodeAddress;
import dev.cenotaph.protocol.v1.TurnedAway;
import dev.cenotaph.store.MisdirectedException;
import dev.cenotaph.store.NodeCopies;
import dev.cenotaph.store.ShardWriter;
import dev.cenotaph.store.Store;
import dev.cenotaph.store.data.Answers;
import dev.cenotaph.store.data.Peers;
import dev.cenotaph.store.split.Portion;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds the copy that a call is for. If the node has none, it throws {@link MisdirectedException}.
 */
record Router(NodeCopies node) {
  ShardMap shardMap() {
    return node.shardMap();
  }

  int shardOf(String subject) {
    return shardMap().shardOf(subject);
  }

  Store bySubject(String subject) {
    int shard = shardOf(Ids.subject(subject));
    return require(shard, "This subject");
  }

  /** A call may leave the shard out only where a node stands for one shard. */
  Store byShard(@Nullable Long shard) {
    int shards = shardMap().shards();
    if (shard == null) {
      checkArgument(
          !needsShard(),
          "The shards of %s move between its nodes, so the call must name its shard, from 0 to %s",
          node.spec().name(),
          shards - 1);
      return require(onlyShard(), "The shard");
    }
    checkArgument(mayHave(shard), "The shard must be from 0 to %s", shards - 1);
    return require(shard.intValue(), "Shard " + shard);
  }

  boolean mayHave(long shard) {
    return shard >= 0
        && (shard < shardMap().shards() || (shard < Cuts.MAX_SHARDS && node.mayLackShards()));
  }

  /**
   * For a query that has run. A split may have taken the subject, and its rows were then hidden.
   */
  void requireOwner(Store copy, String subject) {
    Portion portion = copy.portion();
    if (portion.hasSplit() && !portion.owns(subject)) {
      throw misdirected(portion.map().shardOf(subject), "This subject");
    }
  }

  /** Only for a node that does not {@link #needsShard need} one to be named. */
  int onlyShard() {
    return node.spec().shards() == 1 ? 0 : Peers.numberOf(node.name());
  }

  boolean needsShard() {
    return node.replicated() && shardMap().shards() > 1;
  }

  /** Why a large value for this subject is not worth receiving, if that is so. */
  @Nullable TurnedAway againstUpload(String subject) {
    int shard = shardOf(subject);
    Store copy = node.copy(shard);
    return node.replicated() && (copy == null || !copy.leads()) ? misdirection(shard) : null;
  }

  /** The node of a store with one copy takes an upload for any subject, to turn it away. */
  Store holding(String subject) {
    return node.replicated() ? bySubject(subject) : byShard(null);
  }

  List<Store> led() {
    return node.copies().stream().filter(Store::leads).toList();
  }

  ShardWriter writer(int shard) {
    Store copy = node.copy(shard);
    return copy != null
        ? copy.writer()
        : (writes, outcomes) -> {
          TurnedAway why = misdirection(shard);
          new Answers(outcomes).turnAway(writes, why.getCause(), why.getDetail());
        };
  }

  private TurnedAway misdirection(int shard) {
    MisdirectedException why = misdirected(shard, "This subject");
    return Messages.turnedAway(
        why.forGood() ? TurnedAway.Cause.WRONG_SHARD : TurnedAway.Cause.NOT_PRIMARY,
        String.valueOf(why.getMessage()));
  }

  /**
   * Puts a rejection as a gRPC caller needs it. It is told to try again later where a shard has one
   * copy, and so no other node to go to.
   */
  TurnedAway explain(TurnedAway why, String subject) {
    if (why.getCause() != TurnedAway.Cause.NOT_PRIMARY) {
      return why;
    }
    int shard = shardOf(subject);
    if (!node.replicated() && node.copy(shard) != null) {
      return why.toBuilder().setCause(TurnedAway.Cause.OVERLOADED).setNoPrimary(true).build();
    }
    return towardPrimary(why, shard);
  }

  private TurnedAway towardPrimary(TurnedAway why, int shard) {
    NodeSpec primary = node.primaryOf(shard);
    if (primary == null) {
      return why;
    }
    return why.toBuilder()
        .setDetail(MisdirectedException.describe(shard, primary))
        .setPrimary(
            NodeAddress.newBuilder()
                .setName(primary.name())
                .setHttp(primary.http())
                .setRpc(primary.rpc())
                .setFrames(Strings.nullToEmpty(primary.frames())))
        .build();
  }

  private Store require(int shard, String what) {
    Store copy = node.copy(shard);
    if (copy == null) {
      throw misdirected(shard, what);
    }
    return copy;
  }

  /** A node on a new disk may be given copies of which its configuration knows nothing. */
  private MisdirectedException misdirected(int shard, String what) {
    NodeSpec primary = node.primaryOf(shard);
    return node.replicated() || node.mayLackShards()
        ? MisdirectedException.notPrimary(shard, primary)
        : MisdirectedException.wrongShard(
            what + " belongs to " + node.spec().firstNodeOf(shard), primary);
  }
}
