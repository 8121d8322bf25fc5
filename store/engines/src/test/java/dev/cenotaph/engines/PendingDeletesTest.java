package dev.cenotaph.engines;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;

class PendingDeletesTest {
  @Test
  void aReadThatBeganBeforeADeleteObeysItHoweverOftenTheViewIsRenewed() throws IOException {
    Semaphore mayFinish = new Semaphore(0);
    try (var deletes = new PendingDeletes((delete, budget) -> mayFinish.acquireUninterruptibly())) {
      PendingDeletes.View early = deletes.view();
      deletes.atOnce(new Change.Delete(5, "bob", 1, "k"), () -> {});
      deletes.awaitAll();
      deletes.apply(new Change.Delete(7, "ann", 1, "k"), () -> WorkBudget.oneStep().nextStep());
      for (int i = 0; i < 3000; i++) {
        deletes.atOnce(new Change.Delete(8 + i, "bob", 1, "k" + i), () -> {});
      }
      long whileUnfinished = deletes.view().deletedBelow("ann", "k");
      mayFinish.release();
      deletes.awaitAll();

      assertThat(whileUnfinished).isEqualTo(7);
      assertThat(early.deletedBelow("ann", "k")).isEqualTo(7);
      assertThat(deletes.view().deletedBelow("ann", "k")).isZero();
    }
  }
}
