package dev.cenotaph.http;

import dev.cenotaph.core.Fatal;
import dev.cenotaph.core.ThreadLoop;
import dev.cenotaph.protocol.config.NodeConfig;
import dev.cenotaph.protocol.members.MemberConnections;
import dev.cenotaph.protocol.members.Membership;
import dev.cenotaph.protocol.v1.MemberList;
import io.grpc.ManagedChannel;
import java.io.IOException;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The thread and the connections on which every process follows the tokens, the level and the
 * members.
 */
final class AuthorityFollowers implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(AuthorityFollowers.class);

  /** The exit status of a removed member, which its supervisor should not start again. */
  private static final int REMOVED = 78;

  private final ThreadLoop loop = new ThreadLoop("tokens");
  private final NodeConfig config;
  private final MemberConnections<ManagedChannel> members;
  private final TokenFollower tokens;
  private final LevelFollower levels;
  private final Set<String> followed = new HashSet<>();

  /** {@code refused} is told why, if the node's release cannot run in the cluster. */
  AuthorityFollowers(Node node, Consumer<String> refused) {
    config = node.config();
    members = MemberConnections.from(config);
    tokens = new TokenFollower(config, node.grants(), loop);
    levels = new LevelFollower(node, loop, refused);
    node.grants().authority().listen(this::take);
    loop.execute(this::followNewcomers);
  }

  private void take(MemberList list) {
    if (config.self().store() == null) {
      // Other members' start-up gates rely on what this one says that it knows.
      save(list, failure -> Fatal.halt("Cannot save the member list", failure));
      if (new Membership(list).removed(config.name())) {
        System.err.println(
            config.name()
                + " has been removed from the authority, and runs no more. If the cluster's files still list it, run \"cenotaph authority remove\" again");
        Fatal.halt(REMOVED);
      }
    } else {
      loop.execute(() -> save(list, failure -> LOG.error("Cannot save the member list", failure)));
    }
    loop.execute(
        () -> {
          members.follow(list);
          followNewcomers();
        });
  }

  private void save(MemberList list, Consumer<IOException> failed) {
    try {
      if (SavedMembers.load(config).getVersion() < list.getVersion()) {
        SavedMembers.save(config, list);
      }
    } catch (IOException e) {
      failed.accept(e);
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
