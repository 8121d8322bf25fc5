package dev.cenotaph.engines;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;

class PendingDeletesTest {
  @Test
  void aKeysWaitingDeletesAreRemovedAsOne() throws IOException {
    Semaphore mayFinish = new Semaphore(0);
    List<Long> removed = new CopyOnWriteArrayList<>();
    PendingDeletes.Remover slow =
        (delete, budget) -> {
          mayFinish.acquireUninterruptibly();
          removed.add(delete.offset());
        };
    try (var deletes = new PendingDeletes(slow)) {
      deletes.apply(new Change.Delete(1, "ann", 1, "first"), () -> WorkBudget.oneStep().nextStep());
      for (int offset = 2; offset <= 1000; offset++) {
        deletes.apply(new Change.Delete(offset, "ann", 1, "k"), () -> {});
      }
      mayFinish.release(1000);
      deletes.awaitAll();

      assertThat(removed).containsExactly(1L, 1000L);
    }
  }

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
