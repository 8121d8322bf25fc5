package dev.cenotaph.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.cenotaph.protocol.config.StoreKind;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A primary answers a read or a take only once a follower has confirmed that it still leads. */
class ConfirmedReadsTest {
  /** Every turn must pass, but one shows nothing if the primary has given up before it is asked. */
  @Test
  void aPrimaryThatNoFollowerConfirmsHandsOutNothing(@TempDir Path dir) throws Exception {
    boolean stillLed = false;
    for (int turn = 0; turn < 5 && !stillLed; turn++) {
      stillLed = askAPrimaryThatIsAlone(Files.createDirectory(dir.resolve("turn-" + turn)));
    }
  }

  private static boolean askAPrimaryThatIsAlone(Path dir) throws Exception {
    try (var shard = new ThreeCopies(dir, StoreKind.QUEUE, TestNode.NO_TRIMMING)) {
      TestNode primary = shard.primary();
      primary.put("ann", 0, 1);
      closeTogether(shard.followers());

      // It leads on for over a second, in which these must wait and not answer.
      var read =
          primary
              .store()
              .read((rows, filter, budget) -> rows.list("ann", "", 1, filter), () -> true);
      var take = primary.store().take(1, Duration.ofHours(1), Duration.ZERO, () -> true);
      var ack = primary.store().ack(List.of(Long.MAX_VALUE));

      assertThat(primary.count("ann")).isOne();
      boolean stillLed = primary.store().leads();
      assertThatThrownBy(read::get).hasMessageContaining("It knows of none");
      assertThatThrownBy(take::get).hasMessageContaining("It knows of none");
      assertThatThrownBy(ack::get)
          .as("an id that it does not know")
          .isInstanceOf(ExecutionException.class);
      assertThat(primary.store().primary()).isNull();
      return stillLed;
    }
  }

  @Test
  void aPrimaryThatNoFollowerConfirmsRefusesNothing(@TempDir Path dir) throws Exception {
    try (var shard = new ThreeCopies(dir, StoreKind.QUEUE, TestNode.NO_TRIMMING)) {
      TestNode primary = shard.primary();
      shard.erased.add("ann");
      assertThat(primary.write("ann", "k", TestNode.text(""))).isEqualTo(TestNode.REFUSED);
      closeTogether(shard.followers());

      assertThat(primary.write("ann", "k", TestNode.text("")).name()).isEqualTo("NOT_PRIMARY");
    }
  }

  /** A primary gives up only if its followers fall silent within a second of each other. */
  private static void closeTogether(List<TestNode> followers) throws Exception {
    var other =
        new FutureTask<>(
            () -> {
              followers.get(1).close();
              return true;
            });
    new Thread(other).start();
    followers.get(0).close();
    other.get();
  }
}
