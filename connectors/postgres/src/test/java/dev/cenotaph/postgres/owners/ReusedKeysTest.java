package dev.cenotaph.postgres.owners;

import static dev.cenotaph.postgres.TestServer.sql;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatException;

import dev.cenotaph.postgres.AttachedBank;
import dev.cenotaph.postgres.attach.Attachment;
import dev.cenotaph.protocol.v1.Retained;
import java.sql.Connection;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Letters under an e-mail address, which passes from one person to another. */
class ReusedKeysTest extends AttachedBank {
  private static final String TRUST = ", \"reused\": \"trust\"}";
  private static final String KEEP = ", \"keep\": {\"for\": \"1 year\", \"why\": \"tax\"}";
  private static final String PAT_LEAVES = "UPDATE people SET email = NULL WHERE id = 'pat';";
  private static final String KIM_TAKES_IT = "UPDATE people SET email = 'a@x' WHERE id = 'kim';";
  private static final String WRITE = "INSERT INTO letters VALUES ('a@x', 'new');";
  private static final String BODIES = "SELECT body FROM letters";

  @Test
  void byDefaultAWriterMustSayWhoseRowItWrites() throws Exception {
    addLetters("}");

    assertFails("CE001", app, WRITE);
    sql(app, "SELECT cenotaph.carry('pat', 1);" + WRITE);
    sql(app, PAT_LEAVES + KIM_TAKES_IT);
    assertFails("CE001", app, "SELECT cenotaph.carry('pat', 1);" + WRITE);

    assertThat(refusals()).hasSize(2).allMatch(event -> event.contains("MISSING_GENERATION"));
    assertThat(export("pat")).hasSize(3);
    assertThat(export("kim")).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE"})
  void eachHolderKeepsTheRowsThatWereWrittenForThem(String level) throws Exception {
    addLetters(TRUST);

    sql(app, "BEGIN ISOLATION LEVEL " + level + ";" + PAT_LEAVES + KIM_TAKES_IT + WRITE + "COMMIT");
    sql(app, "UPDATE letters SET body = body || ', moved'");

    assertThat(export("kim").toString()).contains("new").doesNotContain("of pat");
    erase("pat");
    assertThat(sql(app, BODIES)).containsExactly("new, moved");
    erase("kim");
    assertThat(server.sql(BODIES)).isEmpty();
  }

  @Test
  void soDoesOneWhoLeavesWhileARowIsBeingWritten() throws Exception {
    addLetters(TRUST);
    Connection writer = connect("app");
    sql(writer, "BEGIN;" + WRITE);

    Future<?> leaving = waiting(app, PAT_LEAVES + KIM_TAKES_IT);
    sql(writer, "COMMIT");
    leaving.get();

    assertThat(export("kim")).hasSize(1);
    assertThat(erase("pat")).isEqualTo(3);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "TRUNCATE letters;",
        "DO $$ BEGIN LOCK letters; END $$;",
        "DELETE FROM letters;"
      })
  void aRowUnderAKeyThatIsNobodysIsRefusedUnlessItsWriterSaysSo(String before) throws Exception {
    addLetters(TRUST);
    sql(app, PAT_LEAVES);

    assertFails("CE005", app, before + WRITE);
    sql(
        app,
        before
            + "INSERT INTO letters (email, body, cenotaph_owner) VALUES ('a@x', 'of a guest', '{}')");

    erase("pat");
    sql(app, KIM_TAKES_IT);
    erase("kim");
    assertThat(sql(app, BODIES)).containsExactly("of a guest");
  }

  @Test
  void aWriteThatIsRolledBackLeavesNoClaimOnTheKey() throws Exception {
    addLetters(TRUST);
    Connection other = connect("app");
    sql(app, PAT_LEAVES);
    sql(other, "BEGIN; INSERT INTO letters VALUES ('a@x', 'undone')");

    sql(app, KIM_TAKES_IT + WRITE);
    sql(other, "ROLLBACK");

    erase("pat");
    assertThat(sql(app, BODIES)).containsExactly("new");
  }

  @Test
  void aRowThatIsReloadedWithItsStampStaysItsOwners() throws Exception {
    addLetters(TRUST);
    sql(app, PAT_LEAVES);

    sql(app, "WITH gone AS (DELETE FROM letters RETURNING *) INSERT INTO letters TABLE gone");

    assertThat(erase("pat")).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", KEEP})
  void theNextHolderGetsNoRowOfAnErasedOneWhetherSweptOrNot(String rule) throws Exception {
    addLetters(TRUST + rule);
    sql(app, PAT_LEAVES);
    fence("pat", 2);

    sql(app, KIM_TAKES_IT + WRITE);

    assertThat(sql(app, BODIES)).containsExactly("new");
    assertThat(export("kim").toString()).doesNotContain("of pat");
    erase("pat");
    assertThat(sql(app, BODIES)).containsExactly("new");
    assertThat(count("pat")).isEqualTo(rule.isEmpty() ? 0 : 1);
  }

  @Test
  void norThoseThatKeptOnesReferTo() throws Exception {
    addLetters(TRUST);
    add(
        """
        CREATE TABLE orders (id int PRIMARY KEY, email text); INSERT INTO orders VALUES (1, 'a@x');
        CREATE TABLE receipts (id int REFERENCES orders); INSERT INTO receipts VALUES (1)""",
        """
        {"name": "public.orders", "via": {"table": "public.people", "on": {"email": "email"}}},
        {"name": "public.receipts", "via": {"table": "public.orders", "on": {"id": "id"}}%s}"""
            .formatted(KEEP));
    erase("pat");

    sql(app, KIM_TAKES_IT);

    assertThat(sql(app, "SELECT id FROM orders UNION ALL SELECT id FROM receipts")).isEmpty();
    assertThat(inspect("pat").getRetainedList())
        .extracting(Retained::getRows)
        .containsExactly(1L, 1L);
  }

  @Test
  void aKeepRuleThatIsAddedLaterChangesWhoseNoRowIs() throws Exception {
    addLetters(TRUST);
    erase("pat");
    sql(app, KIM_TAKES_IT + WRITE);

    add("", letters(TRUST + KEEP));

    assertThat(sweep("pat", 9)).isZero();
    assertThat(sql(app, BODIES)).containsExactly("new");
  }

  @Test
  void aKeptRowThatFallsDueIsNotCopiedToTheNextHolder() throws Exception {
    addLetters(TRUST + KEEP);
    add(
        """
        CREATE TABLE drafts (email text, body text);
        CREATE FUNCTION copy() RETURNS trigger LANGUAGE plpgsql AS
          'BEGIN INSERT INTO drafts VALUES (OLD.email, OLD.body); RETURN NULL; END';
        CREATE TRIGGER copy AFTER DELETE ON letters FOR EACH ROW EXECUTE FUNCTION copy()""",
        letters(TRUST).replace("letters", "drafts"));
    erase("pat");
    sql(app, KIM_TAKES_IT);

    add("", letters(TRUST + KEEP.replace("1 year", "1 ms")));

    assertThat(sweep("pat", 9)).isOne();
    assertThat(server.sql("TABLE drafts")).isEmpty();
  }

  @Test
  void aTableThatIsRestoredAloneGivesTheNextHolderNothing() throws Exception {
    addLetters(TRUST);
    server.dump();
    erase("pat");
    sql(app, KIM_TAKES_IT);

    server.restoreTable("letters");
    add("", "");

    assertThat(sql(app, BODIES)).isEmpty();
    assertThat(export("kim")).hasSize(1);
    assertThat(sweep("pat", 9)).isOne();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE people ALTER email TYPE citext; ALTER TABLE letters ALTER email TYPE citext",
        "ALTER TABLE people ALTER email TYPE text USING upper(email); ALTER TABLE letters ALTER email TYPE text USING upper(email)"
      })
  void aChangeOfTheKeysTypeFreesNoKeptRow(String change) throws Exception {
    addLetters(TRUST + KEEP);
    erase("pat");

    new Attachment(config).attachAfter("CREATE EXTENSION citext;" + change);

    sql(app, KIM_TAKES_IT + WRITE);
    assertThat(sql(app, BODIES)).containsExactly("new");
    assertThat(inspect("pat").getRetainedList()).extracting(Retained::getRows).containsExactly(1L);
  }

  @Test
  void norDoesANewNameForAValueOfAnEnum() throws Exception {
    add(
        """
        CREATE TYPE provider AS ENUM ('bird', 'mail');
        CREATE TABLE logins (provider provider UNIQUE, who text); CREATE TABLE vettings (provider provider);
        INSERT INTO logins VALUES ('bird', 'cy'); INSERT INTO vettings VALUES ('bird')""",
        """
        {"name": "public.logins", "subject": "who"},
        {"name": "public.vettings", "via": {"table": "public.logins", "on": {"provider": "provider"}}%s}"""
            .formatted(KEEP));
    erase("cy");

    unwatched("ALTER TYPE provider RENAME VALUE 'bird' TO 'x'");

    assertThat(sql(app, "TABLE vettings")).isEmpty();
    assertFails("CE005", app, "INSERT INTO vettings VALUES ('x')");
    assertThat(faultDetails()).isEmpty();
  }

  @Test
  void aJoinedTableThatIsGoneStopsNoWriteToTheOther() throws Exception {
    addLetters(TRUST);

    server.sql("DROP TABLE letters");

    assertThat(sql(app, "UPDATE people SET email = id RETURNING id")).hasSize(2);
  }

  @Test
  void aRenamedParentStopsNoWrite() throws Exception {
    addLetters(TRUST);

    server.sql("ALTER TABLE people RENAME TO persons");

    sql(app, "DELETE FROM persons WHERE id = 'pat'");
    assertThat(sql(app, BODIES)).containsExactly("of pat");
  }

  @Test
  void detachSaysThatOwnersWouldBeLost() throws Exception {
    addLetters(TRUST);

    sql(app, PAT_LEAVES);

    assertThat(new Attachment(config).objectionsToDetaching())
        .anyMatch(each -> each.contains("owner"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aTableThatHasLostItsStampsGivesNoKeptRowToTheNextHolder(boolean takesTheKey)
      throws Exception {
    addLetters(TRUST + KEEP);
    erase("pat");
    sql(app, takesTheKey ? KIM_TAKES_IT : "SELECT 1");

    server.sql("ALTER TABLE letters DROP cenotaph_owner CASCADE");
    assertFails("CE002", app, BODIES);

    assertThatException().isThrownBy(() -> add("", "")).withMessageContaining("public.letters");
    assertFails("CE002", app, BODIES);
  }

  @Test
  void aSnapshotThatStillSeesTheFormerHolderIsToldToRetry() throws Exception {
    addLetters(TRUST);
    Connection early = connect("app");
    sql(early, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1");
    sql(app, PAT_LEAVES + KIM_TAKES_IT);

    assertFails("40001", early, WRITE);
  }

  private void addLetters(String rule) throws Exception {
    add(
        """
        CREATE TABLE people (id text PRIMARY KEY, email text UNIQUE);
        CREATE TABLE letters (email text, body text);
        INSERT INTO people VALUES ('pat', 'a@x'), ('kim', 'k@x'); INSERT INTO letters VALUES ('a@x', 'of pat')""",
        "{\"name\": \"public.people\", \"subject\": \"id\"}," + letters(rule));
  }

  /** The rule begins with the end of the link. */
  private static String letters(String rule) {
    return """
        {"name": "public.letters", "via": {"table": "public.people", "on": {"email": "email"}%s}"""
        .formatted(rule);
  }
}
