package dev.cenotaph.postgres.sweep;

import static dev.cenotaph.postgres.TestServer.sql;
import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.core.Positions;
import dev.cenotaph.postgres.AttachedBank;
import dev.cenotaph.protocol.v1.Fence;
import java.nio.file.Files;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Ann's kept loan is past its date, and a restore has taken every trace of her erasure's sweep. */
class RestoredHoldTest extends AttachedBank {
  private static final String LOANS = "SELECT concat(lender, '>', borrower) FROM loans";

  @BeforeEach
  void keepALoan() throws Exception {
    add(
        "CREATE TABLE loans (lender text, borrower text, day date); INSERT INTO loans VALUES ('ann', 'cy', now())",
        """
        {"name": "public.loans", "subject": ["lender", "borrower"], "owned": {},
          "keep": {"for": "1 year", "from": "day", "why": "law"}}""");
    erase("ann");
    store.close();
    behindTheFence("UPDATE loans SET day = '2000-01-01'");
    server.sql("DELETE FROM cenotaph.erasure; DELETE FROM cenotaph.recalled");
  }

  @Test
  void itIsNeitherClearedNorShownUntilTheAuthorityHasAnswered() throws Exception {
    openAndConceal();

    assertThat(server.sql(LOANS)).containsExactly("ann>cy");
    assertFails("40001", app, LOANS);

    heedHolds("ann", true);
    sweep("ann", 9);
    assertThat(sql(app, LOANS)).containsExactly("ann>cy");

    heedHolds("ann", false);
    sweep("ann", 9);
    assertThat(sql(app, LOANS)).containsExactly(">cy");
  }

  @Test
  void norDoesTheSweepOfItsOtherErasedOwnerDeleteIt() throws Exception {
    open();
    fence("cy", 2);
    Fence cy = Fence.newBuilder().setSubject("cy").setGeneration(2).build();
    store.engine().heedHolds(Map.of(2L, cy), Positions.NONE, 0);

    sweep("cy", 9);
    assertThat(server.sql(LOANS)).containsExactly("ann>cy");

    heedHolds("ann", false);
    sweep("ann", 9);
    sweep("cy", 9);
    assertThat(server.sql(LOANS)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void evenIfTheAgentHasLostItsFolder(boolean backupHasTheFence) throws Exception {
    Files.delete(folder.resolve("postgres-erasures"));
    if (!backupHasTheFence) {
      server.sql("DELETE FROM cenotaph.fence; UPDATE cenotaph.state SET position = 0");
      goOnFrom(0);
    }
    claim();
    if (!backupHasTheFence) {
      fence("ann", 2);
    }

    store.engine().conceal(Duration.ofMinutes(1));
    sweep("ann", 9);
    assertThat(server.sql(LOANS)).containsExactly("ann>cy");

    heedHolds("ann", false);
    sweep("ann", 9);
    assertThat(server.sql(LOANS)).containsExactly(">cy");
  }

  @Test
  void evenIfTheBackupWasMadeBetweenTheSweepAndItsReminder() throws Exception {
    behindTheFence("UPDATE loans SET day = now()");
    open();
    heedHolds("ann", false);
    sweep("ann", 9);
    store.close();
    behindTheFence("UPDATE loans SET day = '2000-01-01'");

    openAndConceal();
    sweep("ann", 9);
    assertThat(server.sql(LOANS)).containsExactly("ann>cy");

    heedHolds("ann", false);
    sweep("ann", 9);
    assertThat(server.sql(LOANS)).containsExactly(">cy");
  }

  private void openAndConceal() throws Exception {
    open();
    fence("someone", 2);
    store.engine().conceal(Duration.ofMinutes(1));
  }
}
