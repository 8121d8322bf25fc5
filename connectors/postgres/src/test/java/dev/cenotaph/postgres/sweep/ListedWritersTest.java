package dev.cenotaph.postgres.sweep;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.cenotaph.postgres.AttachedBank;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** The agent removes the lists of subjects that bulk writers have left. */
class ListedWritersTest extends AttachedBank {
  @Test
  void aBurstIsRemovedByAPlanThatWasMadeForAnEmptyTable() throws Exception {
    server.sql("VACUUM ANALYZE cenotaph.listed");
    // The driver keeps a statement, and so its plan, after the fifth use.
    for (int use = 0; use < 8; use++) {
      listAndAwaitRemoval(1);
    }

    listAndAwaitRemoval(400_000);
  }

  private void listAndAwaitRemoval(int subjects) throws Exception {
    server.sql("INSERT INTO cenotaph.listed SELECT 1, generate_series(1, %s)".formatted(subjects));
    await()
        .atMost(Duration.ofMinutes(1))
        .untilAsserted(
            () -> {
              store.verifier().survey();
              assertThat(server.sql("SELECT count(*) FROM cenotaph.listed")).containsExactly("0");
            });
  }
}
