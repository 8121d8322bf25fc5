package dev.cenotaph.hub;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.cenotaph.core.FenceLog;
import dev.cenotaph.core.FolderDisk;
import dev.cenotaph.core.Positions;
import dev.cenotaph.protocol.config.Hubs;
import dev.cenotaph.protocol.v1.HostedStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Set;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Ann was reopened before the store joined, and Bo after. */
class OldAnswersTest {
  private static final Erased ANN = new Erased("ann", 2, 1, 2);
  private static final Erased BO = new Erased("bo", 2, 3, 4);

  private final HostedStore.Builder listed = HostedStore.newBuilder();
  @AutoClose private FenceLog fences;
  private OldAnswers answers;
  private boolean held;

  @BeforeEach
  void open(@TempDir Path folder) {
    fences = new FenceLog(new FolderDisk(folder), "test");
    listed.getHostingBuilder().setJoinedAt(2);
    Turns turns = new Turns();
    turns.askWith(calls -> held ? Set.copyOf(calls.getAsksToDeleteList()) : Set.of());
    var breaker = new Breaker(() -> 0);
    answers =
        new OldAnswers(
            turns,
            new Sweeper.Setting(
                fences,
                () -> 4,
                listed::build,
                () -> {
                  throw new AssertionError("No store is called");
                },
                breaker,
                breaker));
  }

  private void callOld(Erased one) {
    var orders = listed.getDirectivesBuilder();
    orders.setOldRows(Positions.of(one.position()).toMessage()).setRetries(orders.getRetries() + 1);
  }

  private void assertAsks(Erased one) {
    assertThatIOException()
        .isThrownBy(() -> answers.settle(one, 1))
        .withMessageEndingWith(Hubs.ASKS_ABOUT_ROWS);
    assertThat(answers.allows(one.position())).isFalse();
  }

  @Test
  void anAnswerEndsWithItsRowsAndLaterOnesNeedAnother() throws IOException {
    assertAsks(ANN);
    callOld(ANN);
    answers.settle(ANN, 1);
    assertThat(answers.useUp(one -> false)).isFalse();
    assertThat(answers.allows(1)).isTrue();

    assertThat(answers.useUp(ANN::equals)).isTrue();
    assertAsks(ANN);

    callOld(ANN);
    answers.settle(ANN, 1);
    assertThat(answers.allows(1)).isTrue();
    assertThat(answers.taken()).isEqualTo(2);
  }

  @Test
  void aHoldThatFollowsTheAnswerEndsIt() throws IOException {
    callOld(ANN);
    answers.settle(ANN, 1);
    assertThat(answers.anyRevoked()).isFalse();

    held = true;
    assertThat(answers.anyRevoked()).isTrue();
    assertAsks(ANN);
  }

  @Test
  void whateverTheStoreDoubtsIsAskedAboutAndCanBeAnswered() throws IOException {
    answers.settle(BO, 1);
    assertThat(answers.allows(3)).isFalse();
    assertAsks(BO);

    callOld(BO);
    answers.settle(BO, 1);
    assertThat(answers.allows(3)).isTrue();
  }
}
