package dev.cenotaph.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.protocol.v1.Fence;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HistoryTagTest {
  private static final Positions BOTH = Positions.range(1, 2);

  @TempDir Path folder;

  @Test
  void aSetCountsOnlyForALogThatBeginsAsItsOwnDid() {
    try (FenceLog own = log("ann", "bo");
        FenceLog longer = log("ann", "bo", "cy");
        FenceLog shorter = log("ann");
        FenceLog other = log("ann", "cy", "bo")) {
      Positions tagged = HistoryTag.tagged(BOTH, own);

      assertThat(HistoryTag.vouched(tagged, longer, 7)).isEqualTo(BOTH);
      assertThat(HistoryTag.vouched(tagged, shorter, 0)).isEqualTo(Positions.NONE);
      assertThat(HistoryTag.vouched(tagged, other, 0)).isEqualTo(Positions.NONE);
      assertThat(HistoryTag.tagged(tagged, shorter)).isEqualTo(tagged);
      assertThat(HistoryTag.fits(tagged.plus(Positions.of(3)), longer, 0)).isFalse();
    }
  }

  @Test
  void aSetOfAnEarlierReleaseCountsUntilTheFirstRecovery() {
    try (FenceLog log = log("ann", "bo")) {
      assertThat(HistoryTag.fits(BOTH, log, 0)).isTrue();
      assertThat(HistoryTag.fits(BOTH, log, 7)).isFalse();
      assertThat(HistoryTag.fits(Positions.NONE, log, 7)).isTrue();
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
