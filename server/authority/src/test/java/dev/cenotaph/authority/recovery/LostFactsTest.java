package dev.cenotaph.authority.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.authority.state.Act;
import dev.cenotaph.authority.state.View;
import dev.cenotaph.core.KnownBug;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a recovery gets wrong when no source has a fact. */
class LostFactsTest {
  private Timeline now;
  private Survivors found;

  @BeforeEach
  void open(@TempDir Path dir) throws IOException {
    now = new Timeline(dir).register("ledger");
    found = new Survivors(dir).backup(now.copy());
    now.erase("ann");
  }

  @AfterEach
  void close() {
    found.close();
    now.close();
  }

  @Test
  void aTotalLossWithNoArchiveRevivesNobody() {
    View restored = found.recover().state().view();

    KnownBug.expectedToFail(
        "open-3",
        () ->
            assertThat(
                    restored.subject("ann").getErased()
                        || restored.controls().holds().rollback().isPresent())
                .isTrue());
  }

  @Test
  void anErasureThatOnlyAStoreHadIsNotDatedLaterThanItWas() {
    long requestedAtMs = now.view().history("ann").get(0).atMs();
    Act restored = found.store("ledger-0", now).recover().state().view().history("ann").get(0);

    KnownBug.expectedToFail(
        "open-19", () -> assertThat(restored.atMs()).isLessThanOrEqualTo(requestedAtMs));
  }
}
