package dev.cenotaph.authority.api;

import dev.cenotaph.authority.replication.Group;
import dev.cenotaph.http.Bodies;
import dev.cenotaph.http.Routes;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reports this node's status in the fence group. It asks no other node, so it always answers. */
public final class ClusterRoute implements Consumer<Routes> {
  private final String node;
  private final Group fence;

  /** {@code leader} is the node's own name while it leads, and otherwise null. */
  record View(String node, boolean caughtUp, @Nullable String leader) {}

  public ClusterRoute(String node, Group fence) {
    this.node = node;
    this.fence = fence;
  }

  @Override
  public void accept(Routes routes) {
    routes.get(
        "/v1/cluster",
        context ->
            Bodies.write(context, new View(node, fence.caughtUp(), fence.leads() ? node : null)),
        Calls.READERS);
  }
}
