package dev.cenotaph.postgres;

import static dev.cenotaph.postgres.TestServer.sql;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.cenotaph.participant.Target;
import dev.cenotaph.protocol.v1.Retained;
import dev.cenotaph.protocol.v1.StoreFault;
import java.sql.Connection;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A join key passes from an erased subject to a live one, and no row goes with it. */
class KeyReuseTest extends AttachedBank {
  private static final String JOINED =
      """
      {"name": "public.letters", "via": {"table": "public.users", "on": {"email": "email"}}%s}""";
  private static final String KEPT =
      ", \"keep\": {\"for\": \"1 year\", \"from\": \"at\", \"why\": \"tax\"}";
  private static final String KEPT_USERS =
      "{\"name\": \"public.users\", \"subject\": \"id\"" + KEPT + "}";
  private static final String SIGN_UP = "INSERT INTO users VALUES ('kim', 'Pat@x')";
  private static final String LETTERS = "SELECT body FROM letters";

  @BeforeEach
  void addTables() throws Exception {
    add(
        """
        CREATE EXTENSION citext;
        CREATE TABLE users (id text PRIMARY KEY, email text);
        CREATE TABLE letters (email text, body text UNIQUE, at date);
        INSERT INTO users VALUES ('pat', 'Pat@x');
        INSERT INTO letters VALUES ('Pat@x', 'first'), ('Pat@x', 'second')""",
        "{\"name\": \"public.users\", \"subject\": \"id\"}, " + JOINED.formatted(""));
  }

  @Test
  void theKeyIsFreeOnlyOnceItsRowsAreSwept() throws Exception {
    Connection older = connect("app");
    sql(app, "INSERT INTO users VALUES ('lee', 'lee@x')");
    sql(older, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1");
    fence("pat", 2);

    assertFails("CE004", older, SIGN_UP);
    for (int row = 0; row < 3; row++) {
      assertFails("CE004", app, SIGN_UP);
      assertFails("CE004", app, "UPDATE users SET email = 'Pat@x' WHERE id = 'lee'");
      assertThat(sweep("pat", 1)).isEqualTo(1);
    }

    sql(app, SIGN_UP);
    assertThat(server.sql(LETTERS)).isEmpty();
    assertThat(refusals()).hasSize(7).containsOnly("kim KEY_IN_USE 1 1", "lee KEY_IN_USE 1 1");
  }

  @Test
  void norWhileAWriteFromBeforeTheErasureMayAddOne() throws Exception {
    Connection writer = connect("app");
    sql(app, "DELETE FROM letters");
    sql(writer, "BEGIN; INSERT INTO letters VALUES ('Pat@x', 'late')");
    fence("pat", 2);

    assertFails("CE004", app, SIGN_UP);
  }

  @Test
  void rowsThatKeptOnesReferToDoNotGoWithIt() throws Exception {
    add(
        "CREATE TABLE receipts (letter text REFERENCES letters (body), at date); INSERT INTO receipts VALUES ('first')",
        """
        {"name": "public.receipts", "via": {"table": "public.letters", "on": {"letter": "body"}}%s}"""
            .formatted(KEPT));
    erase("pat");

    sql(app, SIGN_UP + "; INSERT INTO letters VALUES ('Pat@x', 'of kim')");

    assertThat(sql(app, LETTERS + " UNION ALL SELECT letter FROM receipts"))
        .containsExactly("of kim");
    assertThat(inspect("pat").getRetainedList())
        .extracting(Retained::getRows)
        .containsExactly(1L, 1L);
  }

  @Test
  void aKeepRuleThatIsAddedLaterChangesWhoseNoRowIs() throws Exception {
    erase("pat");
    sql(app, SIGN_UP + "; INSERT INTO letters VALUES ('Pat@x', 'of kim', '2001-01-01')");
    sql(
        app,
        "INSERT INTO users VALUES ('lee', 'lee@x'); INSERT INTO letters VALUES ('lee@x', 'of lee')");
    fence("lee", 2);

    add("", JOINED.formatted(KEPT));

    assertThat(List.of(sweep("pat", 9), sweep("lee", 9))).containsExactly(0L, 1L);
    sql(app, "INSERT INTO users VALUES ('max', 'lee@x')");
    assertThat(sql(app, LETTERS)).containsExactly("of kim");
    assertThat(inspect("lee").getRetainedList()).hasSize(1);
  }

  @Test
  void aKeptRowThatHasTheKeyCapturesNoneOfTheNextHoldersRows() throws Exception {
    add("ALTER TABLE users ADD at date", KEPT_USERS);
    erase("pat");
    sql(app, SIGN_UP + "; INSERT INTO letters VALUES ('Pat@x', 'of kim')");

    sql(app, "UPDATE users SET email = 'kim@x'");

    assertThat(sweep("pat", 9)).isZero();
    assertThat(sql(app, LETTERS)).containsExactly("of kim");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", ", \"generation_column\": false"})
  void norHasThemAnonymizedAtALaterSweep(String option) throws Exception {
    add(
        "ALTER TABLE users ADD at date; CREATE TABLE bills (id int PRIMARY KEY, email text, payer text)",
        KEPT_USERS
            + """
            , {"name": "public.bills", "via": {"table": "public.users", "on": {"email": "email"}}, "anonymize": ["payer"]%s}"""
                .formatted(option));
    erase("pat");
    sql(app, SIGN_UP + "; INSERT INTO bills VALUES (1, 'Pat@x', 'Kim')");
    fence("pat", 3);

    assertThat(store.engine().sweep(List.of(new Target("pat", 2)), 9)).containsOnly(0);
    assertThat(sql(app, "SELECT payer FROM bills")).containsExactly("Kim");
  }

  @Test
  void aKeptRowThatFallsDueIsNotCopiedToTheNextHolder() throws Exception {
    add(
        """
        CREATE TABLE drafts (email text, body text);
        CREATE FUNCTION copy() RETURNS trigger LANGUAGE plpgsql AS
          'BEGIN INSERT INTO drafts VALUES (OLD.email, OLD.body); RETURN NULL; END';
        CREATE TRIGGER copy AFTER DELETE ON letters FOR EACH ROW EXECUTE FUNCTION copy()""",
        JOINED.formatted(KEPT) + "," + JOINED.formatted("").replace("letters", "drafts"));
    erase("pat");
    sql(app, SIGN_UP);
    add("", JOINED.formatted(KEPT.replace("1 year", "1 ms")));

    assertThat(sweep("pat", 9)).isEqualTo(2);
    assertThat(server.sql("TABLE drafts")).isEmpty();
  }

  @Test
  void aForeignKeyThatIsDroppedFreesNoKeptRow() throws Exception {
    add(
        """
        CREATE TABLE bills (email text, at date); INSERT INTO bills VALUES ('Pat@x');
        ALTER TABLE users ADD UNIQUE (email); ALTER TABLE bills ADD CONSTRAINT k FOREIGN KEY (email) REFERENCES users (email)""",
        JOINED.formatted(KEPT).replace("letters", "bills"));
    erase("pat");
    server.sql("ALTER TABLE bills DROP CONSTRAINT k");
    sweep("pat", 9);
    assertFails("CE004", app, SIGN_UP);

    add("", "");
    sql(app, SIGN_UP);

    assertThat(sql(app, "TABLE bills")).isEmpty();
    assertThat(inspect("pat").getRetainedList())
        .extracting(Retained::getTable)
        .containsExactly("public.bills");
  }

  @Test
  void aTableThatIsRestoredAloneIsUndatedForTheNextHolder() throws Exception {
    server.dump();
    erase("pat");
    sql(app, SIGN_UP);
    server.restoreTable("letters");
    add("", "");

    assertThat(sql(app, LETTERS)).isEmpty();
    assertThat(server.sql("SELECT subject || predecessors::text FROM cenotaph.undated"))
        .containsExactly("kim{pat}");
    assertThatIOException().isThrownBy(() -> sweep("pat", 9)).withMessageContaining("letters");
    assertThatIOException()
        .isThrownBy(() -> store.list("kim", "", 9))
        .withMessageContaining("letters");
    assertFails("P0001", connect("postgres"), "SELECT cenotaph.rows_are_old('letters', 'kim')");

    server.sql("DELETE FROM letters; SELECT cenotaph.rows_are_new('letters', 'kim')");
    assertThat(sweep("pat", 9)).isZero();
    assertThat(sql(app, "INSERT INTO letters VALUES ('Pat@x', 'of kim') RETURNING body"))
        .hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE users ALTER email TYPE citext; ALTER TABLE letters ALTER email TYPE citext",
        "ALTER TABLE users RENAME email TO address"
      })
  void recordedKeysOutlastAChangeToTheirColumn(String change) throws Exception {
    add("", JOINED.formatted(KEPT));
    erase("pat");

    unwatched("SELECT cenotaph_private.unguard_all(); " + change);
    add(
        "",
        JOINED
            .formatted(KEPT)
            .replace(": \"email\"", change.contains("RENAME") ? ": \"address\"" : ": \"email\""));

    assertThat(sql(app, LETTERS)).isEmpty();
    assertThat(inspect("pat").getRetainedList()).extracting(Retained::getRows).containsExactly(2L);
    assertFails("CE001", app, "INSERT INTO letters VALUES ('Pat@x', 'late')");
    sql(app, SIGN_UP + "; INSERT INTO letters VALUES ('Pat@x', 'of kim')");
    assertThat(sql(app, LETTERS)).containsExactly("of kim");
  }

  @Test
  void aFenceThatWasPlannedForOtherTypesIsAFault() throws Exception {
    String plan = new Attachment(config).plan();
    unwatched(
        "SELECT cenotaph_private.unguard_all(); ALTER TABLE users ALTER email TYPE citext;" + plan);

    assertThat(store.verifier().survey().getFaultsList())
        .extracting(StoreFault::getName)
        .containsExactly("public.users");
    assertThatIOException().isThrownBy(() -> inspect("pat")).withMessageContaining("type");
  }

  @Test
  void aJoinedTableThatIsGoneStopsNoWriteToTheOther() throws Exception {
    server.sql("DROP TABLE letters");

    assertThat(sql(app, "UPDATE users SET email = 'new@x' RETURNING id")).containsExactly("pat");
  }
}
