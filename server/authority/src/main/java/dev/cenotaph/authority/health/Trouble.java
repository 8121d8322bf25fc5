package dev.cenotaph.authority.health;

import static java.util.stream.Collectors.joining;

import com.google.common.base.Joiner;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Something that is wrong now.
 *
 * @param outage whether it stops reads, writes or erasures
 * @param since when a node that is down was last heard from
 * @param text whole sentences, for an operator
 */
record Trouble(
    String type,
    boolean outage,
    @Nullable String store,
    @Nullable Integer shard,
    @Nullable String node,
    @Nullable String since,
    String text) {

  static Trouble ofCluster(String type, String text) {
    return new Trouble(type, true, null, null, null, null, sentence(text));
  }

  static Trouble of(ShardHealth shard) {
    boolean out = shard.state() == ShardHealth.State.OUT;
    String text =
        "Shard "
            + shard.shard()
            + " of "
            + shard.store()
            + (out ? " is out. " : " is short of a copy. ")
            + shard.why();
    return new Trouble(
        out ? "shard_out" : "shard_short",
        out,
        shard.store(),
        shard.shard(),
        null,
        null,
        sentence(text));
  }

  static Trouble of(NodeHealth node) {
    boolean down = node.state().equals(NodeStates.DOWN);
    String why =
        node.copies().stream()
            .flatMap(copy -> Stream.ofNullable(copy.why()))
            .limit(1)
            .map(own -> ". " + own)
            .collect(joining());
    String text =
        node.name()
            + (why.isEmpty() ? " is " + node.state().replace('_', ' ') : " does not serve" + why);
    return new Trouble(
        down ? "node_down" : "node_not_serving",
        false,
        node.store(),
        null,
        node.name(),
        down ? node.lastHeardAt() : null,
        sentence(text));
  }

  /** The same for as long as the trouble lasts. */
  String key() {
    return Joiner.on('/').skipNulls().join(type, store, shard, node);
  }

  private static String sentence(String text) {
    return text.endsWith(".") ? text : text + ".";
  }
}
