package dev.cenotaph.http;

import dev.cenotaph.core.Fatal;
import dev.cenotaph.core.ThreadLoop;
import dev.cenotaph.protocol.config.ClusterMap;
import dev.cenotaph.protocol.config.NodeConfig;
import dev.cenotaph.protocol.config.NodeSpec;
import dev.cenotaph.protocol.members.MemberConnections;
import dev.cenotaph.protocol.members.Membership;
import dev.cenotaph.protocol.rpc.Channels;
import dev.cenotaph.protocol.v1.MemberList;
import io.grpc.ManagedChannel;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * The thread and the connections on which every process follows the tokens, the level and the
 * members.
 */
final class AuthorityFollowers implements AutoCloseable {
  private static final Duration BETWEEN_READINGS = Duration.ofSeconds(2);

  /** The exit status of a removed member, which its supervisor should not start again. */
  private static final int REMOVED = 78;

  private final ThreadLoop loop = new ThreadLoop("tokens");
  private final NodeConfig config;
  private final Path configFile;
  private final RemovalNote removals;
  private final MemberConnections<ManagedChannel> members;
  private final TokenFollower tokens;
  private final LevelFollower levels;
  private final Set<String> followed = new HashSet<>();
  private volatile MemberList newest = MemberList.getDefaultInstance();
  private final InsistentSave saving = new InsistentSave(loop, "the member list", this::save);

  /** {@code refused} is told why, if the node's release cannot run in the cluster. */
  AuthorityFollowers(Node node, Path configFile, Consumer<String> refused) {
    config = node.config();
    this.configFile = configFile;
    removals = new RemovalNote(config, configFile);
    node.grants().authority().learn(removals.load());
    members = MemberConnections.from(config);
    tokens = new TokenFollower(config, node.grants(), loop);
    levels = new LevelFollower(node, loop, refused);
    node.grants().authority().listen(this::take);
    loop.execute(this::followNewcomers);
    if (config.self().store() == null) {
      loop.schedule(BETWEEN_READINGS, this::meetNewlyConfigured);
    }
  }

  private void take(MemberList list) {
    newest = list;
    if (config.self().store() == null) {
      // Other members' start-up gates rely on what this one says that it knows.
      try {
        removals.keep(list);
        save();
      } catch (IOException e) {
        Fatal.halt("Cannot save the member list", e);
      }
      if (new Membership(list).removed(config.name())) {
        System.err.println(
            config.name()
                + " has been removed from the authority, and runs no more. If the cluster's files still list it, run \"cenotaph authority remove\" again");
        Fatal.halt(REMOVED);
      }
    } else {
      loop.execute(saving);
    }
    loop.execute(
        () -> {
          members.follow(list);
          followNewcomers();
        });
  }

  private void save() throws IOException {
    MemberList list = newest;
    if (SavedMembers.load(config).getVersion() < list.getVersion()) {
      SavedMembers.save(config, list);
    }
  }

  /**
   * A member that missed a change may know no living peer, and a restart would leave it waiting at
   * its start-up gate. So it asks any member that only its new node.json names.
   */
  private void meetNewlyConfigured() {
    loop.schedule(BETWEEN_READINGS, this::meetNewlyConfigured);
    for (NodeSpec node : configuredMembers()) {
      if (!followed.contains(node.name()) && !new Membership(newest).removed(node.name())) {
        ManagedChannel channel = Channels.peer(config, node.rpc());
        levels.meet(node.name(), channel);
        channel.shutdown();
      }
    }
  }

  private List<NodeSpec> configuredMembers() {
    try {
      ClusterMap now = NodeConfig.read(configFile).cluster();
      return now.id().equals(config.cluster().id()) ? now.authority() : List.of();
    } catch (RuntimeException halfCopied) {
      return List.of();
    }
  }

  private void followNewcomers() {
    members
        .all()
        .forEach(
            (name, channel) -> {
              if (followed.add(name)) {
                tokens.follow(name, channel);
                levels.meet(name, channel);
              }
            });
  }

  @Override
  public void close() {
    loop.close();
    members.close();
  }
}
