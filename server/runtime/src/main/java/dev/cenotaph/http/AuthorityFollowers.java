package dev.cenotaph.http;

import com.google.common.collect.Maps;
import dev.cenotaph.core.ThreadLoop;
import dev.cenotaph.protocol.config.NodeConfig;
import dev.cenotaph.protocol.config.NodeSpec;
import dev.cenotaph.protocol.rpc.Channels;
import io.grpc.ManagedChannel;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** The thread and the connections on which every process follows the tokens and the level. */
final class AuthorityFollowers implements AutoCloseable {
  private final ThreadLoop loop = new ThreadLoop("tokens");
  private final Map<String, ManagedChannel> members;

  /** {@code refused} is told why, if the node's release cannot run in the cluster. */
  AuthorityFollowers(Node node, Consumer<String> refused) {
    NodeConfig config = node.config();
    members =
        Maps.toMap(
            config.cluster().authority().stream().map(NodeSpec::name).toList(),
            name -> Channels.peer(config, config.cluster().node(name).rpc()));
    new TokenFollower(config, node.grants(), loop, List.copyOf(members.values())).start();
    LevelFollower.start(node, loop, members, refused);
  }

  @Override
  public void close() {
    loop.close();
    members.values().forEach(ManagedChannel::shutdownNow);
  }
}
