package dev.cenotaph.system;

import static dev.cenotaph.system.TestCluster.path;
import static dev.cenotaph.system.TestCluster.soon;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Stopwatch;
import dev.cenotaph.core.FileTrees;
import dev.cenotaph.core.Io;
import dev.cenotaph.store.StoreStatus;
import dev.cenotaph.system.TestCluster.Answer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Authority nodes that die, freeze, or come back with an old disk. */
class AuthorityFaultsTest extends SharedCluster {
  private static final List<String> MEMBERS = List.of("authority-0", "authority-1", "authority-2");

  @Test
  void withoutAMajorityNothingIsErasedWrittenOrReadAndTheRefusalIsKept() throws IOException {
    cluster.put("ledger-0", "unsaved", 1, "k").expect(200);
    String leader = cluster.look("/v1/cluster").text("leader");
    List<String> followers = MEMBERS.stream().filter(name -> !name.equals(leader)).toList();
    cluster.node(leader).kill();
    cluster.node(followers.get(0)).kill();

    String operator = cluster.tokens.operator();
    String erase = "{\"subject\": \"unsaved\"}";
    cluster.send(followers.get(1), operator, "POST", "/v1/erasures", erase).expect(503);
    cluster.rows("ledger-0", "unsaved").expect(503);
    assertThat(cluster.put("ledger-0", "unsaved", 1, "refused").expect(503).text("reason"))
        .isEqualTo("unverified");
    cluster.send("ledger-0", "", "GET", "/readyz", "").expect(503);
    assertThat(cluster.send("ledger-0", operator, "GET", "/v1/status", "").text("not_serving"))
        .isEqualTo(StoreStatus.CUT_OFF);

    cluster.processes.killAll();
    cluster.processes.up();
    assertThat(cluster.look(path("unsaved")).text("erased")).isEqualTo("false");
    assertThat(cluster.audit("unsaved", "erasure_requested")).isEmpty();
    assertThat(cluster.count("ledger-0", "unsaved")).isEqualTo(1);
    soon().untilAsserted(() -> assertThat(cluster.audit("unsaved", "write_refused")).hasSize(1));
  }

  @Test
  void writesAndErasuresGoOnWhileAnyOneMemberIsFrozen() {
    for (int i = 0; i < MEMBERS.size(); i++) {
      String subject = "frozen-" + i;
      String other = MEMBERS.get((i + 1) % MEMBERS.size());
      String erase = "{\"subject\": \"" + subject + "\"}";
      cluster.node(MEMBERS.get(i)).pause();
      try {
        cluster.put("ledger-0", subject, 1, "k").expect(200);
        soon()
            .until(
                () -> cluster.send(other, cluster.tokens.operator(), "POST", "/v1/erasures", erase),
                answer -> answer.status() == 202);
        assertThat(cluster.rows("ledger-0", subject).items()).isEmpty();
      } finally {
        cluster.node(MEMBERS.get(i)).resume();
      }
      cluster.awaitComplete(cluster.erase(subject));
    }
  }

  @Test
  void aMemberThatCannotSaveItsTermStops() throws IOException {
    String leader = soon().until(this::leader, Optional::isPresent).orElseThrow();
    String victim = MEMBERS.get(leader.equals(MEMBERS.get(0)) ? 1 : 0);
    Path data = cluster.node(victim).folder().data();
    Path draft;
    try (Stream<Path> files = Files.walk(data.resolve("raft/fence/log"), 3)) {
      Path saved = files.filter(file -> file.endsWith("raft-meta")).findFirst().orElseThrow();
      // Ratis writes this file first, which even root cannot do if it is a folder.
      draft = Files.createDirectory(saved.resolveSibling("raft-meta.tmp"));
    }
    Files.createFile(draft.resolve("in the way"));
    try {
      cluster.node(leader).kill();

      soon().until(() -> !cluster.node(victim).isRunning());
    } finally {
      cluster.node(victim).kill();
      FileTrees.delete(draft);
      cluster.processes.up();
    }
  }

  @Test
  void aLeaderStopsInTimeWhileTheOthersAreSilent() throws IOException {
    String leader = soon().until(this::leader, Optional::isPresent).orElseThrow();
    List<String> others = MEMBERS.stream().filter(name -> !name.equals(leader)).toList();
    try {
      others.forEach(name -> Io.run(cluster.node(name)::pause));
      Stopwatch stopping = Stopwatch.createStarted();

      cluster.processes.stop(leader);

      assertThat(stopping.elapsed()).isLessThan(Duration.ofSeconds(13));
    } finally {
      others.forEach(name -> Io.run(cluster.node(name)::resume));
      cluster.processes.up();
    }
  }

  private Optional<String> leader() {
    return MEMBERS.stream()
        .filter(
            name ->
                cluster
                    .send(name, cluster.tokens.operator(), "GET", "/v1/cluster", "")
                    .body()
                    .contains("\"leader\":\"" + name))
        .findFirst();
  }

  /** Members 1 and 2 are a majority that has never heard of the tombstone. */
  @Test
  void aMajorityOfOldDisksCannotForgetATombstone() throws IOException {
    cluster.put("ledger-0", "remembered", 1, "k").expect(200);
    Path oldDisk = cluster.copyDisk("authority-1");
    cluster.node("copy-0").kill();
    cluster.node("authority-2").kill();
    String id = cluster.erase("remembered");
    cluster.node("authority-0").kill();
    cluster.swapDisk("authority-1", oldDisk);

    for (String node : List.of("authority-1", "authority-2", "copy-0")) {
      cluster.node(node).start();
    }
    Answer read = soon().until(() -> cluster.rows("copy-0", "remembered"), a -> a.status() != 0);
    read.expect(503);
    cluster.put("ledger-0", "remembered", 1, "late").expect(503);
    cluster
        .send("authority-1", cluster.tokens.operator(), "GET", path("remembered"), "")
        .expect(503);

    cluster.processes.up();
    cluster.awaitComplete(id);
    assertThat(cluster.count("copy-0", "remembered")).isZero();
  }
}
