package dev.cenotaph.postgres.agent;

import static dev.cenotaph.postgres.TestServer.sql;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchIOException;

import com.google.protobuf.ByteString;
import dev.cenotaph.core.KnownBug;
import dev.cenotaph.postgres.AttachedBank;
import dev.cenotaph.postgres.attach.Attachment;
import dev.cenotaph.postgres.attach.Doctor;
import dev.cenotaph.protocol.StoreFaults;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Restores from before an app passed rows to another subject. */
class LostMovesTest extends AttachedBank {
  private static final String MOVE = "UPDATE notes SET customer = 'cy' WHERE customer = 'bo'";
  private static final String READ = "SELECT body FROM notes";

  @BeforeEach
  void letNotesMove() throws Exception {
    add("", "{\"name\": \"public.notes\", \"subject\": \"customer\", \"moves\": true}");
  }

  @Test
  void aRestoreFromBeforeRowsChangedHandsDoesNotUndoTheirErasure(@TempDir Path another)
      throws Exception {
    server.dump();
    sql(app, MOVE);
    erase("cy");
    folder = another;

    restore();

    assertFails("CE002", app, READ);
    String fault = String.join("", faultDetails());
    assertThat(fault).contains("[bo in public.notes]");
    server.sql("DELETE FROM notes WHERE customer = 'bo'");
    acceptLoss(fault);
    store.engine().grant(() -> Duration.ofMinutes(1));
    assertThat(faultDetails()).isEmpty();
    assertThat(sql(app, READ)).containsExactly("note on ann");
  }

  @Test
  void anEarlierMoveThatTheBackupHasYetToDateDoesNotPassForTheLostOne() throws Exception {
    sql(app, "UPDATE notes SET customer = 'di' WHERE customer = 'ann'");
    server.dump();
    sql(app, MOVE);
    erase("cy");

    restore();
    store.check();
    open();

    assertFails("CE002", app, READ);
  }

  @Test
  void norDoesOneBetweenTheAcknowledgementAndTheSweep() throws Exception {
    server.dump();
    sql(app, MOVE);
    fence("cy", 2);

    restore();

    assertFails("CE002", app, READ);
  }

  @Test
  void aMoveThatCommitsAfterTheFenceCounts() throws Exception {
    server.dump();
    sql(app, "BEGIN; " + MOVE);
    fence("cy", 2);
    sql(app, "COMMIT");
    sweep("cy", 100);

    restore();

    assertFails("CE002", app, READ);
  }

  @Test
  void soDoesAClaimOfNobodysRowInATableThatDoesNotMove() throws Exception {
    add(
        "CREATE TABLE carts (who text); INSERT INTO carts VALUES (NULL)",
        "{\"name\": \"public.carts\", \"subject\": \"who\"}");
    server.dump();
    sql(app, "UPDATE carts SET who = 'cy'");
    erase("cy");

    restore();

    assertFails("CE002", app, "TABLE carts");
    assertThat(faultDetails()).anyMatch(fault -> fault.contains("nobody in public.carts"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void soDoesOneFromBeforeTheFirstAttach(boolean erasedFirst) throws Exception {
    new Attachment(config).detach();
    server.dump();
    new Attachment(config).attach();
    open();
    acceptLoss(String.join("", faultDetails()));
    sql(app, MOVE);
    store.check();
    if (erasedFirst) {
      erase("cy");
    }
    server.restoreDump();
    new Attachment(config).attach();

    goOnFrom(0);
    open();

    if (erasedFirst) {
      assertFails("CE002", connect("app"), READ);
    } else {
      assertThatThrownBy(() -> erase("cy")).hasMessageContaining("lost a move");
    }
    acceptLoss(String.join("", faultDetails()));
    assertThat(faultDetails()).isEmpty();
  }

  @Test
  void aPublicationOfAllTablesStopsNoErasure() throws Exception {
    sql(app, MOVE);
    server.sql(
        "ALTER TABLE notes REPLICA IDENTITY FULL; CREATE PUBLICATION everything FOR ALL TABLES");

    assertThat(erase("cy")).isOne();
  }

  @Test
  void aBackupThatHasTheMoveOpensByItself() throws Exception {
    sql(app, MOVE);
    store.check();
    server.dump();
    erase("cy");

    restore();

    assertThat(sql(app, READ)).contains("note on ann");
    acceptLoss(String.join("", faultDetails()));
    erase("cy");
    assertThat(sql(app, READ)).containsExactly("note on ann");
    assertThat(server.sql("TABLE cenotaph.dated_move")).isEmpty();
  }

  @Test
  void soDoesOneThatLacksOnlyMovesToLiveSubjects() throws Exception {
    server.dump();
    sql(app, MOVE);
    store.check();
    erase("ann");

    restore();
    fence("ann", 2);

    assertThat(sql(app, READ)).containsExactly("note on bo");
    assertThat(StoreFaults.stopping(store.verifier().survey().getFaultsList())).isEmpty();
  }

  @Test
  void aLaterErasureOfTheReceiverWaitsForAnAdministrator(@TempDir Path another) throws Exception {
    server.dump();
    sql(app, MOVE);
    store.check();
    folder = another;
    restore();
    // Neither a later move nor another agent's start hides the loss.
    sql(app, "UPDATE notes SET customer = 'cy' WHERE customer = 'ann'");
    store.check();
    open();
    String fault = String.join("", faultDetails());

    assertThatThrownBy(() -> erase("cy")).hasMessageContaining("lost a move");

    store.engine().refuseUnconcealed();
    assertFails("CE002", app, READ);
    server.sql("DELETE FROM notes WHERE customer = 'bo'");
    acceptLoss(fault);
    open();
    assertThat(faultDetails()).isEmpty();
    assertThat(sweep("cy", 100)).isOne();
  }

  @Test
  void theAgentsDiskRemembersThatMoveToo() throws Exception {
    server.dump();
    sql(app, MOVE);
    store.check();
    history = ByteString.EMPTY;

    restore();

    assertThatThrownBy(() -> erase("cy")).hasMessageContaining("lost a move");
  }

  @Test
  void oneAcceptanceCoversTheMovesToErasedAndToLiveSubjects() throws Exception {
    server.dump();
    sql(app, MOVE);
    erase("cy");
    sql(app, "UPDATE notes SET customer = 'di' WHERE customer = 'ann'");
    store.check();
    restore();

    acceptLoss(String.join("", faultDetails()));

    assertThat(faultDetails()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"crash", "dump", "base backup", "cold copy"})
  void aMoveThatNoAgentSawHoldsUpItsReceiversErasureToo(String how, @TempDir Path another)
      throws Exception {
    switch (how) {
      case "dump" -> server.dump();
      case "base backup" -> server.baseBackup();
      case "cold copy" -> server.coldCopy();
      default -> {}
    }
    open();
    assertThat(faultDetails()).isEmpty();
    sql(connect("app"), MOVE);
    switch (how) {
      case "crash" -> crash();
      case "dump" -> server.restoreDump();
      default -> server.restoreBaseBackup(false);
    }
    folder = another;
    open();

    IOException refusal = catchIOException(() -> erase("cy"));

    assertThat(refusal).hasMessageContainingAll("lost a move", "crash", "accept_lost_moves");
    assertThat(sql(connect("app"), READ)).contains("note on ann");
    assertThat(new Doctor(config).examine().toString()).contains("accept_lost_moves");
    acceptLoss(String.valueOf(refusal.getMessage()));
    assertThat(faultDetails()).isEmpty();
    sweep("cy", 100);
    assertThat(left("cy")).isZero();
  }

  @Test
  void aCleanRestartHoldsUpNoErasure() throws Exception {
    sql(app, MOVE);
    store.check();
    server.stop();
    server.boot();
    open();

    assertThat(faultDetails()).isEmpty();
    assertThat(erase("cy")).isOne();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void withNoTableThatMovesACrashDoesOnlyOnceARowHasBeenClaimed(boolean claimed) throws Exception {
    add("", "{\"name\": \"public.notes\", \"subject\": \"customer\"}");
    if (claimed) {
      sql(
          app,
          "INSERT INTO notes VALUES (NULL); UPDATE notes SET customer = 'di' WHERE customer IS NULL");
    }
    crash();
    open();

    assertThat(catchIOException(() -> erase("ann")) != null).isEqualTo(claimed);
  }

  @Test
  void orOnceARowCouldBe() throws Exception {
    add("", "{\"name\": \"public.notes\", \"subject\": \"customer\"}");
    sql(app, "INSERT INTO notes VALUES (NULL)");

    crash();
    open();

    assertThatThrownBy(() -> erase("ann")).hasMessageContaining("lost a move");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anErasureClosesAPromotedServerButNotOneThatHasOnlyCrashed(boolean promoted)
      throws Exception {
    if (promoted) {
      server.baseBackup();
    }
    sql(app, MOVE);
    if (promoted) {
      server.restoreBaseBackup(true);
      server.promote();
    } else {
      crash();
    }
    open();
    Connection reader = connect("app");
    assertThat(sql(reader, READ)).hasSize(2);

    fence("cy", 2);
    store.engine().refuseUnconcealed();
    store.engine().grant(() -> Duration.ofMinutes(1));

    if (promoted) {
      assertFails("CE002", reader, READ);
      server.sql("DELETE FROM notes WHERE customer = 'bo'");
      acceptLoss(String.join("", faultDetails()));
      store.engine().grant(() -> Duration.ofMinutes(1));
    }
    assertThat(sql(reader, READ)).containsExactly("note on ann");
  }

  /** Such a copy looks like the server itself after a crash. */
  @Test
  void soDoesItACopyOfTheFilesThatLacksOnlyAMoveWhichNoAgentSaw() throws Exception {
    server.baseBackup();
    sql(app, MOVE);
    server.restoreBaseBackup(false);
    open();
    fence("cy", 2);
    store.engine().refuseUnconcealed();

    List<String> isOpen = server.sql("SELECT cenotaph.leased()");
    KnownBug.expectedToFail("ledgers-16", () -> assertThat(isOpen).containsExactly("f"));
  }

  @Test
  void aTableThatIsLoadedAgainMayHaveLostItsMoves() throws Exception {
    server.dumpTable("notes");
    sql(app, MOVE);
    server.sql("TRUNCATE notes");
    server.restoreDataOf("public");

    assertThatThrownBy(() -> erase("cy")).hasMessageContaining("lost a move");
  }

  private void crash() throws IOException {
    server.kill();
    server.boot();
  }

  @Test
  void noErasureGoesAheadOfTheAuthoritysRecord() throws Exception {
    sql(app, MOVE);
    store.engine().inherit(history, newest -> new CompletableFuture<>());

    assertThatThrownBy(() -> erase("cy")).hasMessageContaining("yet to record");
  }

  private void acceptLoss(String fault) throws Exception {
    server.sql(fault.replaceAll(".*(SELECT .*\\)).*", "$1"));
  }

  private void restore() throws Exception {
    server.restoreDump();
    goOnFrom(0);
    open();
    app = connect("app");
  }
}
