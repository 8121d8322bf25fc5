package dev.cenotaph.postgres;

import static dev.cenotaph.postgres.TestServer.sql;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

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
    assertThat(refusals()).isEmpty();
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
