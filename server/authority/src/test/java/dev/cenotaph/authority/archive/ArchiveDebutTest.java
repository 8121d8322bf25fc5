package dev.cenotaph.authority.archive;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.protocol.config.ArchiveSettings;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ArchiveDebutTest {
  @TempDir Path data;
  private CompletableFuture<Void> witnessed = new CompletableFuture<>();

  @Test
  void anArchiveCountsAtOnceOnlyIfTheDiskSaysThatItHasCounted() throws IOException {
    ArchiveDebut onAnEmptyDisk = start("/one");
    assertThat(onAnEmptyDisk.isOver()).isFalse();
    witnessed.complete(null);
    assertThat(onAnEmptyDisk.isOver()).isTrue();

    assertThat(start("/one").isOver()).isTrue();
    assertThat(start("/two").isOver()).isFalse();
    start(null);
    assertThat(start("/one").isOver()).isFalse();
  }

  @Test
  void aLaterOneCountsForGoodOnceTheStoreNodesHoldANewMark() throws IOException {
    start(null);
    assertThat(start("/one").isOver()).isFalse();
    ArchiveDebut debut = start("/one");
    assertThat(debut.isOver()).isFalse();

    witnessed.completeExceptionally(new IOException("No leader"));
    witnessed = new CompletableFuture<>();
    assertThat(debut.isOver()).isFalse();
    assertThat(debut.isOver()).isFalse();

    witnessed.complete(null);
    assertThat(debut.isOver()).isTrue();
    assertThat(start("/one").isOver()).isTrue();
  }

  private ArchiveDebut start(@Nullable String archive) throws IOException {
    return new ArchiveDebut(
        data, archive == null ? null : new ArchiveSettings(archive, 60), () -> witnessed);
  }
}
