package dev.cenotaph.postgres.sweep;

import static dev.cenotaph.postgres.TestServer.sql;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.cenotaph.postgres.AttachedBank;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What the team's triggers, rules and keys may do to rows that outlast a sweep. */
class SweepTriggersTest extends AttachedBank {
  private static final String BILLS =
      """
      CREATE TABLE bills (id int PRIMARY KEY, customer text, payer text UNIQUE, total int);
      CREATE TABLE lines (bill int NOT NULL REFERENCES bills, amount int);
      INSERT INTO bills VALUES (1, 'pat', 'Pat', 1000); INSERT INTO lines VALUES (1, 700), (1, 300);
      ALTER TABLE lines OWNER TO app""";
  private static final String RULES =
      """
      {"name": "public.bills", "subject": "customer", %s},
      {"name": "public.lines", "via": {"table": "public.bills", "on": {"bill": "id"}}}""";
  private static final String ANONYMIZED = RULES.formatted("\"anonymize\": [\"payer\"]");
  private static final String FUNCTION =
      "CREATE FUNCTION theirs() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN %s; RETURN NULL; END $$;";
  private static final String TOTAL =
      FUNCTION.formatted("UPDATE bills SET total = total - OLD.amount WHERE id = OLD.bill")
          + "CREATE TRIGGER theirs AFTER DELETE ON lines FOR EACH ROW EXECUTE FUNCTION theirs()";

  @Test
  void aKeptRowStaysAsItIs() throws Exception {
    add(BILLS, RULES.formatted("\"keep\": {\"for\": \"9 years\", \"why\": \"tax\"}"));
    server.sql(TOTAL);

    assertThat(erase("pat")).isEqualTo(2);
    assertThat(server.sql("SELECT total FROM bills")).containsExactly("1000");
  }

  @Test
  void theSubjectsAnonymizedRowMayChange() throws Exception {
    add(BILLS, ANONYMIZED);
    server.sql(TOTAL);
    accept("public.bills.total");
    fence("pat", 2);

    assertThat(List.of(sweep("pat", 2), sweep("pat", 2))).containsExactly(2L, 1L);
    assertThat(sql(app, "SELECT total FROM bills")).containsExactly("0");
  }

  @Test
  void noKeyChangesALiveSubjectsRow() throws Exception {
    add(BILLS + "; UPDATE accounts SET name = 'Pat' WHERE customer = 'bo'", ANONYMIZED);
    unwatched(
        "ALTER TABLE accounts ADD FOREIGN KEY (name) REFERENCES bills (payer) ON UPDATE CASCADE NOT VALID");
    fence("pat", 2);

    assertThatIOException().isThrownBy(() -> sweep("pat", 9)).withMessageContaining("accounts");
    assertThat(faultDetails()).singleElement().asString().contains("accounts refers to payer");
    assertThatIOException().isThrownBy(() -> sweep("pat", 9)).withMessageContaining("accounts");
    assertThat(sql(app, "SELECT name FROM accounts")).contains("Pat");
  }

  @Test
  void noRuleChangesALiveSubjectsRow() throws Exception {
    add(BILLS + "; UPDATE accounts SET name = 'Pat' WHERE customer = 'bo'", ANONYMIZED);
    unwatched(
        "CREATE RULE theirs AS ON DELETE TO lines DO ALSO UPDATE accounts SET name = NULL WHERE customer = 'bo'");
    fence("pat", 2);

    assertThatIOException().isThrownBy(() -> sweep("pat", 9)).withMessageContaining("accounts");
    assertThat(store.verifier().survey().getFaultsList()).isEmpty();
    assertThatIOException().isThrownBy(() -> sweep("pat", 9)).withMessageContaining("accounts");
    assertThat(sql(app, "SELECT name FROM accounts")).contains("Pat");
  }

  @Test
  void norDoesANewTriggerThatKeepsTheRowsWhichWereToGo() throws Exception {
    sql(app, "INSERT INTO notes VALUES ('pat', 'x')");
    unwatched(
        FUNCTION.formatted("UPDATE accounts SET name = NULL")
            + "CREATE TRIGGER theirs BEFORE DELETE ON notes FOR EACH ROW EXECUTE FUNCTION theirs()");
    fence("pat", 2);

    assertThatIOException().isThrownBy(() -> sweep("pat", 9));

    assertThat(sql(app, "SELECT name FROM accounts")).doesNotContainNull();
  }

  @Test
  void aRuleThatKeepsToTheErasedRowsDoesNoHarm() throws Exception {
    add(BILLS, ANONYMIZED);
    server.sql(
        "CREATE RULE theirs AS ON DELETE TO lines DO ALSO UPDATE bills SET total = 0 WHERE id = OLD.bill");

    assertThat(erase("pat")).isEqualTo(3);
    assertThat(sql(app, "SELECT total FROM bills")).containsExactly("0");
  }

  @Test
  void aCopyOfTheErasedRowThatHasNoOwnerIsDropped() throws Exception {
    add(BILLS, ANONYMIZED);
    server.sql(
        FUNCTION.formatted("INSERT INTO notes VALUES (NEW.customer, to_jsonb(OLD))")
            + "CREATE TRIGGER theirs AFTER UPDATE ON bills FOR EACH ROW EXECUTE FUNCTION theirs()");
    accept("public.notes.body");

    erase("pat");
    assertThat(server.sql("SELECT body FROM notes")).containsOnly("note on ann", "note on bo");
  }

  @Test
  void aDeferredTriggerFindsTheTeamsTablesThoughCenotaphHasOneOfThatName() throws Exception {
    server.sql(
        """
        CREATE TABLE reminder (sent int); INSERT INTO reminder VALUES (0);
        INSERT INTO cenotaph.accepted VALUES ('public.reminder');
        ALTER DATABASE bank SET search_path = cenotaph, public;"""
            + FUNCTION.formatted("UPDATE reminder SET sent = sent + 1")
            + "CREATE CONSTRAINT TRIGGER theirs AFTER DELETE ON notes INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION theirs()");
    open();

    erase("ann");
    assertThat(server.sql("TABLE public.reminder")).containsExactly("1");
  }
}
