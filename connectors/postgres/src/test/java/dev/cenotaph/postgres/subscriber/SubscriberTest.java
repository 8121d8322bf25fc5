package dev.cenotaph.postgres.subscriber;

import static dev.cenotaph.postgres.TestServer.sql;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.awaitility.Awaitility.await;

import dev.cenotaph.participant.Target;
import dev.cenotaph.postgres.AttachedBank;
import dev.cenotaph.postgres.Subscriber;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A subscriber mirrors its publisher's stamps, and confirms only what the publisher has swept. */
@SuppressWarnings("NullAway.Init") // Set before each test.
class SubscriberTest extends AttachedBank {
  private static final Duration MINUTE = Duration.ofMinutes(1);
  private static final String TABLES =
      """
      CREATE TABLE people (id text PRIMARY KEY, email text UNIQUE); CREATE TABLE mails (id int PRIMARY KEY, email text);
      CREATE TABLE carts (id int PRIMARY KEY, who text); CREATE TABLE items (id int PRIMARY KEY, cart int REFERENCES carts);
      CREATE TABLE trades (id int PRIMARY KEY, buyer text REFERENCES people ON DELETE SET NULL, seller text, state text);
      CREATE TABLE checks (id int PRIMARY KEY, email text, state text)""";
  private static final String RULES =
      """
      {"name": "public.people", "subject": "id"}, {"name": "public.carts", "subject": "who", "moves": true},
      {"name": "public.mails", "via": {"table": "public.people", "on": {"email": "email"}, "reused": "trust"}},
      {"name": "public.items", "via": {"table": "public.carts", "on": {"cart": "id"}}},
      {"name": "public.trades", "subject": ["buyer", "seller"], "owned": {}, "moves": true},
      {"name": "public.checks", "via": {"table": "public.people", "on": {"email": "email"}, "reused": "trust"},
       "keep": {"for": "5 years", "why": "AML"}}""";

  private Subscriber copy;

  @BeforeEach
  void addTables() throws Exception {
    add(TABLES, RULES);
    sql(app, "INSERT INTO people VALUES ('cy', 'cy@old'), ('di', 'di@old')");
    copy = new Subscriber(this, TABLES, RULES);
  }

  @AfterEach
  void unsubscribe() throws Exception {
    copy.close();
  }

  @Test
  void aFirstCopyBringsOwnersThatNoKeyLeadsTo() throws Exception {
    sql(
        app,
        """
        INSERT INTO mails VALUES (1, 'cy@old'), (2, 'di@old'); INSERT INTO checks VALUES (1, 'cy@old'), (2, 'di@old');
        UPDATE people SET email = NULL""");
    erase("cy");
    copy.erase("cy");
    long verifiedSince = copy.store.verifier().survey().getRepairedAtMs();

    copy.subscribe();

    assertThat(sql(copy.app, "SELECT id FROM mails UNION ALL SELECT id FROM checks"))
        .containsExactly("2", "2");
    assertThat(copy.faultDetails()).isEmpty();
    assertThat(copy.store.verifier().survey().getRepairedAtMs()).isGreaterThan(verifiedSince);
    assertThat(copy.sweep("cy", 9)).isZero();
    assertThat(copy.inspect("cy").getRetainedList()).hasSize(1);
    assertThat(copy.export("di")).isEqualTo(export("di"));
  }

  @Test
  void noTableWaitsForAnothersCopyAndNothingIsConfirmedMeanwhile() throws Exception {
    sql(
        app,
        "INSERT INTO carts VALUES (1, 'cy'), (2, 'di'); INSERT INTO items VALUES (1, 1), (2, 2)");
    copy.server.sql(
        """
        CREATE FUNCTION stall() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM pg_advisory_xact_lock(7); RETURN NEW; END';
        CREATE TRIGGER stall BEFORE INSERT ON carts FOR EACH ROW EXECUTE FUNCTION stall();
        ALTER TABLE carts ENABLE ALWAYS TRIGGER stall""");
    copy.fence("cy", 2);
    sql(copy.app, "SELECT pg_advisory_lock(7)");

    try {
      copy.subscribe("TABLES IN SCHEMA public, TABLE cenotaph.swept");
      await().atMost(MINUTE).until(() -> copy.server.sql("TABLE items").size() == 2);

      assertThat(sql(copy.app, "SELECT id FROM items")).containsExactly("2");
      assertThat(copy.faultDetails()).singleElement().asString().contains("first copy");
      assertThat(copy.server.sql("SELECT sync_error_count FROM pg_stat_subscription_stats"))
          .containsExactly("0");
    } finally {
      sql(copy.app, "SELECT pg_advisory_unlock(7)");
    }
  }

  @Test
  void itClosesWhileItMayLackAMoveToAnErasedSubject() throws Exception {
    sql(app, "INSERT INTO carts VALUES (1, 'guest'), (2, 'di')");
    copy.subscribe();
    copy.pause();
    sql(app, "UPDATE carts SET who = 'cy' WHERE id = 1");
    for (AttachedBank bank : List.of(this, copy)) {
      bank.fence("cy", 2);
      bank.store.engine().refuseUnconcealed();
    }
    copy.store.engine().grant(() -> MINUTE);
    assertFails("CE002", copy.app, "TABLE carts");

    copy.catchUp();
    copy.store.engine().grant(() -> MINUTE);

    assertThat(sql(copy.app, "SELECT id FROM carts")).containsExactly("2");
  }

  @Test
  void itNamesATableWithRowsThatItsPublisherNoLongerHas() throws Exception {
    copy.subscribe();
    copy.plant("carts (id, who, cenotaph_generation)", "(1, 'cy', 1)");
    erase("cy");
    copy.catchUp();

    assertThatIOException()
        .isThrownBy(() -> copy.erase("cy"))
        .withMessageContaining("public.carts has rows");
  }

  @Test
  void itConfirmsOnlyAfterThePublishersSweepThoughItHasNoRowYet() throws Exception {
    copy.subscribe();
    sql(app, "BEGIN; INSERT INTO carts VALUES (1, 'ed')");
    fence("ed", 2);
    copy.fence("ed", 2);
    assertWaitsFor("ed");
    sql(app, "COMMIT");
    copy.catchUp();
    assertThat(sql(copy.app, "TABLE carts")).isEmpty();
    assertWaitsFor("ed");

    assertThat(sweep("ed", 9)).isOne();
    copy.catchUp();

    assertThat(List.of(copy.sweep("ed", 9), copy.left("ed"))).containsOnly(0L);
    assertThat(copy.server.sql("TABLE carts")).isEmpty();
  }

  @Test
  void anEarlierErasuresMarkerDoesNotDoForALaterOne() throws Exception {
    copy.subscribe();
    eraseInBoth("ed");

    copy.fence("ed", 3);
    copy.fence("ed", 4);

    assertWaitsFor("ed");
    assertThat(copy.store.engine().sweep(List.of(new Target("ed", 2)), 9)).containsExactly(0);
    assertThat(copy.server.sql("SELECT count(*) FROM cenotaph.swept WHERE length(marker) = 32"))
        .containsExactly("1");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO carts VALUES (2, 'cy'); INSERT INTO items VALUES (2, 2); UPDATE carts SET who = 'di'",
        "UPDATE carts SET who = 'di'",
        "INSERT INTO carts VALUES (2, NULL); UPDATE carts SET who = 'cy'",
        "UPDATE people SET email = 'cy@new' WHERE id = 'cy'; INSERT INTO mails VALUES (2, 'cy@new')",
        "UPDATE people SET email = NULL; INSERT INTO people VALUES ('ed', 'cy@old'); UPDATE carts SET who = 'di'",
        "UPDATE checks SET state = 'paid'; UPDATE trades SET state = 'paid'",
        "INSERT INTO trades VALUES (2, 'cy'); UPDATE trades SET seller = 'di'",
        "UPDATE trades SET buyer = 'di'",
        "DELETE FROM people WHERE id = 'cy'"
      })
  void oneThatLagsOverAnErasureHidesTheSubjectAndEndsEqual(String waiting) throws Exception {
    copy.subscribe();
    sql(
        app,
        """
        INSERT INTO carts VALUES (1, 'cy'); INSERT INTO items VALUES (1, 1); INSERT INTO mails VALUES (1, 'cy@old');
        INSERT INTO checks VALUES (1, 'cy@old'); INSERT INTO trades VALUES (1, 'cy', 'di')""");
    copy.catchUp();
    copy.pause();
    for (String transaction : waiting.split(";", -1)) {
      sql(app, transaction);
    }

    fence("cy", 2);
    copy.fence("cy", 2);
    copy.store.engine().conceal(MINUTE);
    assertFails("CE002", copy.app, "TABLE items");
    // It would hide the subject even with a lease, as one whose rows cannot move has.
    copy.server.sql(
        "SELECT setval('cenotaph.lease', cenotaph.epoch() + cenotaph.now_ms() + 60000)");
    assertThat(sql(copy.app, "SELECT id FROM items UNION ALL SELECT id FROM mails")).isEmpty();
    assertFails("40001", copy.app, "TABLE trades");
    assertWaitsFor("cy");
    copy.catchUp();
    for (String table : List.of("people", "mails", "carts", "items", "checks")) {
      assertThat(sql(copy.app, rows(table))).isEqualTo(sql(app, rows(table)));
    }

    sweep("cy", 100);
    copy.catchUp();

    assertThat(List.of(copy.sweep("cy", 100), copy.left("cy"))).containsOnly(0L);
    for (String table : List.of("people", "mails", "carts", "items", "checks", "trades")) {
      assertThat(copy.server.sql(rows(table))).isEqualTo(server.sql(rows(table)));
      assertThat(sql(copy.app, rows(table))).isEqualTo(sql(app, rows(table)));
    }
  }

  @Test
  void aReopenedSubjectsRowsArriveWithTheirGeneration() throws Exception {
    copy.subscribe();
    eraseInBoth("cy");
    fence("cy", 3);
    sql(
        app,
        "SELECT cenotaph.carry('cy', 3); INSERT INTO carts VALUES (1, 'cy'); INSERT INTO items VALUES (1, 1)");
    copy.catchUp();

    copy.fence("cy", 3);

    assertThat(sql(copy.app, "SELECT id FROM items")).containsExactly("1");
    assertThat(copy.faultDetails()).isEmpty();
  }

  @Test
  void aDisabledSubscriptionIsNamedUntilItIsDroppedAndItsOwnAppsAreJudged() throws Exception {
    copy.subscribe();
    copy.pause();
    copy.fence("cy", 2);

    assertThatIOException()
        .isThrownBy(() -> copy.sweep("cy", 9))
        .withMessageContaining("subscription s, which is disabled");
    assertFails("CE001", copy.app, "INSERT INTO carts VALUES (1, 'cy')");
    copy.server.sql("DROP SUBSCRIPTION s");

    assertThat(copy.sweep("cy", 9)).isOne();
  }

  @Test
  void itSweepsTheTablesThatAreItsOwn() throws Exception {
    copy.subscribe();
    copy.add(
        "CREATE TABLE scores (who text); INSERT INTO scores VALUES ('cy')",
        "{\"name\": \"public.scores\", \"subject\": \"who\"}");

    eraseInBoth("cy");

    assertThat(copy.server.sql("TABLE scores")).isEmpty();
    assertThat(copy.faultDetails()).isEmpty();
  }

  @Test
  void oneOfThemThatJoinsASubscribedTableIsAFault() throws Exception {
    copy.subscribe();

    copy.add(
        "CREATE TABLE scores (cart int)",
        """
        {"name": "public.scores", "via": {"table": "public.carts", "on": {"cart": "id"}}}""");

    assertThat(copy.faultDetails()).singleElement().asString().contains("scores", "carts");
  }

  @Test
  void aPublicationThatLacksTheMarkersIsAFault() throws Exception {
    copy.subscribe("TABLES IN SCHEMA public");
    copy.catchUp();
    assertThat(copy.faultDetails()).singleElement().asString().contains("cenotaph.swept");

    server.sql("ALTER PUBLICATION p ADD TABLE cenotaph.swept");
    copy.server.sql("ALTER SUBSCRIPTION s REFRESH PUBLICATION");
    copy.catchUp();

    assertThat(copy.faultDetails()).isEmpty();
  }

  @Test
  void soIsOneThatHasTheRestOfTheFence() throws Exception {
    copy.subscribe("TABLES IN SCHEMA public, TABLE cenotaph.swept, cenotaph.reminder");
    copy.catchUp();

    assertThat(copy.faultDetails()).singleElement().asString().contains("cenotaph.reminder");
  }

  @Test
  void aTableWithNoPrimaryKeyLosesNoUpdate() throws Exception {
    String gifts = "CREATE TABLE gifts (sender text, receiver text, state text)";
    String rule =
        "{\"name\": \"public.gifts\", \"subject\": [\"sender\", \"receiver\"], \"owned\": {}}";
    add(
        gifts + "; ALTER TABLE gifts REPLICA IDENTITY FULL; INSERT INTO gifts VALUES ('cy', 'di')",
        rule);
    copy.add(gifts, rule);
    copy.subscribe();
    copy.pause();
    sql(app, "UPDATE gifts SET state = 'opened'");
    copy.fence("cy", 2);
    copy.store.engine().conceal(MINUTE);

    erase("cy");
    copy.catchUp();
    copy.store.engine().grant(() -> MINUTE);

    assertThat(sql(copy.app, "SELECT concat(sender, state) FROM gifts")).containsExactly("opened");
  }

  private void eraseInBoth(String subject) throws Exception {
    erase(subject);
    copy.catchUp();
    copy.erase(subject);
  }

  private void assertWaitsFor(String subject) {
    assertThatIOException()
        .isThrownBy(() -> copy.sweep(subject, 9))
        .withMessageContaining("Waiting for the subscription s");
  }

  private static String rows(String table) {
    return "SELECT to_jsonb(t) FROM " + table + " t ORDER BY id";
  }

  @Test
  void itsOwnTriggerMayWriteItsOwnTableEvenForAnErasedSubject() throws Exception {
    copy.add(
        """
        CREATE TABLE activity (who text);
        CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO public.activity VALUES (NEW.who); RETURN NULL; END';
        CREATE TRIGGER note AFTER INSERT ON carts FOR EACH ROW EXECUTE FUNCTION note(); ALTER TABLE carts ENABLE ALWAYS TRIGGER note""",
        "{\"name\": \"public.activity\", \"subject\": \"who\"}");
    copy.subscribe();
    copy.pause();
    sql(app, "INSERT INTO carts VALUES (1, 'cy'), (2, 'di')");
    copy.fence("cy", 2);
    erase("cy");

    copy.catchUp();

    assertThat(sql(copy.app, "TABLE activity")).containsExactly("di");
    assertThat(copy.sweep("cy", 9)).isOne();
    assertThat(copy.left("cy")).isZero();
  }
}
