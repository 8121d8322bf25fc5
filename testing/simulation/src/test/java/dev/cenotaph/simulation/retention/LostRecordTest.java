package dev.cenotaph.simulation.retention;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.simulation.authority.AuthorityHost;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The authority is recovered from a state that has an erasure, but not yet its kept row. */
class LostRecordTest extends Scenario {
  private Books.Data without;
  private long id;

  /** It leaves the store down, about to start. */
  @BeforeEach
  void loseTheRecord() {
    without = books.data.copy();
    books.add("ann", 1, inSeconds(1000));
    bank.crash(Duration.ofSeconds(10));
    id = bank.erase("ann");
    pass(1);
    bank.authorities.takeImages();
    pass(20);
    assertThat(stage(id)).isEqualTo(Stage.RETAINED);

    bank.crash(Duration.ofSeconds(10));
    bank.authorities.rollBack(Duration.ofMillis(100));
    pass(5);
    var recovered =
        bank.authorities.hosts().stream()
            .map(AuthorityHost::program)
            .filter(member -> member.leads())
            .findFirst()
            .orElseThrow()
            .recover(1_000_000);
    pass(2);
    assertThat(recovered).isCompleted();
  }

  @Test
  void aBackupFromBeforeTheRecoveryIsInspectedBeforeItServes() {
    restoreAfterAnOlderOne(books.data.copy());

    assertThat(stage(id)).isEqualTo(Stage.RETAINED);
  }

  @Test
  void soIsOneFromBetweenTheRecoveryAndTheNewConfirmation() {
    books.blocked.add("ann");
    pass(15);
    assertThat(bank.serving()).isTrue();
    assertThat(stage(id)).isEqualTo(Stage.PENDING);
    books.blocked.clear();

    restoreAfterAnOlderOne(books.data.copy());

    assertThat(stage(id)).isEqualTo(Stage.RETAINED);
  }

  @Test
  void onceTheRowIsOnRecordAgainARestartMakesNoSweep() {
    pass(30);
    assertThat(stage(id)).isEqualTo(Stage.RETAINED);
    long sweeps = books.sweeps;

    bank.crash(Duration.ofSeconds(1));
    pass(20);

    assertThat(bank.serving()).isTrue();
    assertThat(books.sweeps).isEqualTo(sweeps);
  }

  private void restoreAfterAnOlderOne(Books.Data with) {
    bank.restore(without);
    pass(30);
    assertThat(stage(id)).isEqualTo(Stage.COMPLETE);
    bank.restore(with);
    assertThat(world.runUntil(bank::serving, Duration.ofSeconds(30))).isTrue();
  }
}
