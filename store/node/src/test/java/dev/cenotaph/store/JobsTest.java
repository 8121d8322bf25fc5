package dev.cenotaph.store;

import static dev.cenotaph.store.TestNode.NO_TRIMMING;
import static dev.cenotaph.store.TestNode.keys;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import dev.cenotaph.engines.Change;
import dev.cenotaph.engines.JobQueue;
import dev.cenotaph.engines.StoredRow;
import dev.cenotaph.engines.queue.EarlierQueue;
import dev.cenotaph.engines.queue.QueueEngine;
import dev.cenotaph.protocol.config.StoreKind;
import dev.cenotaph.store.data.DataFolder;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class JobsTest {
  private static final Duration LONG = Duration.ofMinutes(1);

  @TempDir Path dir;
  private TestNode node;

  @BeforeEach
  void start() throws Exception {
    node = new TestNode(dir, StoreKind.QUEUE);
    node.serve(NO_TRIMMING);
  }

  @AfterEach
  void stop() throws Exception {
    node.close();
  }

  @Test
  void waitingTakersEachGetAJobAndACancelledOneGetsNone() throws Exception {
    node.store().take(1, LONG, LONG, () -> true).cancel(false);
    List<CompletableFuture<List<StoredRow>>> takers =
        Stream.generate(() -> node.store().take(1, LONG, LONG, () -> true)).limit(50).toList();
    node.put("ann", 0, 50);
    assertThat(takers.stream().flatMap(taker -> taker.join().stream()).map(StoredRow::key))
        .containsExactlyInAnyOrderElementsOf(keys(0, 50));
    assertThat(node.store().take(1, LONG, Duration.ofMillis(100), () -> true).get()).isEmpty();
  }

  @Test
  void aTakerWithNoRoomLeavesTheJobUndelivered() throws Exception {
    node.put("ann", 0, 1);
    assertThat(node.store().take(1, LONG, LONG, () -> false).get()).isEmpty();
    assertThat(node.store().take(1, LONG, LONG, () -> true).get())
        .extracting(StoredRow::deliveries)
        .containsExactly(1);
  }

  @Test
  void aWaitingTakerGetsAJobWhoseVisibilityRunsOut() throws Exception {
    node.put("ann", 0, 1);
    assertThat(node.store().take(1, Duration.ofMillis(200), Duration.ZERO, () -> true).get())
        .hasSize(1);
    assertThat(node.store().take(1, LONG, LONG, () -> true).get())
        .extracting(StoredRow::deliveries)
        .containsExactly(2);
  }

  @Test
  void aDeadLetterOutlivesTheDataFolder() throws Exception {
    node.put("ann", 0, 1);
    for (int i = 0; i <= QueueEngine.MAX_DELIVERIES; i++) {
      node.store().take(1, Duration.ZERO, Duration.ZERO, () -> true).get();
    }
    assertThat(deadLetters()).hasSize(1);
    node.close();
    TestNode.delete(node.layout().data());
    node.serve(NO_TRIMMING);

    assertThat(node.store().take(1, LONG, Duration.ZERO, () -> true).get()).isEmpty();
    assertThat(deadLetters()).hasSize(1);
    assertThat(node.store().ack(List.of(deadLetters().get(0).offset())).get()).isEmpty();
    assertThat(deadLetters()).isEmpty();
  }

  /** Release 0.1.0 kept a job's death in the data alone. */
  @Test
  void aDeadLetterThatWasNeverLoggedOutlivesARestore() throws Exception {
    node.put("ann", 0, 1);
    node.store().backup().get();
    node.close();
    buryWithoutLogging(1);

    assertThatIllegalStateException()
        .isThrownBy(() -> Restore.newest(node.config()))
        .withMessageContainingAll("dead letters", "Start the node");
    node.serve(NO_TRIMMING);
    assertThat(node.store().take(1, LONG, Duration.ZERO, () -> true).get()).isEmpty();
    node.close();

    assertThatARestoreKeepsTheDeadLetter();
  }

  /** A stated limit: only the lost folder knew that the job was dead. */
  @Test
  void aDeadLetterThatWasNeverLoggedIsHandedOutAgainWithoutItsDataFolder() throws Exception {
    node.put("ann", 0, 1);
    node.close();
    buryWithoutLogging(1);

    TestNode.delete(node.layout().data());
    node.serve(NO_TRIMMING);
    List<StoredRow> taken = node.store().take(1, LONG, Duration.ZERO, () -> true).get();

    assertThat(taken).hasSize(1);
  }

  @Test
  void anOldDeadLetterThatTheLogHasStopsNoRestore() throws Exception {
    node.put("ann", 0, 1);
    node.store().backup().get();
    for (int i = 0; i <= QueueEngine.MAX_DELIVERIES; i++) {
      node.store().take(1, Duration.ZERO, Duration.ZERO, () -> true).get();
    }
    node.close();
    buryWithoutLogging(1);

    assertThatARestoreKeepsTheDeadLetter();
  }

  private void assertThatARestoreKeepsTheDeadLetter() throws Exception {
    Restore.newest(node.config());
    node.serve(NO_TRIMMING);
    assertThat(node.store().take(1, LONG, Duration.ZERO, () -> true).get()).isEmpty();
    assertThat(deadLetters()).hasSize(1);
  }

  /**
   * Leaves the data as both earlier releases did, with no word of whether the log has the death.
   */
  private void buryWithoutLogging(long job) throws Exception {
    Path rows = new DataFolder(node.layout().data()).current().resolve("rows");
    try (var queue = new QueueEngine(rows)) {
      queue.apply(List.of(new Change.DeadLetter(job, job)));
      queue.flush();
    }
    EarlierQueue.forgetLogging(rows, job);
  }

  private List<StoredRow> deadLetters() throws Exception {
    return node.store()
        .read(
            (engine, filter, budget) -> ((JobQueue) engine).deadLetters("", 10, filter), () -> true)
        .get()
        .rows();
  }

  @Test
  void anAckOutlivesTheDataFolderAndCannotNameAJobYetToCome() throws Exception {
    node.put("ann", 0, 2);
    StoredRow first = node.store().take(1, LONG, Duration.ZERO, () -> true).get().get(0);
    assertThat(node.store().ack(List.of(first.offset(), 4L)).get()).containsExactly(4L);
    node.put("bob", 0, 1);
    node.put("ann", 2, 3);
    node.close();

    node.erased.add("bob");
    TestNode.delete(node.layout().data());
    node.serve(NO_TRIMMING);
    assertThat(node.store().take(10, LONG, Duration.ZERO, () -> true).get())
        .extracting(StoredRow::key)
        .isEqualTo(keys(1, 3));
  }
}
