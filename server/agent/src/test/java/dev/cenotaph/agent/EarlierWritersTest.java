package dev.cenotaph.agent;

import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatNoException;

import dev.cenotaph.core.Positions;
import dev.cenotaph.participant.Engine;
import dev.cenotaph.participant.Target;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class EarlierWritersTest {
  private record SavesTo(Path file) implements Engine {
    @Override
    public long[] sweep(List<Target> targets, int limit) {
      return new long[targets.size()];
    }

    @Override
    public void commit(Positions progress) throws IOException {
      Files.write(file, progress.toMessage().toByteArray());
    }

    @Override
    public Positions progress() {
      return Positions.NONE;
    }
  }

  @Test
  void onlyAnEngineInTheDataFolderNeedsNoWayToShutThemOut(
      @TempDir Path data, @TempDir Path elsewhere) {
    assertThatIOException()
        .isThrownBy(() -> EarlierWriters.requireShutOut(new SavesTo(elsewhere.resolve("f")), data))
        .withMessageContaining("Implement RemoteEngine");
    assertThatNoException()
        .isThrownBy(() -> EarlierWriters.requireShutOut(new SavesTo(data.resolve("f")), data));
  }
}
