package dev.cenotaph.authority.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.authority.recovery.Survivors.Result;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class EmptyStartTest {
  @Test
  void anAuthorityThatWasStartedEmptyDoesNotOutrankTheBackup(
      @TempDir Path lost, @TempDir Path fresh) throws IOException {
    try (Timeline real = new Timeline(lost);
        Timeline mistake = new Timeline(fresh);
        Survivors found = new Survivors(fresh)) {
      real.register("ledger").erase("ann").checkpoint("aaaa");
      mistake.proposeKnowingly().register("ledger").checkpoint("bbbb").elect().elect();

      Result result = found.disk("authority-0", mistake).backup(real).recover();

      assertThat(result.state().name()).isEqualTo("backup");
      assertThat(result.audit().name()).isEqualTo("backup");
    }
  }
}
