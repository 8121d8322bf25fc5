package dev.cenotaph.postgres.sweep;

import static dev.cenotaph.postgres.TestServer.sql;
import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import dev.cenotaph.core.Positions;
import dev.cenotaph.participant.SavedProgress;
import dev.cenotaph.postgres.AttachedBank;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads of the shared rows that an erased owner could not yet be taken out of. */
class SharedRowGuardTest extends AttachedBank {
  private static final Duration MINUTE = Duration.ofMinutes(1);
  private static final String GIFTS = "SELECT concat(sender, '>', receiver) FROM gifts";
  private static final String STATEMENTS = "SELECT concat(pot, heading) FROM statements";
  private static final String LOANS = "SELECT concat(lender, '>', borrower) FROM loans";
  private static final String FAULT = "CREATE TABLE unlisted (gift text)";

  @BeforeEach
  void addTables() throws Exception {
    add(
        """
        CREATE TABLE gifts (sender text, receiver text);
        CREATE TABLE pots (id int PRIMARY KEY); INSERT INTO pots VALUES (1), (2);
        CREATE TABLE holders (who text, pot int REFERENCES pots); CREATE TABLE statements (pot int, heading text);
        INSERT INTO gifts VALUES ('ann', 'bo'), ('ann', NULL), ('di', 'ed');
        INSERT INTO holders VALUES ('ann', 1), ('bo', 1), ('di', 2);
        INSERT INTO statements VALUES (1, 'Ann and Bo'), (2, 'Di')""",
        """
        {"name": "public.gifts", "subject": ["sender", "receiver"], "owned": {}},
        {"name": "public.holders", "subject": "who"},
        {"name": "public.pots", "via": {"table": "public.holders", "on": {"id": "pot"}}, "owned": {}},
        {"name": "public.statements", "anonymize": ["heading"], "via": {"table": "public.pots", "on": {"pot": "id"}}}""");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        FAULT,
        "BEGIN; SELECT FROM gifts FOR UPDATE; SELECT FROM statements FOR UPDATE",
        "BEGIN; INSERT INTO notes VALUES ('ann')"
      })
  void onlyTheReadsThatMeetOneFailAndOnlyUntilItIsCleared(String obstacle) throws Exception {
    Connection older = snapshot();
    Connection other = connect("postgres");
    sql(other, obstacle);
    fence("ann", 2);
    store.engine().conceal(MINUTE);

    for (String read : List.of(GIFTS, STATEMENTS)) {
      assertFails("40001", app, read);
      assertFails("40001", snapshot(), read);
    }
    assertThatIOException()
        .isThrownBy(() -> store.list("bo", "", 100))
        .withMessageContaining("still has an erased owner");
    for (Connection reader : List.of(app, older)) {
      assertThat(sql(reader, GIFTS + " WHERE receiver = 'ed'")).containsExactly("di>ed");
      assertThat(sql(reader, GIFTS + " WHERE receiver IS NULL")).isEmpty();
      assertThat(sql(reader, STATEMENTS + " WHERE pot = 2")).containsExactly("2Di");
    }
    assertThat(store.list("di", "", 100).getRowsList()).hasSize(4);
    assertFails("40001", older, GIFTS);
    sql(older, "ROLLBACK");

    sql(other, "COMMIT; DROP TABLE IF EXISTS unlisted");
    await()
        .atMost(MINUTE)
        .ignoreExceptionsInstanceOf(SQLException.class)
        .untilAsserted(
            () -> {
              store.engine().conceal();
              assertCleared(app);
            });
  }

  @Test
  void soDoThoseOfARowThatTakesLongToClear() throws Exception {
    server.sql(
        """
        CREATE FUNCTION slow() RETURNS trigger LANGUAGE plpgsql AS $$
        BEGIN PERFORM pg_advisory_xact_lock(7); RETURN NEW; END $$;
        CREATE TRIGGER slow BEFORE UPDATE ON gifts FOR EACH ROW EXECUTE FUNCTION slow()""");
    sql(connect("app"), "SELECT pg_advisory_lock(7)");
    assertThat(store.verifier().survey().getFaultsList()).isEmpty();
    fence("ann", 2);
    store.engine().conceal(Duration.ofMillis(500));

    assertFails("40001", app, GIFTS);
    assertFails("40001", app, STATEMENTS);
  }

  @Test
  void anOrdinaryErasureFailsNoRead() throws Exception {
    FutureTask<Boolean> erasure =
        new FutureTask<>(
            () -> {
              fence("ann", 2);
              assertThat(sql(connect("app"), GIFTS)).contains("ann>bo");
              store.engine().conceal(MINUTE);
              return true;
            });
    new Thread(erasure).start();
    while (!erasure.isDone()) {
      assertThat(sql(app, GIFTS)).contains("di>ed").anyMatch(gift -> gift.endsWith(">bo"));
      assertThat(sql(app, STATEMENTS)).hasSize(2);
    }
    erasure.get(1, MINUTES);

    assertCleared(app);
    assertCleared(snapshot());
  }

  @Test
  void noReadIsSparedOnceTheErasureMayHaveBeenAcknowledgedWithNoReport() throws Exception {
    store.engine().revoke();
    fence("ann", 2);
    store.engine().grant(() -> MINUTE);

    assertFails("40001", app, GIFTS);
  }

  @Test
  void norIsACursorThatWasDeclaredBeforeIt() throws Exception {
    sql(app, "BEGIN; DECLARE early CURSOR FOR " + GIFTS);
    completeAnnsErasure();

    assertCleared(app);
    assertFails("40001", app, "FETCH ALL FROM early");
  }

  @Test
  void norIsOneThatWasBeingRead() throws Exception {
    sql(app, "BEGIN; DECLARE early SCROLL CURSOR FOR SELECT * FROM gifts; MOVE ALL FROM early");
    completeAnnsErasure();

    assertFails("40001", app, "FETCH BACKWARD ALL FROM early");
  }

  @Test
  void norOnceAnotherAgentHasTakenOver() throws Exception {
    fence("ann", 2);
    claim();

    assertFails("40001", app, GIFTS);
  }

  @Test
  void norByAReopeningThatFollowsAnUnclearedErasure() throws Exception {
    server.sql(FAULT);
    fence("ann", 2);
    store.engine().conceal(MINUTE);
    fence("ann", 3);

    assertFails("40001", app, GIFTS);
  }

  @Test
  void aKeptRowShowsAndSoDoesOneWrittenSince() throws Exception {
    addAKeptLoan();
    Connection older = snapshot();
    sql(app, "SELECT 1 FROM loans FOR UPDATE");
    server.sql(FAULT);
    fence("ann", 2);
    store.engine().conceal(MINUTE);
    sql(app, "INSERT INTO statements VALUES (1, 'Bo')");

    for (Connection reader : List.of(app, older, snapshot())) {
      assertThat(sql(reader, "SELECT lender FROM loans")).containsExactly("ann");
    }
    assertThat(sql(app, STATEMENTS + " WHERE heading = 'Bo'")).containsExactly("1Bo");
  }

  @Test
  void aKeptRowTakesAnUpdateThatWaitedForAnother() throws Exception {
    addAKeptLoan();
    server.sql(FAULT);
    fence("ann", 2);
    store.engine().conceal(MINUTE);
    String pay = "UPDATE loans SET paid = paid + 1 WHERE borrower = 'bo'";
    sql(app, "BEGIN;" + pay);
    Future<?> second = waiting(connect("app"), pay);

    sql(app, "COMMIT");
    second.get(1, MINUTES);

    assertThat(sql(app, "SELECT paid FROM loans")).containsExactly("2");
  }

  @Test
  void itNoLongerShowsItsErasedOwnerOnceItFallsDue() throws Exception {
    addAKeptLoan();
    fence("ann", 2);
    store.engine().conceal(MINUTE);
    server.sql("UPDATE cenotaph.fence SET erased_at = erased_at - interval '2 years'");

    assertReadFailsOrLacksAnn("SELECT lender FROM loans");
    awaitWithNoSweep(LOANS, ">bo");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norIfItFallsDueAfterTheSweep(boolean reopened) throws Exception {
    addAKeptLoan();
    completeAnnsErasure();
    if (reopened) {
      fence("ann", 3);
      store.engine().conceal(MINUTE);
      save(Positions.of(1, 2));
    }
    assertThat(sql(app, LOANS)).containsExactly("ann>bo");
    server.sql("UPDATE cenotaph.erasure SET at = at - interval '2 years'");
    store.engine().remind(Map.of(1L, 1L));
    assertThat(sql(app, LOANS)).as("while a hold may be on it").containsExactly("ann>bo");
    heedHolds("ann", false);

    assertReadFailsOrLacksAnn("SELECT lender FROM loans");
    awaitWithNoSweep(LOANS, ">bo");
  }

  @Test
  void norDoesAHiddenRowThatGainsALiveOwnerBeforeTheSweep() throws Exception {
    add(
        """
        CREATE TABLE boxes (id int PRIMARY KEY, who text); INSERT INTO boxes VALUES (1, NULL);
        CREATE TABLE letters (sender text, box int); INSERT INTO letters VALUES ('ann', 1)""",
        """
        {"name": "public.boxes", "subject": "who"},
        {"name": "public.letters", "subject": "sender", "owned": {}, "via": {"table": "public.boxes", "on": {"box": "id"}}}""");
    fence("ann", 2);
    store.engine().conceal(MINUTE);

    sql(app, "UPDATE boxes SET who = 'eve'");

    assertReadFailsOrLacksAnn("SELECT sender FROM letters");
    awaitWithNoSweep("SELECT concat(sender, '>', box) FROM letters", ">1");
  }

  @Test
  void aSharedRowOfATableThatIsAttachedLaterDoesNotShowItsErasedOwner() throws Exception {
    Positions earlier = completeAnnsErasure();
    add(
        "CREATE TABLE cards (sender text, receiver text); INSERT INTO cards VALUES ('ann', 'bo')",
        "{\"name\": \"public.cards\", \"subject\": [\"sender\", \"receiver\"], \"owned\": {}}");
    String cards = "SELECT concat(sender, '>', receiver) FROM cards";

    assertFails("40001", app, cards);
    store.engine().commit(earlier);
    assertFails("40001", app, cards);
    assertCleared(app);

    save(Positions.NONE);
    awaitWithNoSweep(cards, ">bo");
  }

  @Test
  void norDoesOneThatArrivesWithAPartition() throws Exception {
    add(
        "CREATE TABLE cards (sender text, receiver text, year int) PARTITION BY LIST (year)",
        "{\"name\": \"public.cards\", \"subject\": [\"sender\", \"receiver\"], \"owned\": {}}");
    completeAnnsErasure();
    server.sql(
        """
        CREATE TABLE old_cards (LIKE cards INCLUDING ALL); INSERT INTO old_cards (sender, receiver, cenotaph_generation, cenotaph_generation_receiver) VALUES ('ann', 'bo', 1, 1);
        ALTER TABLE cards ATTACH PARTITION old_cards DEFAULT""");

    assertFails("40001", app, "TABLE cards");
    assertThat(store.verifier().survey().getFaultsList()).isEmpty();
    assertFails("40001", app, "TABLE cards");
  }

  @Test
  void aCoOwnersNewRowIsReadThroughAReopeningBeforeTheSweep() throws Exception {
    fence("ann", 2);
    store.engine().conceal(MINUTE);
    sql(app, "INSERT INTO statements VALUES (1, 'Bo')");
    fence("ann", 3);
    store.engine().refuseUnconcealed();

    assertThat(sql(app, STATEMENTS)).containsExactlyInAnyOrder("1", "1Bo", "2Di");
  }

  @Test
  void aSweepsTriggerMayReadWhatIsBeingCleared() throws Exception {
    server.sql(
        """
        CREATE FUNCTION tally() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER AS $$
        BEGIN PERFORM count(*) FROM public.gifts; RETURN NEW; END $$;
        ALTER FUNCTION tally OWNER TO app;
        CREATE TRIGGER tally BEFORE UPDATE ON gifts FOR EACH ROW EXECUTE FUNCTION tally()""");
    assertThat(store.verifier().survey().getFaultsList()).isEmpty();
    fence("ann", 2);
    store.engine().refuseUnconcealed();
    assertFails("40001", app, GIFTS);

    sweep("ann", 1000);

    assertCleared(app);
  }

  private void addAKeptLoan() throws Exception {
    add(
        "CREATE TABLE loans (lender text, borrower text, paid int); INSERT INTO loans VALUES ('ann', 'bo', 0)",
        """
        {"name": "public.loans", "subject": ["lender", "borrower"], "owned": {}, "keep": {"for": "1 year", "why": "law"}}""");
  }

  private void assertReadFailsOrLacksAnn(String read) {
    List<String> seen = new ArrayList<>();
    var unused = catchThrowable(() -> seen.addAll(sql(app, read)));

    assertThat(seen).doesNotContain("ann");
  }

  /** Saves this progress, as an agent does that has seen the latest repair. */
  private Positions save(Positions swept) throws Exception {
    long repair = Long.parseLong(server.sql("SELECT repaired_at_ms FROM cenotaph.state").get(0));
    Positions progress = SavedProgress.afterRepair(swept, repair);
    store.engine().commit(progress);
    return progress;
  }

  private Positions completeAnnsErasure() throws Exception {
    erase("ann");
    store.engine().conceal(MINUTE);
    Positions progress = save(Positions.of(1));
    assertThat(server.sql("SELECT cenotaph_private.doubts() IS NULL")).containsExactly("t");
    return progress;
  }

  /** Plays a paused agent. */
  private void awaitWithNoSweep(String read, String... expected) {
    await()
        .atMost(MINUTE)
        .ignoreExceptionsInstanceOf(SQLException.class)
        .untilAsserted(
            () -> {
              store.engine().conceal(MINUTE);
              assertThat(sql(app, read)).containsExactly(expected);
            });
  }

  private static void assertCleared(Connection reader) throws SQLException {
    assertThat(sql(reader, GIFTS)).containsExactlyInAnyOrder(">bo", "di>ed");
    assertThat(sql(reader, STATEMENTS)).containsExactlyInAnyOrder("1", "2Di");
  }

  private Connection snapshot() throws SQLException {
    Connection connection = connect("app");
    sql(connection, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1");
    return connection;
  }
}
