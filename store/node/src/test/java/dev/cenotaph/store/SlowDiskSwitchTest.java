package dev.cenotaph.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.protocol.config.StoreKind;
import dev.cenotaph.store.copies.CopyHost;
import dev.cenotaph.store.data.Tuning;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The simulation tests the hand-over itself, but with a host of its own. */
class SlowDiskSwitchTest {
  @Test
  void aCopyWithARealNodesTuningLeavesASlowDisk(@TempDir Path dir) throws Exception {
    try (var shard = new ThreeCopies(dir, StoreKind.KEY_VALUE, TestNode.NO_TRIMMING)) {
      TestNode copy = shard.followers().get(0);
      assertThat(hostOf(copy).leavesSlowDisk()).isFalse();

      copy.close();
      copy.serve(Tuning.DEFAULT.staggered());

      assertThat(hostOf(copy).leavesSlowDisk()).isTrue();
    }
  }

  private static CopyHost hostOf(TestNode copy) {
    return (CopyHost) assertThat(copy.store()).extracting("role.current").actual();
  }
}
