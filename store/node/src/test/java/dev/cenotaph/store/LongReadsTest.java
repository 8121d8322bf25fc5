package dev.cenotaph.store;

import static dev.cenotaph.store.TestNode.NO_TRIMMING;
import static dev.cenotaph.store.TestNode.until;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.cenotaph.engines.WorkBudget;
import dev.cenotaph.protocol.config.StoreKind;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Reads that never end by themselves, and what must not wait for them. */
class LongReadsTest {
  private final AtomicBoolean wanted = new AtomicBoolean(true);
  private final AtomicInteger pastFirstStep = new AtomicInteger();
  private TestNode node;

  @BeforeEach
  void start(@TempDir Path dir) throws Exception {
    node = new TestNode(dir, StoreKind.QUEUE);
    node.serve(NO_TRIMMING);
    node.put("bob", 0, 1);
  }

  @AfterEach
  void stop() throws Exception {
    node.close();
  }

  @Test
  void theyTakeTurnsHoldUpNoShortReadAndEndWithTheirCallers() throws Exception {
    List<CompletableFuture<Boolean>> reads = Stream.generate(this::endlessRead).limit(32).toList();
    until(() -> pastFirstStep.get() == 32);

    assertThat(node.keysOf("bob")).hasSize(1);
    assertThat(reads).noneMatch(CompletableFuture::isDone);

    wanted.set(false);
    for (CompletableFuture<Boolean> read : reads) {
      assertThatThrownBy(() -> read.get(60, SECONDS)).hasMessageContaining("caller left");
    }
  }

  /** Closing the node must end the others. */
  @Test
  void oneTooManyIsRefused() throws Exception {
    Stream.generate(this::endlessRead).limit(64).forEach(read -> {});
    until(() -> pastFirstStep.get() == 64);

    assertThatThrownBy(() -> endlessRead().get(60, SECONDS)).hasMessageContaining("too many");
  }

  @Test
  void anAckPassesTheGateWhileEveryReaderIsStuck() throws Exception {
    CompletableFuture<Boolean> disk = new CompletableFuture<>();
    for (int i = 0; i < 16; i++) {
      var unused = node.store().read((rows, filter, budget) -> disk.join(), wanted::get);
    }
    try {
      assertThat(node.store().passGate()).succeedsWithin(60, SECONDS);
    } finally {
      disk.complete(true);
    }
  }

  private CompletableFuture<Boolean> endlessRead() {
    return node.store()
        .read(
            (rows, filter, budget) -> {
              budget.nextStep();
              pastFirstStep.incrementAndGet();
              while (true) {
                budget.spend(WorkBudget.STEP_ROWS);
              }
            },
            wanted::get);
  }
}
