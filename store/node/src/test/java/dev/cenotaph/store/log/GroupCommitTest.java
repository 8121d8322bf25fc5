package dev.cenotaph.store.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import com.google.common.reflect.Reflection;
import dev.cenotaph.core.ManualLoop;
import dev.cenotaph.engines.Change;
import dev.cenotaph.engines.Value;
import dev.cenotaph.store.data.Layout;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The two loops of a primary's log, each run only when the test says so. */
class GroupCommitTest {
  @TempDir Path dir;
  private final ManualLoop rounds = new ManualLoop();
  private final ManualLoop disk = new ManualLoop();
  private final List<Frame> published = new ArrayList<>();
  private final List<String> answers = new ArrayList<>();
  private WriteLog log;
  private GroupCommit writer;
  private int syncs;
  private Runnable whileMovingIn = () -> {};

  private record Put(String key, long fencePosition, Value value, List<String> answers)
      implements Append {
    @Override
    public int size() {
      return 1;
    }

    @Override
    public void encode(int index, FrameBuilder frame) throws IOException {
      frame.add(new Change.Put(frame.nextOffset(), "ann", 1, key, value));
    }

    @Override
    public void synced(CompletableFuture<Void> applied) {
      answers.add(key);
    }

    @Override
    public void abandoned(boolean logged) {
      answers.add(key + (logged ? " is in doubt" : " is not logged"));
    }
  }

  @BeforeEach
  void lead() throws IOException {
    Random random = new Random(1);
    LogFolder place = Layout.logIn(dir.resolve("writes"));
    WriteLog.create(place, WriteLog.newHistory(0, random), Lineage.NONE, random);
    ValueStore values =
        Reflection.newProxy(
            ValueStore.class,
            (proxy, method, arguments) -> {
              whileMovingIn.run();
              return method.invoke(place.values(), arguments);
            });
    log = new WriteLog(new LogFolder(place.parent(), place.name(), values));
    var env =
        new LogEnvironment(
            rounds, disk, disk, random, LogSizes.withSegmentsOf(4096), nanos -> syncs++);
    log.prepare(env);
    writer =
        log.lead(
            1,
            false,
            published::add,
            (changes, through) -> CompletableFuture.completedFuture(null),
            env);
  }

  @AfterEach
  void close() {
    log.close();
  }

  @Test
  void aRoundIsSentBeforeItsSyncAndRoundsThatWaitForTheDiskShareASyncAndThenAFrame() {
    round(put("a", 0), put("b", 5));
    round(put("c", Append.UNJUDGED));
    round(put("d", 6));
    round(put("e", Append.UNJUDGED));
    round(put("f", 7));
    writer.replicated(2);
    assertThat(published).hasSize(3);
    assertThat(answers).isEmpty();

    disk.pass(Duration.ZERO);
    round();
    disk.pass(Duration.ZERO);
    round(put("g", Append.UNJUDGED));

    assertThat(published)
        .extracting(Frame::last, Frame::lowestFencePosition, Frame::fencePosition)
        .containsExactly(
            tuple(2L, 0L, 5L),
            tuple(3L, Long.MAX_VALUE, 5L),
            tuple(4L, 6L, 6L),
            tuple(6L, 7L, 7L),
            tuple(7L, Long.MAX_VALUE, 7L));
    assertThat(syncs).isEqualTo(2);
    assertThat(answers).containsExactly("a", "b");
  }

  @Test
  void noFramePassesOneWhoseUploadIsNotYetInTheLog() throws IOException {
    var staged = new Value.InFile(Files.writeString(dir.resolve("staged"), "large"), 5);
    round(new Put("a", 0, staged, answers));
    whileMovingIn = () -> round(put("b", 0));
    disk.pass(Duration.ZERO);
    round(put("c", 0));

    assertThat(published).map(Frame::last).containsExactly(1L, 2L, 3L);
    assertThat(log.valueFiles().newest()).isOne();
  }

  @Test
  void aLeadThatEndsAnswersEveryWriteWithoutWaitingForTheDisk() {
    round(put("a", 0));
    writer.append(put("b", 0));
    writer.abandon();
    round(put("c", 0));

    assertThat(answers)
        .containsExactlyInAnyOrder("a is in doubt", "b is not logged", "c is not logged");
    disk.pass(Duration.ZERO);
    writer.replicated(1);
    assertThat(answers).hasSize(3);
  }

  private Put put(String key, long fencePosition) {
    return new Put(key, fencePosition, Value.EMPTY, answers);
  }

  private void round(Put... puts) {
    List.of(puts).forEach(writer::append);
    rounds.pass(Duration.ZERO);
  }
}
