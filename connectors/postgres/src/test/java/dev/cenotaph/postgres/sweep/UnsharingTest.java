package dev.cenotaph.postgres.sweep;

import static dev.cenotaph.postgres.TestServer.sql;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.cenotaph.postgres.AttachedBank;
import dev.cenotaph.postgres.model.PostgresConfig;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What co-owners see between an erasure's acknowledgement and its sweep. */
class UnsharingTest extends AttachedBank {
  private static final Duration MINUTE = Duration.ofMinutes(1);
  private static final String GIFTS = "SELECT concat(sender, '>', receiver, ':', card) FROM gifts";

  @BeforeEach
  void addTables() throws Exception {
    add(
        """
        CREATE TABLE gifts (sender text, receiver text, card text);
        CREATE TABLE pots (id int PRIMARY KEY); INSERT INTO pots VALUES (1);
        CREATE TABLE holders (who text, pot int REFERENCES pots); CREATE TABLE statements (pot int, heading text);
        INSERT INTO gifts VALUES ('cy', 'bo', 'from Cy'), ('cy', NULL, 'alone'), ('di', 'bo', 'from Di');
        INSERT INTO holders VALUES ('cy', 1), ('bo', 1); INSERT INTO statements VALUES (1, 'Cy and Bo')""",
        """
        {"name": "public.gifts", "subject": ["sender", "receiver"], "anonymize": ["card"]},
        {"name": "public.holders", "subject": "who"},
        {"name": "public.pots", "via": {"table": "public.holders", "on": {"id": "pot"}}, "owned": {}},
        {"name": "public.statements", "anonymize": ["heading"], "via": {"table": "public.pots", "on": {"pot": "id"}}}""");
  }

  @Test
  void theErasedOwnerIsGoneFromSharedRowsAndNothingElseIsSwept() throws Exception {
    fence("cy", 2);
    store.engine().conceal(MINUTE);

    assertThat(sql(app, GIFTS)).containsExactlyInAnyOrder(">bo:", "di>bo:from Di");
    assertThat(sql(app, "SELECT concat(pot, heading) FROM statements")).containsExactly("1");
    assertThat(server.sql(GIFTS)).contains("cy>:alone");
    assertThat(List.of(sweep("cy", 100), left("cy"))).containsExactly(5L, 0L);
  }

  @Test
  void aLockedRowDelaysNeitherTheAcknowledgementNorOthersAndIsClearedLater() throws Exception {
    Connection bo = connect("app");
    sql(bo, "BEGIN; SELECT FROM gifts WHERE sender = 'cy' FOR UPDATE");
    fence("cy", 2);
    fence("di", 2);
    store.engine().conceal(MINUTE);
    assertFails("40001", app, GIFTS);
    assertThat(sql(app, GIFTS + " WHERE sender IS NULL")).containsExactly(">bo:");

    sql(bo, "COMMIT");

    awaitGifts(">bo:", ">bo:");
  }

  @Test
  void soIsOneThatWasBeingWritten() throws Exception {
    Connection writer = connect("app");
    sql(writer, "BEGIN; INSERT INTO gifts VALUES ('di', 'cy', 'late')");
    fence("di", 2);
    store.engine().conceal(MINUTE);

    sql(writer, "COMMIT");

    awaitGifts("cy>bo:from Cy", "cy>:alone", ">bo:", ">cy:");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anOlderSnapshotIsToldToRetry(boolean hasTheFence) throws Exception {
    if (hasTheFence) {
      fence("cy", 2);
    }
    Connection gifts = snapshot();
    Connection statements = snapshot();
    if (!hasTheFence) {
      fence("cy", 2);
    }
    store.engine().conceal(MINUTE);
    sql(app, "UPDATE gifts SET card = 'later' WHERE sender = 'di'");

    assertThat(sql(gifts, GIFTS + " WHERE sender = 'di'")).containsExactly("di>bo:from Di");
    assertFails("40001", gifts, GIFTS);
    assertFails("40001", statements, "TABLE statements");
    assertThat(sql(snapshot(), GIFTS)).containsExactlyInAnyOrder(">bo:", "di>bo:later");
    assertThat(sql(snapshot(), "INSERT INTO gifts VALUES ('di', 'bo') RETURNING sender"))
        .hasSize(1);
  }

  @Test
  void soDoesOneWhoseRowWasLockedAndUpdatedByTwoTransactions() throws Exception {
    Connection gifts = snapshot();
    sql(
        app,
        "BEGIN; SELECT FROM gifts FOR UPDATE; SAVEPOINT nested; UPDATE gifts SET card = card; COMMIT");

    fence("di", 2);
    store.engine().conceal(MINUTE);

    assertFails("40001", gifts, GIFTS);
  }

  @Test
  void soDoesOneWhoseRowWasThenDeleted() throws Exception {
    Connection gifts = snapshot();
    sql(
        app,
        "BEGIN; SELECT FROM gifts FOR UPDATE; SAVEPOINT nested; UPDATE gifts SET card = card; COMMIT");
    fence("di", 2);
    store.engine().conceal(MINUTE);
    sql(app, "DELETE FROM gifts");

    assertFails("40001", gifts, GIFTS);
  }

  private Connection snapshot() throws Exception {
    Connection connection = connect("app");
    sql(connection, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1");
    return connection;
  }

  @Test
  void noLinkIsCutDuringAFault() throws Exception {
    server.sql("CREATE TABLE wrappings (gift text)");
    fence("di", 2);
    store.engine().conceal(MINUTE);
    assertThat(server.sql(GIFTS)).contains("di>bo:from Di");
    assertFails("40001", app, GIFTS);

    server.sql("DROP TABLE wrappings");

    awaitGifts("cy>bo:from Cy", "cy>:alone", ">bo:");
  }

  @Test
  void aFaultThatNoNewTableMendsDoesNotStopIt() throws Exception {
    unwatched(
        "REVOKE ALL ON notes FROM app; CREATE VIEW jotter AS TABLE notes; GRANT SELECT ON jotter TO app");
    assertThat(store.verifier().survey().getFaultsList()).isNotEmpty();
    fence("di", 2);
    store.engine().conceal(MINUTE);

    assertThat(sql(app, GIFTS)).contains(">bo:");
  }

  @Test
  void theAcknowledgementWaitsForMoreThanOneBatch() throws Exception {
    sql(app, "INSERT INTO gifts SELECT 'di', 'bo' FROM generate_series(1, 5000)");
    fence("di", 2);
    store.engine().conceal(MINUTE);

    assertThat(sql(app, "SELECT count(*) FROM gifts WHERE sender = 'di'")).containsExactly("0");
  }

  @Test
  void aBatchThatFailsForEveryoneIsNotTriedForEach() throws Exception {
    server.sql(
        """
        INSERT INTO gifts SELECT 'u' || n, 'bo' FROM generate_series(1, 40) n;
        CREATE SCHEMA reference; CREATE SEQUENCE reference.tries;
        CREATE FUNCTION fail() RETURNS trigger LANGUAGE plpgsql AS $$
        BEGIN PERFORM nextval('reference.tries'); RAISE 'no'; END $$;
        CREATE TRIGGER fail BEFORE UPDATE ON gifts FOR EACH ROW EXECUTE FUNCTION fail()""");
    for (int n = 1; n <= 40; n++) {
      fence("u" + n, 2);
    }
    store.engine().conceal(MINUTE);
    assertThat(server.sql("SELECT last_value FROM reference.tries")).containsExactly("20");

    server.sql("DROP TRIGGER fail ON gifts");

    await()
        .atMost(MINUTE)
        .ignoreExceptionsInstanceOf(SQLException.class)
        .untilAsserted(
            () -> {
              store.engine().conceal();
              assertThat(sql(app, "SELECT sender FROM gifts WHERE sender LIKE 'u%'")).isEmpty();
            });
  }

  @Test
  void rulesThatSharedNoRowAreReadAgainOnceTheyChange() throws Exception {
    server.sql("DROP TABLE gifts, statements, holders, pots CASCADE");
    config = new PostgresConfig(config.url(), config.tables().subList(0, 3), List.of(), null, true);
    add("SELECT 1", "");
    fence("ann", 2);
    store.engine().conceal(MINUTE);

    add(
        "CREATE TABLE gifts (sender text, receiver text, card text); INSERT INTO gifts VALUES ('di', 'bo')",
        "{\"name\": \"public.gifts\", \"subject\": [\"sender\", \"receiver\"], \"owned\": {}}");
    fence("di", 2);
    store.engine().conceal(MINUTE);

    assertThat(sql(app, GIFTS)).containsExactly(">bo:");
  }

  @Test
  void aRowThatAnEarlierErasureAnonymizedFailsNoRead() throws Exception {
    sql(app, "INSERT INTO holders VALUES ('di', 1)");
    erase("cy");

    fence("di", 2);
    store.engine().conceal(MINUTE);

    assertThat(sql(app, "SELECT concat(pot, heading) FROM statements")).containsExactly("1");
  }

  private void awaitGifts(String... expected) {
    await()
        .atMost(MINUTE)
        .ignoreExceptionsInstanceOf(SQLException.class)
        .untilAsserted(
            () -> {
              store.engine().conceal();
              assertThat(sql(app, GIFTS)).containsExactlyInAnyOrder(expected);
            });
  }
}
