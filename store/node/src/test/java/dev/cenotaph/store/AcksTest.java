package dev.cenotaph.store;

import static dev.cenotaph.store.TestNode.EAGER_TRIMMING;
import static dev.cenotaph.store.TestNode.NO_TRIMMING;
import static dev.cenotaph.store.TestNode.copy;
import static dev.cenotaph.store.TestNode.keys;
import static dev.cenotaph.store.TestNode.until;
import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.engines.JobQueue;
import dev.cenotaph.engines.StoredRow;
import dev.cenotaph.protocol.config.StoreKind;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An ack finishes the job that was handed out under its id, and no other. */
class AcksTest {
  private static final Duration LONG = Duration.ofMinutes(1);

  @TempDir Path dir;
  private TestNode queue;

  @BeforeEach
  void start() throws Exception {
    queue = new TestNode(dir, StoreKind.QUEUE);
    queue.replicas = List.of();
    queue.serve(NO_TRIMMING);
    queue.put("ann", 0, 3);
  }

  @AfterEach
  void stop() throws Exception {
    queue.close();
  }

  @Test
  void anotherShardsIdsFinishNothingEvenWhereTheSameOffsetsAreTaken() throws Exception {
    try (TestNode other = new TestNode(dir.resolve("other"), StoreKind.QUEUE)) {
      other.serve(NO_TRIMMING);
      other.put("bob", 0, 3);
      take(other, 2, LONG);
      List<Long> ids = take(queue, 3, LONG);

      assertThat(other.store().ack(ids).get()).isEqualTo(ids);
      assertThat(other.keysOf("bob")).isEqualTo(keys(0, 3));
      assertThat(queue.store().ack(ids).get()).isEmpty();
      assertThat(queue.keysOf("ann")).isEmpty();
    }
  }

  @Test
  void guessedIdsAndListedJobsThatWereNeverTakenFinishNothing() throws Exception {
    long taken = take(queue, 1, LONG).get(0);
    List<Long> listed =
        ids(
            queue
                .store()
                .read((rows, filter, budget) -> rows.scan("", 10, filter), () -> true)
                .get()
                .rows());
    assertThat(listed).hasSize(3).startsWith(taken);
    List<Long> guesses = new ArrayList<>(listed.subList(1, 3));
    LongStream.rangeClosed(1, 1000).forEach(i -> guesses.addAll(List.of(i, taken + i, taken - i)));

    assertThat(queue.store().ack(guesses).get()).isEqualTo(guesses);
    assertThat(queue.keysOf("ann")).isEqualTo(keys(0, 3));
  }

  @Test
  void anIdOutlastsRedeliveryRestartsAndTheTrimmingOfItsRecord() throws Exception {
    List<Long> ids = take(queue, 3, Duration.ZERO);
    assertThat(take(queue, 3, LONG)).isEqualTo(ids);
    for (int start = 0; start < 3; start++) {
      queue.close();
      queue.serve(EAGER_TRIMMING);
      queue.put("bob", 0, 100);
      queue.store().backup().get();
    }
    until(() -> queue.store().status().logStartOffset() > 3);
    queue.close();
    queue.serve(NO_TRIMMING);

    assertThat(queue.store().ack(ids.subList(0, 2)).get()).isEmpty();
    assertThat(queue.store().ack(ids.subList(0, 2)).get()).isEmpty();
    assertThat(queue.keysOf("ann")).isEqualTo(keys(2, 3));
    assertThat(take(queue, 1, LONG)).isEqualTo(ids.subList(2, 3));
  }

  @Test
  void aDeadLetterIsListedAndFinishedByTheIdThatItWasHandedOutUnder() throws Exception {
    List<Long> ids = take(queue, 3, Duration.ZERO);
    until(() -> take(queue, 3, Duration.ZERO).isEmpty());

    var dead =
        queue
            .store()
            .read(
                (rows, filter, budget) -> ((JobQueue) rows).deadLetters("", 9, filter), () -> true);
    assertThat(ids(dead.get().rows())).isEqualTo(ids);
    queue.store().ack(ids).get();
    assertThat(queue.keysOf("ann")).isEmpty();
  }

  @Test
  void anOffsetThatIsUsedAgainAfterAnUnnoticedRollbackHasAnotherId() throws Exception {
    queue.close();
    copy(queue.home(), dir.resolve("old"));
    var recorded = queue.record.log;
    queue.serve(NO_TRIMMING);
    queue.put("bob", 0, 1);
    long lost = take(queue, 4, LONG).get(3);
    queue.close();
    copy(dir.resolve("old"), queue.home());
    queue.record.log = recorded;
    queue.serve(NO_TRIMMING);
    queue.put("cat", 0, 1);
    take(queue, 4, LONG);

    assertThat(queue.store().ack(List.of(lost)).get()).containsExactly(lost);
    assertThat(queue.keysOf("cat")).hasSize(1);
  }

  @Test
  void anIdStillHoldsWhenItsShardIsRebuiltFromAnotherNodesCopy() throws Exception {
    queue.close();
    queue.replicas = List.of("copy");
    queue.serve(NO_TRIMMING);
    List<Long> ids = take(queue, 2, LONG);
    try (TestNode replica = queue.replica()) {
      replica.serve(NO_TRIMMING);
      queue.loseDisk();
      queue.repair(RepairOptions.NONE);
    }

    assertThat(queue.store().ack(ids).get()).isEmpty();
    assertThat(queue.keysOf("ann")).isEqualTo(keys(2, 3));
  }

  private static List<Long> take(TestNode node, int max, Duration visibility) throws Exception {
    return ids(node.store().take(max, visibility, Duration.ZERO, () -> true).get());
  }

  private static List<Long> ids(List<StoredRow> jobs) {
    return jobs.stream().map(StoredRow::offset).toList();
  }
}
