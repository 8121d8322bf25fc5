package dev.cenotaph.authority.replication;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import dev.cenotaph.authority.replication.wire.Standing;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.ratis.util.CodeInjectionForTesting;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SnapElectionTest {
  private static final long TERM = 7;
  private static final String STANDS_AT_ONCE = "RaftServerImpl.startLeaderElection";

  private final Map<String, Standing> members = new HashMap<>();

  @Test
  void justOneOfEqualMembersStands() {
    List.of("b", "c", "d", "e").forEach(name -> members.put(name, leaderless(10).build()));

    assertThat(candidates()).hasSize(1);
  }

  @Test
  void theBestLogStands() {
    List.of("b", "c", "e").forEach(name -> members.put(name, leaderless(10).build()));
    members.put("d", leaderless(11).build());

    assertThat(candidates()).containsExactly("d");
  }

  @Test
  void aMinorityDisturbsNoLeader() {
    List.of("b", "c").forEach(name -> members.put(name, leaderless(10).build()));
    List.of("d", "e")
        .forEach(name -> members.put(name, leaderless(9).setLacksLeader(false).build()));

    assertThat(candidates()).isEmpty();
  }

  @Test
  void norIsAnElectionThatHasBegun() {
    List.of("b", "c", "d").forEach(name -> members.put(name, leaderless(10).build()));
    members.put("e", leaderless(9).setTerm(TERM + 1).setStands(false).build());

    assertThat(candidates()).isEmpty();
  }

  /** On a slow machine Ratis's timer may come first, but not for leader after leader. */
  @Test
  void aGroupWhoseLeaderCrashesNeedsNoTimer(@TempDir Path root) throws Exception {
    Set<String> stood = ConcurrentHashMap.newKeySet();
    try (Cluster cluster = new Cluster(root, 3).startAll()) {
      for (int turn = 0; turn < 20 && stood.isEmpty(); turn++) {
        int leader = cluster.leader();
        String name = cluster.config(leader).name();
        cluster.commit(leader, "before");
        CodeInjectionForTesting.put(
            STANDS_AT_ONCE,
            (local, former, arguments) -> name.equals(former.toString()) && stood.add(name));
        cluster.crash(leader);
        cluster.commit((leader + 1) % 3, "after");
        cluster.start(leader);
        cluster.awaitCaughtUp();
      }
      assertThat(stood).isNotEmpty();
    } finally {
      CodeInjectionForTesting.remove(STANDS_AT_ONCE);
    }
  }

  private static Standing.Builder leaderless(long lastIndex) {
    return Standing.newBuilder()
        .setTerm(TERM)
        .setLastTerm(TERM)
        .setLastIndex(lastIndex)
        .setPolled(true)
        .setStands(true)
        .setLacksLeader(true);
  }

  private List<String> candidates() {
    return members.keySet().stream().filter(this::stands).toList();
  }

  private boolean stands(String self) {
    Standing own = members.get(self);
    var others = Maps.filterKeys(members, name -> !name.equals(self));
    return own.getLacksLeader()
        && own.getStands()
        && new SnapElection.Canvass("fence", TERM, others)
            .favours(
                self,
                new LogPosition(TERM, own.getLastIndex()),
                List.of(Set.of("a", "b", "c", "d", "e")));
  }
}
