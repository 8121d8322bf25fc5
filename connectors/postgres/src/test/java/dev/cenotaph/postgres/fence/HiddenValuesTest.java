package dev.cenotaph.postgres.fence;

import static dev.cenotaph.postgres.TestServer.sql;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.cenotaph.postgres.AttachedBank;
import java.sql.Connection;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Readers that could see, or destroy, what an erasure has hidden. */
class HiddenValuesTest extends AttachedBank {

  private static final String OLDER = "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1";

  @ParameterizedTest
  @ValueSource(strings = {"", ", \"keep\": {\"for\": \"5 years\", \"why\": \"AML\"}"})
  void aMentionIsNotReadAfterTheAcknowledgement(String keep) throws Exception {
    add(
        "CREATE TABLE payees (who text, payee text, iban text); INSERT INTO payees VALUES ('bo', 'ann', 'GB1')",
        """
        {"name": "public.payees", "subject": "who", "reference": ["payee"], "owned": {"payee": ["iban"]}%s}"""
            .formatted(keep));
    String read = "SELECT concat(who, payee, iban) FROM payees";
    Connection older = connect("app");
    Connection locker = connect("app");
    sql(older, OLDER);
    sql(locker, "BEGIN; SELECT 1 FROM payees FOR UPDATE");

    fence("ann", 2);
    store.engine().conceal(Duration.ofMillis(100));

    assertFails("40001", app, read);
    sql(locker, "COMMIT");
    await().atMost(Duration.ofMinutes(1)).until(() -> sweep("ann", 1000) + left("ann") == 0);
    assertFails("40001", older, read);
    assertThat(sql(app, read)).containsExactly("bo");
  }

  @ParameterizedTest
  @ValueSource(strings = {"TRUNCATE checks", "DROP TABLE checks", "DELETE FROM reference.branches"})
  void anOlderSnapshotDestroysNoKeptRow(String statement) throws Exception {
    add(
        """
        CREATE SCHEMA reference AUTHORIZATION app; CREATE TABLE reference.branches (id int PRIMARY KEY);
        CREATE TABLE checks (who text, branch int REFERENCES reference.branches ON DELETE CASCADE);
        ALTER TABLE checks OWNER TO app; ALTER TABLE reference.branches OWNER TO app;
        INSERT INTO reference.branches VALUES (1); INSERT INTO checks VALUES ('ann', 1)""",
        """
        {"name": "public.checks", "subject": "who", "keep": {"for": "5 years", "why": "AML"}}""");
    sql(app, OLDER);
    erase("ann");

    assertFails("40001", app, statement);

    assertFails("2BP01", app, "ROLLBACK;" + statement);
  }

  @Test
  void aQueryOfTheOwnersDoesNotPassForTheCheckOfAForeignKey() throws Exception {
    server.sql(
        """
        ALTER TABLE notes OWNER TO app; ALTER TABLE accounts OWNER TO app;
        CREATE FUNCTION report() RETURNS SETOF text LANGUAGE plpgsql AS
          'BEGIN RETURN QUERY SELECT fk.body FROM notes fk JOIN accounts pk ON pk.customer = fk.customer; END'""");
    fence("ann", 2);

    assertThat(sql(app, "SELECT report()")).containsExactly("note on bo");
  }

  @Test
  void aSnapshotFromBeforeANewLinkDoesNotTakeItsRowsForNobodys() throws Exception {
    add(
        "CREATE TABLE letters (who text, name text); INSERT INTO letters VALUES ('ann', 'name of ann')",
        "{\"name\": \"public.letters\", \"subject\": \"who\"}");
    sql(app, OLDER);
    add(
        "",
        """
        {"name": "public.letters", "via": {"table": "public.accounts", "on": {"name": "name"}}}""");
    erase("ann");

    assertFails("40001", app, "SELECT name FROM letters");
  }
}
