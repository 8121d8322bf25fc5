package dev.cenotaph.core;

import static org.assertj.core.api.Assertions.assertThatIllegalStateException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ThreadLoopTest {
  @Test
  void onlyALoopsOwnTasksPassItsCheck() {
    try (ThreadLoop gate = new ThreadLoop("gate");
        ThreadLoop engine = new ThreadLoop("engine")) {
      assertThatIllegalStateException().isThrownBy(gate::checkOnLoop);

      CompletableFuture.runAsync(gate::checkOnLoop, gate).join();

      assertThatIllegalStateException().isThrownBy(gate::checkOnLoop);
      assertThatThrownBy(CompletableFuture.runAsync(gate::checkOnLoop, engine)::join)
          .hasRootCauseMessage("Thread engine made a call that only the loop on gate may make");
    }
  }
}
