package dev.cenotaph.core;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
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

  @Test
  void closingALoopOnASharedThreadEndsItsTasksAlone() throws Exception {
    ScheduledExecutorService thread = Executors.newSingleThreadScheduledExecutor();
    List<String> ran = new CopyOnWriteArrayList<>();
    ThreadLoop closing = ThreadLoop.sharing(thread);
    try (ThreadLoop owner = new ThreadLoop(thread)) {
      closing.execute(() -> ran.add("before"));
      closing.close();
      assertThat(ran).containsExactly("before");

      closing.execute(() -> ran.add("after"));
      closing.schedule(Duration.ZERO, () -> ran.add("timer"));
      owner.execute(() -> ran.add("other"));
    }
    assertThat(ran).containsExactly("before", "other");
  }
}
