package dev.cenotaph.authority.replication;

import java.io.IOException;
import java.time.Duration;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.grpc.GrpcFactory;
import org.apache.ratis.grpc.server.GrpcLogAppender;
import org.apache.ratis.rpc.RpcFactory;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppender;

/**
 * Ratis's gRPC transport, but with a leader that believes a follower which says it has lost
 * entries. The stock leader never sends an acknowledged entry again, so a follower with an old disk
 * stays behind until the next election. Ratis creates this class by its name.
 */
public final class RatisTransport implements RpcType {
  @Override
  public String name() {
    return RatisTransport.class.getName();
  }

  @Override
  public RpcFactory newFactory(Parameters parameters) {
    return new GrpcFactory(parameters) {
      @Override
      public LogAppender newLogAppender(
          RaftServer.Division server, LeaderState leader, FollowerInfo follower) {
        return new RewindingAppender(server, leader, follower);
      }
    };
  }

  private static final class RewindingAppender extends GrpcLogAppender {
    RewindingAppender(RaftServer.Division server, LeaderState leader, FollowerInfo follower) {
      super(server, leader, follower);
    }

    @Override
    public void run() throws IOException {
      try (Redialler ignored =
          new Redialler(
              "redial-" + getFollowerId(),
              Redialler.PATIENCE,
              this::silence,
              () -> getServerRpc().getProxies().resetProxy(getFollowerId()))) {
        super.run();
      }
    }

    private Duration silence() {
      return Duration.ofMillis(getFollower().getLastRpcResponseTime().elapsedTimeMs());
    }

    @Override
    protected long getNextIndexForInconsistency(long requestFirstIndex, long replyNextIndex) {
      return replyNextIndex <= getFollower().getMatchIndex() && replyNextIndex != requestFirstIndex
          ? replyNextIndex
          : super.getNextIndexForInconsistency(requestFirstIndex, replyNextIndex);
    }
  }
}
