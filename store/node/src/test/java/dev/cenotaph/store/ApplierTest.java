package dev.cenotaph.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.core.ManualLoop;
import dev.cenotaph.engines.Change;
import dev.cenotaph.store.replication.Applier;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class ApplierTest {
  private final ManualLoop loop = new ManualLoop();
  private final List<Integer> batches = new ArrayList<>();
  private final Applier applier = new Applier(all -> batches.add(all.size()), loop, 0, () -> {});
  private long offset;

  @Test
  void theFirstRecordGoesAtOnceAndThoseBehindItGoTogether() {
    submitEachMillisecond(1, 1, 1, 1);
    assertThat(batches).containsExactly(1);

    loop.pass(Duration.ofMillis(25));
    assertThat(batches).containsExactly(1, 3);
  }

  @Test
  void aReadDoesNotWaitForTheGathering() {
    submitEachMillisecond(1, 1);
    var caughtUp = applier.caughtUp();
    loop.pass(Duration.ofMillis(1));

    assertThat(caughtUp).isDone();
    assertThat(applier.offset()).isEqualTo(2);
  }

  @Test
  void norDoesAFullBatch() {
    submitEachMillisecond(1, 4000, 100);

    assertThat(batches).containsExactly(1, 4100);
  }

  private void submitEachMillisecond(int... sizes) {
    for (int size : sizes) {
      offset += size;
      var unused = applier.apply(Collections.nCopies(size, new Change.Blank(offset, null)), offset);
      loop.pass(Duration.ofMillis(1));
    }
  }
}
