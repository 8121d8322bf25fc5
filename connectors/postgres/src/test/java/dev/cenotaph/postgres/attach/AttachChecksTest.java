package dev.cenotaph.postgres.attach;

import static dev.cenotaph.postgres.TestServer.sql;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.cenotaph.postgres.AttachedBank;
import dev.cenotaph.postgres.model.PostgresConfig;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A file that leaves an owner to a guess is refused, and nothing is changed. */
class AttachChecksTest extends AttachedBank {
  private static final String LETTERS =
      "CREATE TABLE letters (name text); INSERT INTO letters VALUES ('name of ann'), ('name of bo'), (NULL)";
  private static final String BY_NAME =
      """
      {"name": "public.letters", "via": {"table": "public.accounts", "on": {"name": "name"}}}""";

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          (a text, b text REFERENCES accounts) | "subject": "a" | refers to a subject by b
          (a text, b text) | "subject": ["a", "b"] | "owned": {}
          (a text, b text) | "subject": ["a", "b"], "owned": {"c": ["b"]} | its links are a, b
          (a text, b text NOT NULL) | "subject": "a", "reference": "b" | b is NOT NULL
          (a text, b text, c int NOT NULL) | "subject": ["a", "b"], "owned": {"a": ["c"]} | c is NOT NULL
          (a text) | "subject": "a", "generation_column": false | every personal table gets columns
          (a text, cenotaph_owner text) | "subject": "a" | has its own cenotaph_owner
          (a text) | "via": {"table": "public.notes", "on": {"a": "body"}} | can match several rows
          (a text) | "via": {"table": "public.accounts", "on": {"a": "name"}, "strangers": true} | only for rows that others refer to
          (a text DEFAULT 'bo' REFERENCES accounts ON DELETE SET DEFAULT) | "subject": "a" | default value
          (a int PRIMARY KEY, b int) | "via": {"table": "public.things", "on": {"b": "a"}} | leads back to it
          AS SELECT 'invalid:' AS a | "subject": "a" | no request can name
          AS SELECT 'nobody' AS a | "via": {"table": "public.accounts", "on": {"a": "name"}} | leads to no row of public.accounts
          """)
  void aTable(String definition, String rule, String problem) throws Exception {
    server.sql("CREATE TABLE things " + definition);

    assertRefused("{\"name\": \"public.things\", " + rule + "}", "public.things", problem);
  }

  @Test
  void rowsThatAnEarlierErasureLeftAreDeletedOrVouchedFor() throws Exception {
    erase("ann");
    server.sql(LETTERS);
    assertRefused(BY_NAME, "public.letters", "(0,1)", "\"accept\"");

    sql(app, "INSERT INTO accounts VALUES ('cy', 'name of ann')");
    assertRefused(BY_NAME, "public.letters", "whoever has their name now");
    sql(app, "DELETE FROM accounts WHERE customer = 'cy'");

    new Attachment(accepting(BY_NAME, "public.letters")).attach();

    assertThat(server.sql("SELECT cenotaph_owner FROM letters"))
        .containsExactly("{}", "{1:bo}", "{}");
  }

  @Test
  void soAreThoseThatItsForeignKeyCutLoose() throws Exception {
    erase("ann");
    server.sql(
        """
        CREATE TABLE bills (payer text REFERENCES accounts ON DELETE SET NULL, address text);
        INSERT INTO bills VALUES (NULL, 'of ann'), ('bo', 'of bo')""");
    String bills = "{\"name\": \"public.bills\", \"subject\": \"payer\"}";
    assertRefused(bills, "public.bills", "earlier erasure");

    add("DELETE FROM bills WHERE payer IS NULL", bills);

    assertThat(faultDetails()).isEmpty();
  }

  @Test
  void soAreTheColumnsThatItLeftBeforeTheyWereCalledTheirOwners() throws Exception {
    String gifts =
        """
        {"name": "public.gifts", "subject": ["sender", "receiver"], "owned": {%s}}""";
    add(
        "CREATE TABLE gifts (sender text, receiver text, signed text); INSERT INTO gifts VALUES ('ann', 'bo', 'Ann')",
        gifts.formatted(""));
    erase("ann");
    String signed = gifts.formatted("\"sender\": [\"signed\"]");
    assertRefused(signed, "public.gifts", "earlier erasure");

    add("UPDATE gifts SET signed = NULL", signed);

    assertThat(faultDetails()).isEmpty();
  }

  @Test
  void anAddressThatNobodyRefersToNeedsStrangers() throws Exception {
    server.sql(
        """
        CREATE TABLE homes (id int PRIMARY KEY); INSERT INTO homes VALUES (1), (2);
        ALTER TABLE accounts ADD home int DEFAULT 1 REFERENCES homes""");
    String homes =
        """
        {"name": "public.homes", "via": {"table": "public.accounts", "on": {"id": "home"}%s}, "owned": {}}""";
    assertRefused(homes.formatted(""), "public.homes", "\"strangers\"");

    add("", homes.formatted(", \"strangers\": true"));

    assertThat(server.sql("SELECT cenotaph_owner FROM homes ORDER BY id"))
        .containsExactly("{1:ann,1:bo}", "{}");
  }

  @Test
  void aTriggerMayCopyAWholeRowOnlyToTheEndOfAnotherPersonalOne() throws Exception {
    String copying =
        "CREATE OR REPLACE FUNCTION copy() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO public.history SELECT %s; RETURN NULL; END';";
    server.sql(
        copying.formatted("OLD.*, now()")
            + """
            CREATE TABLE cards (who text); CREATE TABLE history (at timestamptz, who text); INSERT INTO cards VALUES ('bo');
            CREATE TRIGGER copy AFTER UPDATE ON cards FOR EACH ROW EXECUTE FUNCTION copy()""");
    String entries =
        """
        {"name": "public.cards", "subject": "who"}, {"name": "public.history", "subject": "who"}""";
    assertRefused(entries, "trigger copy", "public.cards");

    add(copying.formatted("now(), OLD.*"), entries);
    sql(app, "UPDATE cards SET who = who");

    assertThat(sql(app, "SELECT who FROM history")).containsExactly("bo");
  }

  @Test
  void aRoleIsToldWhichGrantsItLacks() throws Exception {
    PostgresConfig asLoader =
        new PostgresConfig(server.url("loader"), config.tables(), List.of(), null, false);
    server.sql("GRANT SELECT ON cenotaph.state TO loader");

    assertThatIOException()
        .isThrownBy(() -> new Attachment(asLoader).plan())
        .withMessageContaining("GRANT SET ON PARAMETER session_replication_role TO loader");
  }

  @Test
  void thePlanSaysThatTheRowsBelowAKeptOneAreNotKept() throws Exception {
    server.sql(
        "CREATE TABLE checks (id int PRIMARY KEY, who text); CREATE TABLE pages (check_id int)");
    String keep = ", \"keep\": {\"for\": \"5 years\", \"why\": \"AML\"}";
    String entries =
        """
        {"name": "public.checks", "subject": "who"%s},
        {"name": "public.pages", "via": {"table": "public.checks", "on": {"check_id": "id"}}%s}""";

    assertThat(new Attachment(listing(entries.formatted(keep, ""))).plan())
        .startsWith(
            "-- Check: An erasure keeps the rows of public.checks, and deletes their rows in public.pages");
    assertThat(new Attachment(listing(entries.formatted(keep, keep))).plan())
        .doesNotContain("-- Check:");
  }

  @Test
  void aConditionThatNoRowMeetsIsPointedOut() throws Exception {
    server.sql(
        "CREATE TABLE remarks (kind text, target text); INSERT INTO remarks VALUES ('Account', 'ann')");
    String entry =
        """
        {"name": "public.remarks", "via": {"table": "public.accounts", "on": {"target": "customer"}, "where": {"kind": "%s"}}}""";

    assertThat(new Attachment(listing(entry.formatted("account"))).plan())
        .startsWith("-- Check: No row of public.remarks has {kind=account}");
    assertThat(new Attachment(listing(entry.formatted("Account"))).plan())
        .doesNotContain("-- Check:");
  }

  @Test
  void aSuperusersAttachPutsTheEventTriggersBack() throws Exception {
    server.sql("DROP EVENT TRIGGER cenotaph");

    new Attachment(config).attach();

    assertThat(server.sql("SELECT evtname FROM pg_event_trigger")).contains("cenotaph");
    assertThat(faultDetails()).isEmpty();
  }

  private PostgresConfig accepting(String entries, String table) {
    return new PostgresConfig(
        config.url(), listing(entries).tables(), config.impersonal(), List.of(table), true);
  }

  private void assertRefused(String entries, String... words) throws Exception {
    String columns = "SELECT count(*) FROM pg_attribute WHERE attname ~ '^cenotaph_'";
    List<String> before = server.sql(columns);
    assertThatIllegalArgumentException()
        .isThrownBy(() -> new Attachment(listing(entries)).attach())
        .withMessageContainingAll(words);
    assertThat(server.sql(columns)).isEqualTo(before);
  }
}
