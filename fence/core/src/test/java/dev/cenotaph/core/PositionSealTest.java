package dev.cenotaph.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.protocol.v1.Fence;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PositionSealTest {
  private static final Positions BOTH = Positions.range(1, 2);

  @TempDir Path folder;

  @Test
  void aSetCountsOnlyForALogThatBeginsAsItsOwnDid() {
    try (FenceLog own = log("ann", "bo");
        FenceLog longer = log("ann", "bo", "cy");
        FenceLog shorter = log("ann");
        FenceLog other = log("ann", "cy", "bo")) {
      Positions sealed = PositionSeal.sealed(BOTH, own);

      assertThat(PositionSeal.vouched(sealed, longer, 7)).isEqualTo(BOTH);
      assertThat(PositionSeal.vouched(sealed, shorter, 0)).isEqualTo(Positions.NONE);
      assertThat(PositionSeal.vouched(sealed, other, 0)).isEqualTo(Positions.NONE);
      assertThat(PositionSeal.sealed(sealed, shorter)).isEqualTo(sealed);
      assertThat(PositionSeal.fits(sealed.plus(Positions.of(3)), longer, 0)).isFalse();
    }
  }

  @Test
  void aSetOfAnEarlierReleaseCountsUntilTheFirstRecovery() {
    try (FenceLog log = log("ann", "bo")) {
      assertThat(PositionSeal.fits(BOTH, log, 0)).isTrue();
      assertThat(PositionSeal.fits(BOTH, log, 7)).isFalse();
      assertThat(PositionSeal.fits(Positions.NONE, log, 7)).isTrue();
    }
  }

  private FenceLog log(String... subjects) {
    FenceLog log = new FenceLog(new FolderDisk(folder.resolve(String.join("-", subjects))), "test");
    for (String subject : subjects) {
      log.append(List.of(Fence.newBuilder().setSubject(subject).setGeneration(2).build()));
    }
    return log;
  }
}
