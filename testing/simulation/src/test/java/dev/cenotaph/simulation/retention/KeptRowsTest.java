package dev.cenotaph.simulation.retention;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.authority.state.View;
import dev.cenotaph.participant.saga.ProgressMark;
import dev.cenotaph.protocol.v1.CoveredTable;
import dev.cenotaph.protocol.v1.Retained;
import dev.cenotaph.protocol.v1.SubjectChange;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class KeptRowsTest extends Scenario {
  @Test
  void eachKeptRowGoesWhenItIsDueAndTheLastCompletesTheErasure() {
    books.add("ann", 1, 0);
    books.add("ann", 1, inSeconds(20));
    Books.Entry last = books.add("ann", 1, inSeconds(40));
    long id = bank.erase("ann");
    pass(15);
    assertThat(stage(id)).isEqualTo(Stage.RETAINED);
    assertThat(kept(id).getRows()).isEqualTo(2);
    assertThat(kept(id).getUntilMs()).isEqualTo(last.keptUntilMs());

    bank.crash(Duration.ofSeconds(1));
    pass(15);
    assertThat(books.data.rows.values()).containsExactly(last);
    assertThat(kept(id).getRows()).isOne();

    pass(20);
    assertThat(stage(id)).isEqualTo(Stage.COMPLETE);
    assertThat(books.data.rows.values()).isEmpty();
    assertThat(books.data.reminders).isEmpty();
    assertThat(aftermath(id).getPurgedAtMs())
        .isGreaterThanOrEqualTo(account(id).getLeftovers().getRetentionEndedAtMs());
    assertThat(bank.read(View::lapseCount)).isZero();
  }

  @Test
  void waitingErasuresCostNoSweepsNoExceptionsAndNoRanges() {
    List<SubjectChange> changes =
        IntStream.range(0, 6000).mapToObj(i -> Bank.change("s" + i, 0)).toList();
    IntStream.range(0, 3000).forEach(i -> books.add("s" + 2 * i, 1, inSeconds(300)));
    Books.Data backup = books.data.copy();
    bank.await(authority -> authority.erase(changes, "operator"));
    pass(20);
    bank.restore(backup);
    pass(20);
    long sweeps = books.sweeps;
    bank.crash(Duration.ofSeconds(1));
    pass(60);

    assertThat(books.sweeps).isEqualTo(sweeps);
    assertThat(bank.serving()).isTrue();
    assertThat(bank.status().exceptions()).isZero();
    assertThat(ProgressMark.withoutAny(books.data.progress).toMessage().getBoundsList())
        .containsExactly(1L, 6000L);
    assertThat(retainedCount()).isEqualTo(3000);
    pass(220);
    assertThat(retainedCount()).isZero();
    assertThat(books.data.rows.values()).isEmpty();
  }

  @Test
  void afterAReopeningTheOldKeptRowsGoAndTheNewRowsStay() {
    books.add("ann", 1, inSeconds(20));
    long id = bank.erase("ann");
    pass(5);
    bank.await(authority -> authority.reopen(Bank.change("ann", 2), "operator"));
    Books.Entry plain = books.add("ann", 3, 0);
    Books.Entry due = books.add("ann", 3, inSeconds(1));
    pass(30);

    assertThat(stage(id)).isEqualTo(Stage.COMPLETE);
    assertThat(books.data.rows.values()).containsExactly(plain, due);
  }

  @Test
  void keptRowsThatARestoreBringsBackAfterTheirTimeGoBeforeTheStoreServes() {
    books.add("ann", 1, inSeconds(10));
    long id = bank.erase("ann");
    pass(5);
    Books.Data backup = books.data.copy();
    pass(10);
    assertThat(stage(id)).isEqualTo(Stage.COMPLETE);

    bank.restore(backup);
    assertThat(world.runUntil(bank::serving, Duration.ofSeconds(30))).isTrue();
    assertThat(books.data.rows.values()).isEmpty();
  }

  @Test
  void keptRowsThatOneRestoreLostAndAnotherBringsBackAreRetainedAgain() {
    Books.Data without = books.data.copy();
    books.add("ann", 1, inSeconds(1000));
    long id = bank.erase("ann");
    pass(5);
    Books.Data with = books.data.copy();
    bank.restore(without);
    pass(10);
    assertThat(stage(id)).isEqualTo(Stage.COMPLETE);

    bank.restore(with);
    pass(10);
    assertThat(stage(id)).isEqualTo(Stage.RETAINED);
  }

  @Test
  void keptRowsComeBackOnRecordAfterAnotherBackupsRowsWereKeptInTheirPlace() {
    Books.Data empty = books.data.copy();
    books.add("ann", 1, inSeconds(30));
    Books.Data shorter = books.data.copy();
    bank.restore(empty);
    pass(5);
    books.add("ann", 1, inSeconds(1000));
    long id = bank.erase("ann");
    pass(5);
    Books.Data longer = books.data.copy();
    bank.restore(shorter);
    pass(40);
    assertThat(stage(id)).isEqualTo(Stage.COMPLETE);

    bank.restore(longer);
    pass(10);
    assertThat(stage(id)).isEqualTo(Stage.RETAINED);
  }

  @Test
  void keptRowsComeBackOnRecordFromABackupTakenJustBeforeTheirConfirmation() {
    Books.Data without = books.data.copy();
    books.add("ann", 1, inSeconds(1000));
    bank.ask(authority -> authority.erase(List.of(Bank.change("ann", 0)), "operator"), done -> {});
    assertThat(world.runUntil(() -> books.data.progress.contains(1), Duration.ofSeconds(5)))
        .isTrue();
    Books.Data with = books.data.copy();
    bank.restore(without);
    pass(10);
    assertThat(stage(1)).isEqualTo(Stage.COMPLETE);

    bank.restore(with);
    pass(10);
    assertThat(stage(1)).isEqualTo(Stage.RETAINED);
  }

  @Test
  void anErasureCompletesThoughARestoreTookItsKeptRowAndLeftItsProgress() {
    Books.Data without = books.data.copy();
    books.add("ann", 1, inSeconds(60));
    Books.Data with = books.data.copy();
    bank.restore(without);
    long id = bank.erase("ann");
    pass(10);
    Books.Data sweptWithout = books.data.copy();
    bank.restore(with);
    pass(10);
    assertThat(stage(id)).isEqualTo(Stage.RETAINED);

    bank.restore(sweptWithout);
    pass(70);
    assertThat(stage(id)).isEqualTo(Stage.COMPLETE);
    assertThat(bank.read(view -> view.directives("bank-0")).hasOverdue()).isFalse();
  }

  @Test
  void aSweeperThatSparesDueRowsRaisesAnAlert() {
    books.add("ann", 1, inSeconds(10));
    long id = bank.erase("ann");
    books.sparesDueRows = true;
    pass(60);
    assertThat(stage(id)).isEqualTo(Stage.PENDING);
    assertThat(lastError(id)).contains("kept rows of checks that are due");
    assertThat(alerts()).hasSize(1);

    books.sparesDueRows = false;
    pass(40);
    assertThat(stage(id)).isEqualTo(Stage.COMPLETE);
    assertThat(aftermath(id).getPurgedAtMs()).isPositive();
  }

  @Test
  void eachErasureNamesTheTablesOfItsOwnConfirmation() {
    long first = bank.erase("ann");
    pass(5);
    books.tables.add("notes");
    long second = bank.erase("bob");
    pass(5);

    assertThat(tables(first)).containsExactly("checks");
    assertThat(tables(second)).containsExactly("checks", "notes");
  }

  private long retainedCount() {
    return bank.read(view -> view.catalog().retainedCount());
  }

  private List<String> tables(long id) {
    return account(id).getCoverage().getTablesList().stream().map(CoveredTable::getTable).toList();
  }

  private Retained kept(long id) {
    return account(id).getLeftovers().getRetained(0);
  }
}
