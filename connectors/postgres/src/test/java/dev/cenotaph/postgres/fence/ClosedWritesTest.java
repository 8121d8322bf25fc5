package dev.cenotaph.postgres.fence;

import static dev.cenotaph.postgres.TestServer.sql;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.cenotaph.postgres.AttachedBank;
import java.sql.Connection;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Future;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Writes that a policy stops, and no row's trigger, are on record too. */
class ClosedWritesTest extends AttachedBank {
  private static final String BO = "bo UNVERIFIED 1 1";
  private static final String UNKNOWN = "(unknown) UNVERIFIED 1 0";

  private final List<String> expected = new ArrayList<>();

  @BeforeEach
  void addLetters() throws Exception {
    add(
        """
        CREATE TABLE letters (name text, body text);
        INSERT INTO letters VALUES ('name of ann', 'a'), ('name of bo', 'b');
        CREATE FUNCTION payer(bigint) RETURNS text STABLE LANGUAGE plpgsql AS $$
        DECLARE found text;
        BEGIN SELECT customer INTO STRICT found FROM payments WHERE id = $1; RETURN found; END $$""",
        """
        {"name": "public.letters", "via": {"table": "public.accounts", "on": {"name": "name"}, "reused": "trust"}}""");
  }

  @Test
  void anUpdateOrDeleteNamesTheSubjectWhoseRowsItReaches() throws Exception {
    fence("ann", 2);
    store.engine().revoke();

    assertRefused(BO, "UPDATE notes SET body = 'x' WHERE customer = 'bo' RETURNING body");
    assertRefused(BO, "DELETE FROM payments WHERE customer = 'bo'");
    assertRefused(BO, "DELETE FROM payments_old WHERE customer = 'bo'");
    assertRefused(BO, "UPDATE letters SET body = 'x' WHERE name = 'name of bo'");
    assertRefused(BO, "WITH gone AS (DELETE FROM notes WHERE customer = 'bo') SELECT 1");
    assertRefused(BO, "DO $$ BEGIN DELETE FROM notes WHERE customer = 'bo'; END $$");
    assertRefused(
        BO, "INSERT INTO accounts VALUES ('bo') ON CONFLICT (customer) DO UPDATE SET name = ''");
    assertRefused("ann UNVERIFIED 2 1", "DELETE FROM payments WHERE id = 55");
  }

  @Test
  void itNamesEachSubjectWhoseRowsItMet() throws Exception {
    store.engine().revoke();

    assertFails("CE002", app, "UPDATE notes SET body = 'x' WHERE customer IN ('ann', 'bo')");

    assertThat(refusals()).containsExactlyInAnyOrder(BO, "ann UNVERIFIED 1 1");
  }

  @Test
  void aScanOfManySubjectsNamesNoneAndItsConditionsSeeNoRow() throws Exception {
    sql(app, "INSERT INTO notes SELECT 'u' || n FROM generate_series(1, 40) n");
    store.engine().revoke();

    assertRefused(UNKNOWN, "UPDATE notes SET body = 'x' WHERE upper(customer) = 'BO'");
    assertRefused(BO, "DELETE FROM notes WHERE customer = 'bo' AND body::int = 1");
    assertRefused(UNKNOWN, "DELETE FROM payments WHERE payer(55) IS NOT NULL");
    assertRefused(UNKNOWN, "INSERT INTO notes SELECT customer FROM accounts");
    assertRefused(UNKNOWN, "INSERT INTO letters VALUES ('nobody')");
  }

  @Test
  void aReadIsNotAuditedEvenAfterAWriteThatReachedNoRow() throws Exception {
    store.engine().revoke();
    sql(app, "BEGIN; DELETE FROM notes WHERE customer = 'cy'");

    assertFails("CE002", app, "SELECT FROM notes FOR UPDATE");

    assertThat(refusals()).isEmpty();
  }

  @Test
  void theyAreOnRecordWithNoConnectionToSpare() throws Exception {
    String longest = "x".repeat(128);
    server.sql(
        """
        DO $$ BEGIN EXECUTE format('ALTER ROLE %I CONNECTION LIMIT 0', (SELECT role FROM cenotaph_link.login)); END $$""");
    store.engine().revoke();

    assertRefused(
        longest + " UNVERIFIED 1 " + Long.MAX_VALUE,
        "INSERT INTO notes VALUES ('%s', '', %s)".formatted(longest, Long.MAX_VALUE));
    assertRefused(BO, "INSERT INTO notes VALUES ('bo')");
    assertRefused(BO, "DELETE FROM payments WHERE customer = 'bo'");
    assertRefused(UNKNOWN, "INSERT INTO letters VALUES ('nobody')");
    assertFails("CE002", app, "INSERT INTO notes VALUES (repeat('é ', 200))");
    assertThat(refusals()).hasSize(5).last().asString().startsWith("é é ");
  }

  @Test
  void aLeaseThatEndsDuringTheStatementLeavesAnEvent() throws Exception {
    Connection gate = gate();
    Future<?> write =
        waiting(app, "DELETE FROM notes WHERE (SELECT pg_advisory_xact_lock(7)::text = '')");
    store.engine().revoke();
    gate.close();

    assertThatThrownBy(write::get).hasMessageContaining("so it is closed");
    assertThat(refusals()).containsExactly(UNKNOWN);
  }

  @Test
  void soDoesAWriteToATableThatCannotBeFenced() throws Exception {
    server.sql("ALTER TABLE notes DROP cenotaph_generation CASCADE");

    assertRefused(UNKNOWN, "UPDATE notes SET body = 'x'");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE notes SET body = 'x' WHERE customer = 'bo'",
        "UPDATE payments SET id = 70 WHERE customer = 'bo' AND id = 1",
        "UPDATE letters SET body = 'x' WHERE name = 'name of bo'",
        "INSERT INTO letters VALUES ('name of bo') RETURNING body"
      })
  void soDoesOneThatAFenceOvertakesOnceItIsJudged(String statement) throws Exception {
    for (String table : List.of("notes", "payments", "letters")) {
      server.sql(
          "CREATE POLICY a_gate ON %s AS RESTRICTIVE USING (true) WITH CHECK (pg_advisory_xact_lock(7)::text = '')"
                  .formatted(table)
              + "; CREATE POLICY everyone ON %s USING (true)".formatted(table));
    }
    Connection gate = gate();
    Future<?> write = waiting(app, statement);
    fence("bo", 2);
    gate.close();

    assertThatThrownBy(write::get).hasMessageContaining("write refused: erased");
    assertThat(refusals()).containsExactly("bo ERASED 2 1");
  }

  private Connection gate() throws Exception {
    Connection gate = connect("app");
    sql(gate, "SELECT pg_advisory_lock(7)");
    return gate;
  }

  private void assertRefused(String event, String write) throws Exception {
    assertFails("CE002", app, write);
    expected.add(event);
    assertThat(refusals()).as(write).isEqualTo(expected);
  }
}
