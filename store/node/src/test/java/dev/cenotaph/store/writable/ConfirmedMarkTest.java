package dev.cenotaph.store.writable;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.core.RecordFile;
import dev.cenotaph.protocol.v1.LogMark;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ConfirmedMarkTest {
  @TempDir Path spool;

  @Test
  void theFileIsExactAfterEveryCommitWithoutBeingClosed() throws IOException {
    try (var confirmed = new ConfirmedMark(spool, 0)) {
      for (LogMark next :
          List.of(
              mark(7, 5), mark(7, 900), mark(7, 1L << 41), mark(7, 3), mark(9, 4), mark(9, 6))) {
        confirmed.set(next);
        assertThat(saved()).isEqualTo(next);
      }
    }
  }

  @Test
  void aDamagedStepNeverRaisesTheMark() throws IOException {
    try (var confirmed = new ConfirmedMark(spool, 0)) {
      confirmed.set(mark(7, 5));
      confirmed.set(mark(7, 6));
    }
    byte[] bytes = Files.readAllBytes(file());
    bytes[bytes.length - 6] ^= 1;
    Files.write(file(), bytes);

    assertThat(saved()).isEqualTo(mark(7, 5));
  }

  @Test
  void aFileOfVersionOneIsRead() throws IOException {
    Files.write(file(), RecordFile.ofOne("confirmed", 1, mark(7, 5).toByteArray()));

    assertThat(saved()).isEqualTo(mark(7, 5));
  }

  private Path file() {
    return spool.resolve("shard-0-confirmed");
  }

  private LogMark saved() throws IOException {
    try (var reopened = new ConfirmedMark(spool, 0)) {
      return reopened.get();
    }
  }

  private static LogMark mark(long epoch, long offset) {
    return LogMark.newBuilder().setEpochId(-epoch).setEpoch(epoch).setOffset(offset).build();
  }
}
