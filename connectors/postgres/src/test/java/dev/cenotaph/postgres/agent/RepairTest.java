package dev.cenotaph.postgres.agent;

import static dev.cenotaph.postgres.TestServer.sql;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatException;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.cenotaph.postgres.AttachedBank;
import dev.cenotaph.postgres.attach.Attachment;
import dev.cenotaph.postgres.attach.Doctor;
import dev.cenotaph.protocol.v1.Survey;
import java.io.IOException;
import java.sql.Connection;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A fence that is damaged is put back, and a table that cannot be fenced is closed. */
class RepairTest extends AttachedBank {
  private static final List<String> DAMAGE =
      List.of(
          "ALTER TABLE payments_old DISABLE TRIGGER zzz_cenotaph",
          "ALTER TABLE payments DISABLE TRIGGER USER",
          "ALTER TABLE payments ENABLE REPLICA TRIGGER zzz_cenotaph",
          "DROP TRIGGER zzz_cenotaph ON payments",
          "ALTER TRIGGER zzz_cenotaph ON payments RENAME TO judge",
          """
          CREATE OR REPLACE TRIGGER zzz_cenotaph BEFORE UPDATE ON payments
          FOR EACH ROW EXECUTE FUNCTION suppress_redundant_updates_trigger()""",
          "DROP POLICY cenotaph_fence ON payments",
          "DROP POLICY cenotaph_fence ON payments_old",
          "ALTER POLICY cenotaph_fence ON payments USING (true)",
          "ALTER POLICY cenotaph_fence ON payments TO loader",
          "ALTER POLICY cenotaph_twin ON payments WITH CHECK (true)");

  private static final List<String> UNSECURING =
      List.of(
          "ALTER TABLE payments DISABLE ROW LEVEL SECURITY",
          "ALTER TABLE payments_old NO FORCE ROW LEVEL SECURITY");

  @Test
  void theEventTriggerLeavesNoMomentUnguarded() throws Exception {
    fence("ann", 2);

    for (String damage : DAMAGE) {
      server.sql(damage);
      assertGuarded(damage);
    }
    for (String damage : UNSECURING) {
      assertFails("2BP01", connect("postgres"), damage);
    }

    assertThat(survey().getRepairedAtMs()).isZero();
  }

  @Test
  void withoutItTheAgentRepairsTheFenceAndHasEveryErasureVerifiedAgain() throws Exception {
    fence("ann", 2);

    for (String damage : Stream.concat(DAMAGE.stream(), UNSECURING.stream()).toList()) {
      long before = survey().getRepairedAtMs();
      server.sql("DROP EVENT TRIGGER cenotaph, cenotaph_start, cenotaph_drop");
      server.sql(damage);
      server.sql("SELECT cenotaph.watch_ddl()");

      Survey after = survey();

      assertThat(after.getFaultsList()).as(damage).isEmpty();
      assertThat(after.getRepairedAtMs()).as(damage).isGreaterThan(before);
      assertGuarded(damage);
    }
  }

  @Test
  void aTeamCanTurnItsOwnRowLevelSecurityOffAndOnAgain() throws Exception {
    server.sql(
        "CREATE POLICY none ON notes USING (false); ALTER TABLE notes ENABLE ROW LEVEL SECURITY");
    fence("ann", 2);

    server.sql("ALTER TABLE notes DISABLE ROW LEVEL SECURITY");
    assertThat(sql(app, "SELECT customer FROM notes")).containsExactly("bo");

    server.sql("ALTER TABLE notes ENABLE ROW LEVEL SECURITY");
    assertThat(sql(app, "TABLE notes")).isEmpty();
  }

  @Test
  void aRestoredTableIsClosedUntilItIsAttached() throws Exception {
    server.dump();
    erase("ann");

    server.restoreTable("notes");

    assertNotesAreClosedUntilAttached();
  }

  @Test
  void soIsOneThatOnlyTheAgentNotices() throws Exception {
    fence("ann", 2);
    unwatched(
        """
        CREATE TABLE copy AS SELECT customer, body FROM notes; GRANT ALL ON copy TO app;
        DROP TABLE notes; ALTER TABLE copy RENAME TO notes""");

    assertThat(survey().getFaultsList()).isNotEmpty();

    assertNotesAreClosedUntilAttached();
  }

  @Test
  void soIsOneThatHasLostAColumnOfItsFence() throws Exception {
    fence("ann", 2);

    server.sql("ALTER TABLE notes DROP cenotaph_generation CASCADE");

    assertNotesAreClosedUntilAttached();
  }

  @Test
  void oneThatHasLostTheTableWhichItJoinsShowsNoErasedRow() throws Exception {
    add(
        "ALTER TABLE notes ADD UNIQUE (body); CREATE TABLE lines (note text); INSERT INTO lines VALUES ('note on ann')",
        """
        {"name": "public.lines", "via": {"table": "public.notes", "on": {"note": "body"}}}""");
    fence("ann", 2);

    server.sql("DROP TABLE notes CASCADE");

    List<String> seen = new ArrayList<>();
    var unused = catchThrowable(() -> seen.addAll(sql(app, "TABLE lines")));
    assertThat(seen).isEmpty();
    assertThatException().isThrownBy(() -> sql(app, "INSERT INTO lines VALUES ('note on ann')"));
  }

  @Test
  void aNewParentIsClosedForAsLongAsItIsOne() throws Exception {
    server.sql(
        """
        CREATE TABLE base (customer text); INSERT INTO base VALUES ('own'); GRANT ALL ON base TO app;
        ALTER TABLE notes INHERIT base""");
    assertFails("CE002", app, "TABLE base");

    server.sql("ALTER TABLE notes NO INHERIT base");

    assertThat(sql(app, "TABLE base")).containsExactly("own");
    assertThat(
            server.sql(
                "SELECT relrowsecurity OR relforcerowsecurity FROM pg_class WHERE relname = 'base'"))
        .containsExactly("f");
  }

  private void assertNotesAreClosedUntilAttached() throws Exception {
    assertFails("CE002", app, "TABLE notes");
    assertFails("CE002", app, "INSERT INTO notes VALUES ('ann', 'stale')");
    assertThat(survey().getFaultsList()).anyMatch(fault -> fault.getName().equals("public.notes"));
    assertFails("CE002", app, "TABLE notes");
    assertThat(sql(app, "SELECT customer FROM accounts")).containsExactly("bo");

    new Attachment(config).attach();

    assertThat(survey().getFaultsList()).isEmpty();
    assertThat(sql(app, "SELECT customer FROM notes")).containsExactly("bo");
    new Attachment(config).detach();
    assertThat(server.sql("SELECT relname FROM pg_class WHERE relrowsecurity")).isEmpty();
  }

  private void assertGuarded(String damage) throws Exception {
    for (String table : List.of("payments", "payments_old")) {
      assertThat(sql(app, "SELECT DISTINCT customer FROM " + table))
          .as(damage)
          .containsExactly("bo");
      try (Connection superuser = server.connect("postgres")) {
        for (Connection client : List.of(app, superuser)) {
          assertFails("CE001", client, "INSERT INTO " + table + " VALUES ('ann', -1)");
        }
      }
    }
    assertThat(new Doctor(config).examine()).as(damage).noneMatch(Doctor.Finding::broken);
  }

  private Survey survey() throws IOException {
    return store.verifier().survey();
  }
}
