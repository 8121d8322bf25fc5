package dev.cenotaph.launcher;

import dev.cenotaph.protocol.config.NodeConfig;
import dev.cenotaph.protocol.config.NodeSpec;
import dev.cenotaph.protocol.rpc.Channels;
import dev.cenotaph.protocol.v1.ShardsGrpc;
import dev.cenotaph.protocol.v1.WatchRequest;
import io.grpc.ManagedChannel;
import io.grpc.StatusRuntimeException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Finds the stores that are still in a folder's files after they were retired. It asks with a
 * node's credentials, because a host's bundle has no other.
 */
final class RetiredStores implements Supplier<Set<String>> {
  private static final int DEADLINE_S = 3;

  private final Layout layout;
  private final Set<String> known = new HashSet<>();
  private int member;

  RetiredStores(Layout layout) {
    this.layout = layout;
  }

  /** Those known so far, after asking one more authority node, which may be down or behind. */
  @Override
  public Set<String> get() {
    NodeConfig caller = layout.config(layout.nodes().get(0));
    List<NodeSpec> authority = caller.cluster().authority();
    ManagedChannel channel =
        Channels.peer(caller, authority.get(member++ % authority.size()).rpc());
    try {
      known.addAll(
          ShardsGrpc.newBlockingStub(channel)
              .withDeadlineAfter(DEADLINE_S, TimeUnit.SECONDS)
              .watch(WatchRequest.getDefaultInstance())
              .next()
              .getRetiredList());
    } catch (StatusRuntimeException e) {
      // The caller asks again for as long as a node does not serve.
    } finally {
      channel.shutdownNow();
    }
    return Set.copyOf(known);
  }
}
