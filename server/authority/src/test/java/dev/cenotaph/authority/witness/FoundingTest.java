package dev.cenotaph.authority.witness;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.cenotaph.authority.service.AuthorityFixture;
import dev.cenotaph.authority.service.MemoryCluster;
import dev.cenotaph.authority.state.v1.Control;
import dev.cenotaph.protocol.v1.Mark;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A deployed authority with empty disks hears from store nodes with empty disks. */
class FoundingTest extends AuthorityFixture {
  @TempDir Path folder;

  /** They look the same after an installation from the first bundles, with no archive mounted. */
  @Test
  void evenAllOfThemOnTheFirstDayWaitForAnOperator() {
    cluster.close();
    cluster = new MemoryCluster(MAP, Founding.BY_OPERATOR, 3, loop, folder);
    loop.pass(Duration.ofSeconds(1));
    cluster.vouch(Mark.getDefaultInstance(), "search-0", "ledger-0", "ledger-1");
    assertThatThrownBy(() -> answer(lookUp())).hasMessageContaining(Founding.UNCONFIRMED);

    Control.Builder confirm = Control.newBuilder().setConfirmHolds(true);
    answer(node(0).operations().controls().change(confirm, "olga"));

    assertThat(lookUp()).isCompleted();
  }

  private CompletableFuture<?> lookUp() {
    CompletableFuture<?> lookUp = node(0).operations().subject("bo");
    loop.pass(Duration.ofSeconds(6));
    return lookUp;
  }
}
