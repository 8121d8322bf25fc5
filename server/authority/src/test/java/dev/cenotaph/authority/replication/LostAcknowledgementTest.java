package dev.cenotaph.authority.replication;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.util.CodeInjectionForTesting;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Followers take an entry, and their streams break before they acknowledge it. */
class LostAcknowledgementTest {
  private static final String RECEIVED = "RaftServerImpl.appendEntries";
  private static final String APPENDED = RECEIVED + ".logComplete";
  private static final Duration BEYOND_REQUEST_TIMEOUT = Duration.ofSeconds(4);

  /** Two terms of both groups. A busy machine may hold more elections. */
  private static final int MOST_BREAKS = 8;

  private final Set<List<Object>> termsBegun = ConcurrentHashMap.newKeySet();
  private final Set<Thread> toBreak = ConcurrentHashMap.newKeySet();

  /** A leader takes no command before its first entry is committed, so no later entry can help. */
  @Test
  void aLeaderCommitsItsFirstEntryAllTheSame(@TempDir Path root) throws Exception {
    CodeInjectionForTesting.put(
        RECEIVED,
        (follower, leader, arguments) ->
            beginsTerm(follower, (AppendEntriesRequestProto) arguments[1])
                && toBreak.add(Thread.currentThread()));
    CodeInjectionForTesting.put(
        APPENDED,
        (follower, leader, arguments) -> {
          if (toBreak.remove(Thread.currentThread())) {
            // Ratis repeats a failed request that the leader still waits for.
            Uninterruptibles.sleepUninterruptibly(BEYOND_REQUEST_TIMEOUT);
            throw new IllegalStateException("The test breaks this stream");
          }
          return true;
        });
    try (Cluster cluster = new Cluster(root, 3)) {
      cluster.startAll();

      cluster.commit(0, "first");

      assertThat(cluster.read(1)).containsExactly("first");
      assertThat(termsBegun).isNotEmpty();
    } finally {
      CodeInjectionForTesting.remove(RECEIVED);
      CodeInjectionForTesting.remove(APPENDED);
    }
  }

  private boolean beginsTerm(Object follower, AppendEntriesRequestProto append) {
    return append.getEntriesCount() > 0
        && termsBegun.size() < MOST_BREAKS
        && termsBegun.add(
            List.of(follower, append.getServerRequest().getRaftGroupId(), append.getLeaderTerm()));
  }
}
