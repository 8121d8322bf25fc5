package dev.cenotaph.authority.replication;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.grpc.server.GrpcLogAppender;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.raftlog.RaftLogIOException;
import org.apache.ratis.util.AwaitForSignal;
import org.jspecify.annotations.Nullable;

/**
 * Sends a leader's log to one follower. It differs from Ratis's own in two ways.
 *
 * <p>It believes a follower which says that it has lost entries. Ratis never sends an acknowledged
 * entry again, so a follower with an old disk would stay behind until the next election.
 *
 * <p>It tells an idle follower of a commit at once, by a heartbeat. Ratis waits for the next one
 * that is due, or appends a metadata entry, which costs every member a second sync.
 */
final class Appender extends GrpcLogAppender {
  private final AwaitForSignal signal = new KeptSignal();
  private volatile long toldCommitIndex = RaftLog.INVALID_LOG_INDEX;

  /** Ratis's loses a signal that comes just before the wait, which then lasts a heartbeat. */
  private static final class KeptSignal extends AwaitForSignal {
    private final Semaphore signals = new Semaphore(0);

    KeptSignal() {
      super("appender");
    }

    @Override
    public boolean await(long time, TimeUnit unit) throws InterruptedException {
      boolean signalled = signals.tryAcquire(time, unit);
      signals.drainPermits();
      return signalled;
    }

    @Override
    public void signal() {
      if (signals.availablePermits() == 0) {
        signals.release();
      }
    }
  }

  Appender(RaftServer.Division server, LeaderState leader, FollowerInfo follower) {
    super(server, leader, follower);
  }

  @Override
  public void run() throws IOException {
    Runnable stopWatching =
        ((RatisMachine) getServer().getStateMachine()).watchCommits(this::notifyLogAppender);
    try (Redialler ignored =
        new Redialler(
            "redial-" + getFollowerId(),
            Redialler.PATIENCE,
            this::silence,
            () -> getServerRpc().getProxies().resetProxy(getFollowerId()))) {
      super.run();
    } finally {
      stopWatching.run();
    }
  }

  @Override
  public AwaitForSignal getEventAwaitForSignal() {
    return signal;
  }

  @Override
  public long getHeartbeatWaitTimeMs() {
    boolean untold =
        getRaftLog().getLastCommittedIndex() > toldCommitIndex
            && !hasPendingDataRequests()
            && !hasAppendEntries();
    return untold ? 0 : super.getHeartbeatWaitTimeMs();
  }

  /** A heartbeat that is sent while entries are in flight names no entry, and commits nothing. */
  @Override
  public @Nullable AppendEntriesRequestProto newAppendEntriesRequest(long callId, boolean heartbeat)
      throws RaftLogIOException {
    boolean idle = !hasPendingDataRequests();
    long commitIndex = getRaftLog().getLastCommittedIndex();
    AppendEntriesRequestProto request = super.newAppendEntriesRequest(callId, heartbeat);
    if (request != null && (idle || request.hasPreviousLog())) {
      toldCommitIndex = commitIndex;
    }
    return request;
  }

  @Override
  protected long getNextIndexForInconsistency(long requestFirstIndex, long replyNextIndex) {
    return replyNextIndex <= getFollower().getMatchIndex() && replyNextIndex != requestFirstIndex
        ? replyNextIndex
        : super.getNextIndexForInconsistency(requestFirstIndex, replyNextIndex);
  }

  private Duration silence() {
    return Duration.ofMillis(getFollower().getLastRpcResponseTime().elapsedTimeMs());
  }
}
