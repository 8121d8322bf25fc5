package dev.cenotaph.postgres;

import static dev.cenotaph.core.KnownBug.expectedToFail;
import static dev.cenotaph.postgres.TestServer.sql;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.catchIOException;
import static org.awaitility.Awaitility.await;

import java.sql.Connection;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Changes that were committed on the publisher before an erasure, and arrive after it. */
class LaggingSubscriberTest extends SubscribedBank {
  private static final String GIFT_WITH_GENERATIONS =
      """
      ALTER TABLE gifts ADD cenotaph_generation bigint DEFAULT 1, ADD cenotaph_generation_receiver bigint DEFAULT 1;
      INSERT INTO gifts VALUES ('cy', 'di', 'sent')""";

  @Test
  void aRowUnderAKeyThatAnErasedSubjectTookInAWaitingUpdateIsHidden() throws Exception {
    eraseBehind(
        "UPDATE people SET email = 'cy@new' WHERE id = 'cy'",
        "INSERT INTO mails VALUES (1, 'cy@new')");

    assertThat(sql(app, "SELECT email FROM mails")).isEmpty();
    sweepOnceCaughtUp("cy");
    publish("INSERT INTO mails VALUES (2, 'cy@new')");
    assertThat(server.sql("TABLE mails")).isEmpty();
  }

  @Test
  void aRowThatAWaitingUpdateHandsToALiveSubjectIsTheirs() throws Exception {
    publish("INSERT INTO visits VALUES (1, 'cy'), (2, 'cy')");

    eraseBehind("UPDATE visits SET id = id + 10", "UPDATE visits SET who = 'di' WHERE id = 11");

    assertThat(sql(app, "SELECT who FROM visits")).containsExactly("di");
    sweepOnceCaughtUp("cy");
    assertThat(server.sql("SELECT id FROM visits")).containsExactly("11");
  }

  @Test
  void andSoAreTheRowsThatJoinIt() throws Exception {
    feedCarts();
    publish(
        "INSERT INTO carts VALUES (1, 'cy'), (2, 'cy'); INSERT INTO items VALUES (1, 1), (2, 2), (3, 2)");

    eraseBehind(
        "UPDATE carts SET who = 'di' WHERE id = 1", "UPDATE items SET cart = 1 WHERE id = 2");
    sweepOnceCaughtUp("cy");

    assertThat(sql(app, "SELECT id FROM items")).containsExactlyInAnyOrder("1", "2");
    eraseOnceCaughtUp("di");
    assertThat(server.sql("TABLE items")).isEmpty();
  }

  @Test
  void aRowThatAWaitingUpdateSharesWithALiveSubjectLosesItsErasedOwner() throws Exception {
    feed(
        "CREATE TABLE gifts (id int PRIMARY KEY, sender text, receiver text)",
        "{\"name\": \"public.gifts\", \"subject\": [\"sender\", \"receiver\"]}");
    publish("INSERT INTO gifts VALUES (1, 'cy'); INSERT INTO trades VALUES (1, 'cy')");

    eraseBehind("UPDATE gifts SET receiver = 'di'; UPDATE trades SET seller = 'di'");

    assertThat(sql(app, "SELECT concat(sender, receiver) FROM gifts")).containsExactly("di");
    assertThat(sql(app, "SELECT concat(buyer, seller) FROM trades")).containsExactly("di");
  }

  @Test
  void theSweepWaitsForAWorkerThatIsHeldUp() throws Exception {
    publish("INSERT INTO visits VALUES (1, 'cy')");
    Connection admin = connect("postgres");
    sql(admin, "BEGIN; LOCK reference.marks IN SHARE MODE");
    try {
      publisher.sql("INSERT INTO reference.marks VALUES (0)");
      publisher.sql("UPDATE visits SET who = 'bo'");
      fence("cy", 2);
      for (int i = 0; i < 5; i++) {
        stir();
        assertThatIOException()
            .isThrownBy(() -> sweep("cy", 9))
            .withMessageContaining("subscription s to catch up");
      }
    } finally {
      sql(admin, "ROLLBACK");
    }

    sweepOnceCaughtUp("cy");

    assertThat(sql(app, "SELECT who FROM visits")).containsExactly("bo");
  }

  @Test
  void aDisabledSubscriptionHoldsUpOnlyThoseWithRowsAndOnlyUntilItIsDropped() throws Exception {
    disable();
    fence("cy", 2);

    assertThatIOException()
        .isThrownBy(() -> sweep("cy", 9))
        .withMessageContaining("subscription s, which is disabled");
    assertThat(sql(app, "SELECT id FROM people")).containsExactly("di");
    assertFails("CE001", app, "INSERT INTO visits VALUES (1, 'cy')");
    erase("ed");

    server.sql("DROP SUBSCRIPTION s");
    assertThat(sweep("cy", 9)).isEqualTo(1);
  }

  @Test
  void anIdlePublisherEndsTheWaitByAnsweringPings() throws Exception {
    server.sql("ALTER SYSTEM SET wal_receiver_timeout = '4s'");
    try {
      server.sql("SELECT pg_reload_conf()");
      fence("cy", 2);

      awaitSweep("cy");
    } finally {
      server.sql("ALTER SYSTEM RESET wal_receiver_timeout");
      server.sql("SELECT pg_reload_conf()");
    }
  }

  @Test
  void aKeyThatAWaitingUpdateFreesStopsNeitherTheSubscriptionNorTheSweep() throws Exception {
    feed(
        "CREATE TABLE bills (id int PRIMARY KEY, who text, phone text UNIQUE)",
        "{\"name\": \"public.bills\", \"subject\": \"who\", \"anonymize\": [\"phone\"]}");
    publish("INSERT INTO bills VALUES (1, 'cy', 'a'), (2, 'cy', 'b'), (3, 'cy', 'c')");

    eraseBehind(
        "UPDATE bills SET phone = 'z' WHERE id = 1",
        "UPDATE bills SET who = NULL, phone = NULL WHERE id = 2",
        "UPDATE bills SET who = NULL WHERE id = 3",
        "INSERT INTO bills VALUES (4, 'di', 'a'), (5, 'di', 'b')");

    assertThat(sql(app, "SELECT phone FROM bills WHERE phone IS NOT NULL"))
        .containsExactlyInAnyOrder("a", "b");
    sweepOnceCaughtUp("cy");
  }

  @Test
  void aSweepThatTheSubscriptionNeedsGoesAhead() throws Exception {
    stallOnAKeyOfCy();

    awaitSweep("cy");

    publish("SELECT 1");
    assertThat(sql(app, "SELECT id FROM people")).containsExactlyInAnyOrder("di", "ed");
    assertThat(server.sql("TABLE mails")).isEmpty();
  }

  @Test
  void aKeptRowNoLongerChangesOnceItsOwnerIsSwept() throws Exception {
    feed(
        "CREATE TABLE checks (id int PRIMARY KEY, who text, note text)",
        """
        {"name": "public.checks", "subject": "who", "keep": {"for": "5 years", "why": "AML"}}""");
    publish("INSERT INTO checks VALUES (1, 'cy', 'first')");
    eraseBehind("UPDATE checks SET note = 'waiting'");
    sweepOnceCaughtUp("cy");

    publish("UPDATE checks SET note = 'stale'; UPDATE checks SET who = 'di'");

    assertThat(server.sql("SELECT who || ' ' || note FROM checks")).containsExactly("cy waiting");
  }

  @Test
  void itDoesChangeThoughItsOwnerHasBeenTakenOutOfASharedRow() throws Exception {
    feed(
        "CREATE TABLE bills (id int PRIMARY KEY, who text, state text)",
        """
        {"name": "public.bills", "subject": "who", "keep": {"for": "5 years", "why": "tax"}}""");
    publish(
        "INSERT INTO bills VALUES (1, 'cy', 'draft'); INSERT INTO trades VALUES (1, 'cy', 'di')");

    concealBehind("UPDATE bills SET state = 'paid'");

    assertThat(server.sql("SELECT state FROM bills")).containsExactly("paid");
  }

  @Test
  void aWaitingUpdateFindsASharedRowByAllItsColumns() throws Exception {
    feed(
        "CREATE TABLE gifts (sender text, receiver text, state text, id serial); ALTER TABLE gifts REPLICA IDENTITY FULL",
        "{\"name\": \"public.gifts\", \"subject\": [\"sender\", \"receiver\"]}");
    publish(GIFT_WITH_GENERATIONS);

    concealBehind("UPDATE gifts SET state = 'opened'");
    assertThat(store.verifier().survey().getFaultsList().toString())
        .contains("gifts", "primary key");
    assertFails("40001", app, "SELECT sender FROM gifts");
    server.sql("ALTER TABLE gifts ADD PRIMARY KEY (id)");
    store.engine().conceal(Duration.ofMinutes(1));

    assertThat(store.verifier().survey().getFaultsList()).isEmpty();
    sweepOnceCaughtUp("cy");
    assertThat(sql(app, "SELECT concat(sender, state) FROM gifts")).containsExactly("opened");
  }

  @Test
  void aColumnThatTheFenceAddsToSuchATableIsAFaultToo() throws Exception {
    feed(
        "CREATE TABLE hats (id int, who text, state text); ALTER TABLE hats REPLICA IDENTITY FULL",
        "{\"name\": \"public.hats\", \"subject\": \"who\"}");
    publish("INSERT INTO hats VALUES (1, 'di', 'sent'); UPDATE hats SET state = 'lost'");
    assertThat(sql(app, "SELECT state FROM hats")).containsExactly("sent");
    assertThat(store.verifier().survey().getFaultsList().toString())
        .contains("hats", "primary key");

    server.sql("ALTER TABLE hats ADD PRIMARY KEY (id)");
    publish("UPDATE hats SET state = 'worn'");

    assertThat(sql(app, "SELECT state FROM hats")).containsExactly("worn");
    assertThat(store.verifier().survey().getFaultsList()).isEmpty();
  }

  @Test
  void evenIfOnlyThePublishersTableSaysSo() throws Exception {
    feed(
        "CREATE TABLE gifts (sender text, receiver text, state text)",
        "{\"name\": \"public.gifts\", \"subject\": [\"sender\", \"receiver\"]}");
    publish("ALTER TABLE gifts REPLICA IDENTITY FULL;" + GIFT_WITH_GENERATIONS);
    publish("UPDATE gifts SET state = 'delivered'");
    assertThat(sql(app, "SELECT state FROM gifts")).containsExactly("delivered");

    concealBehind("UPDATE gifts SET state = 'opened'");
    List<String> seen = sql(app, "SELECT state FROM gifts");

    expectedToFail("conn6-2", () -> assertThat(seen).containsExactly("opened"));
  }

  @Test
  void aRowWhoseInsertWaitsTooReachesTheLiveSubjectThatItIsHandedTo() throws Exception {
    eraseBehind("INSERT INTO visits VALUES (1, 'cy')", "UPDATE visits SET who = 'di'");
    List<String> seen = sql(app, "SELECT who FROM visits");

    expectedToFail("conn6-2", () -> assertThat(seen).containsExactly("di"));
  }

  @Test
  void aRowThatAWaitingUpdateHandsToAnErasedSubjectIsHidden() throws Exception {
    publish("INSERT INTO visits VALUES (1, NULL)");
    eraseBehind("UPDATE visits SET who = 'cy'");
    List<String> seen = sql(app, "SELECT id FROM visits");

    expectedToFail("conn6-2", () -> assertThat(seen).isEmpty());
  }

  @Test
  void anUpdateThatWaitsBehindAWriteWhichNeedsTheSweepIsApplied() throws Exception {
    publish("INSERT INTO visits VALUES (1, 'cy')");
    stallOnAKeyOfCy("UPDATE visits SET who = 'di'");
    awaitSweep("cy");
    publish("SELECT 1");
    List<String> seen = sql(app, "SELECT who FROM visits");

    expectedToFail("conn6-2", () -> assertThat(seen).containsExactly("di"));
  }

  private void stallOnAKeyOfCy(String... later) throws Exception {
    publish("INSERT INTO mails VALUES (1, 'cy@old')");
    disable();
    publisher.sql(
        """
        UPDATE people SET email = NULL WHERE id = 'cy'; INSERT INTO people VALUES ('ed', 'cy@old')""");
    for (String transaction : later) {
      publisher.sql(transaction);
    }
    fence("cy", 2);
    server.sql("ALTER SUBSCRIPTION s ENABLE");
  }

  /** Fences cy and tries to sweep while these transactions wait, and then lets them through. */
  private void eraseBehind(String... transactions) throws Exception {
    disable();
    for (String transaction : transactions) {
      publisher.sql(transaction);
    }
    fence("cy", 2);
    var unused = catchIOException(() -> sweep("cy", 10_000));
    server.sql("ALTER SUBSCRIPTION s ENABLE");
    publish("SELECT 1");
  }

  /** The same, but cy is only taken out of shared rows. */
  private void concealBehind(String transaction) throws Exception {
    disable();
    publisher.sql(transaction);
    fence("cy", 2);
    store.engine().conceal(Duration.ofMinutes(1));
    server.sql("ALTER SUBSCRIPTION s ENABLE");
    publish("SELECT 1");
  }

  private void awaitSweep(String subject) {
    await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> catchIOException(() -> sweep(subject, 10_000)) == null && left(subject) == 0);
  }

  private void disable() throws Exception {
    server.sql("ALTER SUBSCRIPTION s DISABLE");
    await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> server.sql("SELECT pid FROM pg_stat_subscription WHERE pid > 0").isEmpty());
  }

  private void feedCarts() throws Exception {
    feed(
        "CREATE TABLE carts (id int PRIMARY KEY, who text); CREATE TABLE items (id int PRIMARY KEY, cart int REFERENCES carts)",
        """
        {"name": "public.carts", "subject": "who"},
        {"name": "public.items", "via": {"table": "public.carts", "on": {"cart": "id"}}}""");
  }

  private void feed(String tables, String entries) throws Exception {
    publisher.sql(tables);
    add(tables, entries);
    server.sql("ALTER SUBSCRIPTION s REFRESH PUBLICATION WITH (copy_data = false)");
  }
}
