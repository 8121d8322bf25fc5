package dev.cenotaph.store.copies;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.core.ManualLoop;
import dev.cenotaph.protocol.v1.CopyProcess;
import dev.cenotaph.protocol.v1.ShardState;
import dev.cenotaph.store.data.Layout;
import dev.cenotaph.store.log.Lineage;
import dev.cenotaph.store.log.LogEnvironment;
import dev.cenotaph.store.log.LogFolder;
import dev.cenotaph.store.log.LogSizes;
import dev.cenotaph.store.log.WriteLog;
import dev.cenotaph.store.v1.CopyMessage;
import dev.cenotaph.store.v1.Echo;
import dev.cenotaph.store.v1.Progress;
import dev.cenotaph.store.writable.Acks;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A write every 8 ms, which the follower "b" has been answering in 1 ms. */
class LeaderTest {
  private final ManualLoop loop = new ManualLoop();
  private final Map<String, Long> sentThrough = new HashMap<>(Map.of("b", 0L, "c", 0L));
  private WriteLog log;
  private Leader leader;

  @BeforeEach
  void lead(@TempDir Path dir) throws IOException {
    var random = new Random(1);
    LogFolder folder = Layout.logIn(dir);
    WriteLog.create(folder, WriteLog.newHistory(0, random), Lineage.NONE, random);
    log = new WriteLog(folder);
    var env = new LogEnvironment(loop, loop, loop, random, LogSizes.withSegmentsOf(4096), n -> {});
    log.prepare(env);
    leader =
        new Leader(
            new Messenger(0, process("a"), this::sent),
            new Election.Win(1, true),
            log,
            (changes, through) -> completedFuture(null),
            new CopyLoops(loop, loop, loop, env));
    leader.heard(stateWith("a", "b", "c"), true);
    answer("b");
    answer("c");
    for (int i = 0; i < 4; i++) {
      var unused = Acks.blank(leader.writer());
      pass(1);
      answer("b");
      pass(7);
    }
    pass(2);
  }

  @AfterEach
  void close() throws IOException {
    log.close();
  }

  @Test
  void theOtherFollowerGetsAFrameSoonAfterTheFirstShouldHaveAnswered() {
    CompletableFuture<Long> committed = Acks.blank(leader.writer());
    pass(1);
    assertThat(sentThrough).containsEntry("b", 5L).doesNotContainEntry("c", 5L);

    pass(1);
    answer("c");

    assertThat(committed).isCompletedWithValue(5L);
  }

  @Test
  void andOtherwiseWithItsGroupThoughNoWriteFollows() {
    var unused = Acks.blank(leader.writer());
    pass(1);
    answer("b");
    pass(3);
    assertThat(sentThrough).doesNotContainEntry("c", 5L);

    pass(44);

    assertThat(sentThrough).containsEntry("c", 5L);
  }

  /** Its answers and the news of its end come on different connections. */
  @Test
  void aStoppedFollowersLateAnswerDoesNotBringItBack() {
    pass(50);
    answer("c");
    leader.disconnected("c");
    assertThat(leader.propose(stateWith("a", "b", "c")))
        .containsExactly(process("a"), process("b"));
    leader.heard(stateWith("a", "b"), true);

    answer("c", Progress.newBuilder().setReady(true));
    List<CopyProcess> proposed = leader.propose(stateWith("a", "b"));

    assertThat(proposed).isNull();
    leader.receive(
        CopyMessage.newBuilder()
            .setEpoch(1)
            .setFrom(process("c"))
            .setEcho(Echo.newBuilder().setRound(1))
            .build());
    assertThat(leader.propose(stateWith("a", "b"))).contains(process("c"));
  }

  private static ShardState stateWith(String... inSync) {
    var state = ShardState.newBuilder().setPrimary("a");
    List.of("a", "b", "c").forEach(node -> state.addCopiesBuilder().setNode(node));
    List.of(inSync).forEach(node -> state.addInSync(process(node)));
    return state.build();
  }

  private void sent(String node, CopyMessage message) {
    message.getDelivery().getFramesList().forEach(frame -> sentThrough.put(node, frame.getLast()));
  }

  private void answer(String node) {
    answer(node, Progress.newBuilder());
  }

  private void answer(String node, Progress.Builder progress) {
    progress.setStream(1).setEntered(true).setEnd(sentThrough.get(node));
    leader.receive(
        CopyMessage.newBuilder().setEpoch(1).setFrom(process(node)).setProgress(progress).build());
  }

  private static CopyProcess process(String node) {
    return CopyProcess.newBuilder().setNode(node).build();
  }

  private void pass(long millis) {
    loop.pass(Duration.ofMillis(millis));
  }
}
