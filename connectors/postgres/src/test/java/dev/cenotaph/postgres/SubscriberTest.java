package dev.cenotaph.postgres;

import static dev.cenotaph.core.KnownBug.expectedToFail;
import static dev.cenotaph.postgres.TestServer.sql;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import dev.cenotaph.protocol.v1.StoreFault;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A logical subscriber gives rows the owners that they have on its publisher. */
class SubscriberTest extends SubscribedBank {
  /** Holds up a table's copy while the advisory lock 7 is taken. */
  private static final String STALL =
      """
      CREATE FUNCTION stall() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM pg_advisory_xact_lock(7); RETURN NEW; END';
      CREATE TRIGGER stall BEFORE INSERT ON %1$s FOR EACH ROW EXECUTE FUNCTION stall(); ALTER TABLE %1$s ENABLE ALWAYS TRIGGER stall""";

  @Test
  void aSharedRowKeepsTheOwnerThatAKeysActionCutsOffButNotOneThatTheAppDoes() throws Exception {
    publish("INSERT INTO trades VALUES (1, 'cy', 'di'), (2, 'cy', 'di')");
    publish("UPDATE trades SET buyer = NULL WHERE id = 2; DELETE FROM people WHERE id = 'cy'");

    eraseOnceCaughtUp("di");
    assertThat(sql(app, "SELECT id FROM trades")).containsExactly("1");
    eraseOnceCaughtUp("cy");
    assertThat(server.sql("TABLE trades")).isEmpty();
  }

  @Test
  void rowsThatOneTransactionReplacesStayWithTheirKeysFormerHolder() throws Exception {
    publish("INSERT INTO mails VALUES (1, 'cy@old'); UPDATE people SET email = NULL");
    publish("DELETE FROM mails; INSERT INTO mails VALUES (1, 'cy@old')");

    eraseOnceCaughtUp("cy");

    assertThat(server.sql("TABLE mails")).isEmpty();
  }

  @Test
  void aRowWhoseParentIsYetToBeCopiedIsHiddenAndEveryErasureIsVerifiedAgain() throws Exception {
    erase("ed");
    long verifiedSince = store.verifier().survey().getRepairedAtMs();
    publisher.sql(
        """
        CREATE TABLE pots (id int, who text); CREATE TABLE moves (pot int);
        INSERT INTO pots VALUES (1, 'ed'), (2, 'di'); INSERT INTO moves VALUES (1), (2)""");
    add(
        "CREATE TABLE pots (id int, who text); CREATE TABLE moves (pot int);"
            + STALL.formatted("pots"),
        """
        {"name": "public.pots", "subject": "who"},
        {"name": "public.moves", "via": {"table": "public.pots", "on": {"pot": "id"}}}""");
    sql(app, "SELECT pg_advisory_lock(7)");
    try {
      server.sql("ALTER SUBSCRIPTION s REFRESH PUBLICATION");
      await().atMost(Duration.ofMinutes(1)).until(() -> !server.sql("TABLE moves").isEmpty());

      assertThat(sql(app, "TABLE moves")).isEmpty();
      assertThat(store.verifier().survey().getFaultsList())
          .singleElement()
          .matches(fault -> fault.getMayHoldErasedRows() && fault.getName().equals("s"));
      verifiedSince = Math.max(verifiedSince, store.verifier().survey().getRepairedAtMs());
    } finally {
      sql(app, "SELECT pg_advisory_unlock(7)");
    }
    await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> store.verifier().survey().getFaultsList().isEmpty());

    assertThat(store.verifier().survey().getRepairedAtMs()).isGreaterThan(verifiedSince);
    assertThat(sql(app, "TABLE moves")).containsExactly("2");
    assertThat(left("ed")).isEqualTo(1);
    sweepOnceCaughtUp("ed");
  }

  @Test
  void aCopiedRowOfAnErasedOwnerStaysForALiveOneWhoIsCopiedLater() throws Exception {
    erase("ed");
    erase("flo");
    String tables =
        "CREATE TABLE shops (id int, who text); CREATE TABLE orders (buyer text, shop int);";
    publisher.sql(
        tables
            + "INSERT INTO shops VALUES (1, 'di'), (2, 'flo'), (3, NULL); INSERT INTO orders VALUES ('ed', 1), ('ed', 2), ('ed', 3)");
    add(
        tables + STALL.formatted("shops"),
        """
        {"name": "public.shops", "subject": "who"},
        {"name": "public.orders", "subject": "buyer", "via": {"table": "public.shops", "on": {"shop": "id"}}}""");
    String failed = "SELECT sum(sync_error_count) FROM pg_stat_subscription_stats";
    List<String> failedBefore = server.sql(failed);
    sql(app, "SELECT pg_advisory_lock(7)");
    try {
      server.sql("ALTER SUBSCRIPTION s REFRESH PUBLICATION");
      await().atMost(Duration.ofMinutes(1)).until(() -> !server.sql(failed).equals(failedBefore));
      String idleSlots = "SELECT 1 FROM pg_replication_slots WHERE NOT active";
      Throwable noneIsKept =
          catchThrowable(
              () ->
                  await()
                      .atMost(Duration.ofMinutes(1))
                      .until(() -> !publisher.sql(idleSlots).isEmpty()));
      expectedToFail("pg8-4", () -> assertThat(noneIsKept).isNotNull());
      assertThat(sql(app, "SELECT shop FROM orders")).isEmpty();
    } finally {
      sql(app, "SELECT pg_advisory_unlock(7)");
    }
    awaitCopies("true");

    assertThat(faults()).isEmpty();
    assertThat(sql(app, "SELECT concat(buyer, shop) FROM orders")).containsExactly("1");
    assertThat(server.sql("SELECT concat(buyer, shop) FROM orders")).containsExactly("1");
  }

  @Test
  void aCopiedRowWhoseOwnerOnlyThePublisherKnowsIsHiddenUntilItIsDeleted() throws Exception {
    copyLetters("");

    assertThat(sql(app, "SELECT email FROM letters")).containsExactly("di@old");
    assertThat(faults()).singleElement().asString().contains("letters", "leads to no owner");
    assertThat(sql(app, "SELECT email FROM letters")).containsExactly("di@old");

    server.sql("DELETE FROM letters WHERE email = 'left'");
    add("", "");
    assertThat(faults()).isEmpty();
  }

  /** Nobody has been erased, so whoever had that key on the publisher is live. */
  @Test
  void suchARowShowsIfItsOwnerIsLive() throws Exception {
    copyLetters("");

    List<String> seen = sql(app, "SELECT email FROM letters");

    expectedToFail("pg8-4", () -> assertThat(seen).contains("left"));
  }

  @Test
  void anErasedOnesKeptRowStaysHiddenIfTheSubscriptionGoesBeforeAnAgentLooks() throws Exception {
    erase("ed");
    copyLetters(", \"keep\": {\"for\": \"5 years\", \"why\": \"law\"}");
    publisher.sql("ALTER PUBLICATION p RENAME TO whole; CREATE PUBLICATION p");
    server.sql("ALTER SUBSCRIPTION s REFRESH PUBLICATION");

    List<String> seen = sql(app, "SELECT email FROM letters");

    assertThat(seen).doesNotContain("left");
    assertThat(faults()).singleElement().asString().contains("letters", "after an erasure");
  }

  @Test
  void keptRowsThatAreCopiedAfterAnErasureAreHiddenUntilTheTableIsAccepted() throws Exception {
    erase("ed");
    copyLetters(", \"keep\": {\"for\": \"5 years\", \"why\": \"law\"}");

    assertThat(sql(app, "SELECT email FROM letters")).isEmpty();
    assertThat(faults()).singleElement().asString().contains("letters", "after an erasure");
    assertThat(sql(app, "SELECT email FROM letters")).isEmpty();

    server.sql("DELETE FROM letters WHERE email = 'left'");
    new Attachment(
            new PostgresConfig(
                config.url(),
                config.tables(),
                config.impersonal(),
                List.of("public.letters"),
                true))
        .attach();
    store.engine().grant(() -> Duration.ofMinutes(1));
    assertThat(faults()).isEmpty();
    assertThat(sql(app, "SELECT email FROM letters")).containsExactly("di@old");
  }

  private void copyLetters(String moreRules) throws Exception {
    String table = "CREATE TABLE letters (email text)";
    publisher.sql(table + "; INSERT INTO letters VALUES ('left'), ('di@old')");
    add(
        table,
        """
        {"name": "public.letters", "via": {"table": "public.people", "on": {"email": "email"}}%s}"""
            .formatted(moreRules));
    server.sql("ALTER SUBSCRIPTION s REFRESH PUBLICATION");
    awaitCopies("true");
  }

  private void awaitCopies(String which) {
    String left = "SELECT 1 FROM pg_subscription_rel WHERE srsubstate <> 'r' AND " + which;
    await()
        .atMost(Duration.ofMinutes(1))
        .until(
            () -> {
              stir();
              return server.sql(left).isEmpty();
            });
  }

  private List<String> faults() throws Exception {
    return store.verifier().survey().getFaultsList().stream().map(StoreFault::getDetail).toList();
  }

  @Test
  void aRowWithNoGenerationIsNewOnlyAfterOneThatStatesIt() throws Exception {
    for (String subject : List.of("ed", "flo")) {
      erase(subject);
      fence(subject, 3);
    }
    long verifiedSince = store.verifier().survey().getRepairedAtMs();

    publish(
        """
        INSERT INTO visits VALUES (1, 'ed'); INSERT INTO people VALUES ('ed', NULL, 3), ('flo', NULL, 3);
        INSERT INTO visits VALUES (2, 'flo')""");

    assertThat(sql(app, "SELECT who FROM visits")).containsExactly("flo");
    assertThat(server.sql("SELECT subject FROM cenotaph.undated")).containsExactly("ed");
    assertThat(store.verifier().survey().getRepairedAtMs()).isGreaterThan(verifiedSince);
    server.sql("SELECT cenotaph.rows_are_new('visits', 'ed')");
    assertThat(sql(app, "SELECT who FROM visits")).containsExactlyInAnyOrder("ed", "flo");
  }
}
