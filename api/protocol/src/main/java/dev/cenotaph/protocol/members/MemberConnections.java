package dev.cenotaph.protocol.members;

import com.google.common.collect.ImmutableMap;
import dev.cenotaph.protocol.config.NodeConfig;
import dev.cenotaph.protocol.config.NodeSpec;
import dev.cenotaph.protocol.rpc.Channels;
import dev.cenotaph.protocol.v1.AuthorityMember;
import dev.cenotaph.protocol.v1.MemberList;
import io.grpc.ManagedChannel;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * A connection to each authority node that a caller was given or has heard of, until that node is
 * removed. Thread-safe.
 */
public final class MemberConnections<T> implements AutoCloseable {
  private final Function<NodeSpec, T> dial;
  private final Consumer<T> hangUp;
  private volatile ImmutableMap<String, T> open;
  private long version;

  /** A seed whose name is not known is named by its gRPC address. Neither function may block. */
  public MemberConnections(List<NodeSpec> seeds, Function<NodeSpec, T> dial, Consumer<T> hangUp) {
    this.dial = dial;
    this.hangUp = hangUp;
    Map<String, T> first = new LinkedHashMap<>();
    seeds.forEach(seed -> first.computeIfAbsent(seed.name(), name -> dial.apply(seed)));
    open = ImmutableMap.copyOf(first);
  }

  /** gRPC channels from a node. None connects before it is used. */
  public static MemberConnections<ManagedChannel> from(NodeConfig node) {
    return new MemberConnections<>(
        node.cluster().authority(),
        to -> Channels.peer(node, to.rpc()),
        ManagedChannel::shutdownNow);
  }

  /** By name, oldest first. */
  public ImmutableMap<String, T> all() {
    return open;
  }

  /** Takes in a list of any age, and gives the connections that are then open. */
  public List<T> follow(MemberList list) {
    // Hanging up can run the callbacks of open calls, so it stays outside the lock.
    replace(list).forEach(hangUp);
    return open.values().asList();
  }

  @Override
  public void close() {
    synchronized (this) {
      version = Long.MAX_VALUE;
    }
    open.values().forEach(hangUp);
  }

  private synchronized List<T> replace(MemberList list) {
    if (list.getVersion() <= version) {
      return List.of();
    }
    version = list.getVersion();
    List<AuthorityMember> everyone = new Membership(list).everyone();
    Map<String, T> next = new LinkedHashMap<>(open);
    Set<String> gone = new HashSet<>();
    list.getRemovedList().forEach(node -> gone.addAll(List.of(node.getName(), node.getRpc())));
    for (AuthorityMember node : everyone) {
      // It may have the address of one that has left.
      gone.remove(node.getRpc());
      if (!next.containsKey(node.getRpc())) {
        next.computeIfAbsent(node.getName(), name -> dial.apply(Membership.specOf(node)));
      }
    }
    List<T> ended = gone.stream().filter(next::containsKey).map(next::remove).toList();
    open = ImmutableMap.copyOf(next);
    return ended;
  }
}
