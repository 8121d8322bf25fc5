package dev.cenotaph.authority.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class UnsavedTermTest {
  @Test
  @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void aTermThatRatisNeverSavesIsSavedBeforeAnyoneIsTold(@TempDir Path folder) throws IOException {
    new RaftMetaFiles(folder).saveTerm(1, "authority-1");
    LogFolder log = new LogFolder(folder);
    log.saveOverdueTermsBy(() -> log.raiseTerm(2, "authority-0"));
    assertThat(log.trySyncTerm(2)).isFalse();

    log.syncTerm(2);
    assertThat(Files.readAllLines(folder.resolve("raft-meta")))
        .containsExactly("term=2", "votedFor=authority-0");
  }

  @Test
  void aVoteThatRatisHasSavedMeanwhileIsKept(@TempDir Path folder) throws IOException {
    new RaftMetaFiles(folder).saveTerm(2, "authority-1");
    new LogFolder(folder).raiseTerm(2, "authority-0");
    assertThat(Files.readAllLines(folder.resolve("raft-meta"))).contains("votedFor=authority-1");
  }
}
