package dev.cenotaph.postgres.upgrade;

import static dev.cenotaph.postgres.TestServer.sql;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.cenotaph.participant.Target;
import dev.cenotaph.postgres.AttachedBank;
import dev.cenotaph.postgres.TestServer;
import dev.cenotaph.postgres.attach.Attachment;
import dev.cenotaph.postgres.model.PostgresConfig;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An upgrade that would have to guess changes nothing, and says how to go on. */
class UpgradeRefusalsTest extends OldShop {
  private static final String MENTION =
      """
      {"name": "public.transfers", "subject": "receiver", "reference": "sender"}""";

  /**
   * Release 0.3.0 took the referrer for an owner, and a comment on currency 1 for one on profile 1.
   */
  private static final String MENTIONS =
      """
      [{"name": "public.users", "subject": "id"},
      {"name": "public.profiles", "subject": "person", "reference": "referrer"},
      {"name": "public.photos", "via": {"table": "public.profiles", "on": {"profile": "id"}}},
      {"name": "public.tags", "via": {"table": "public.photos", "on": {"photo": "id"}}},
      {"name": "public.comments", "via": {"table": "public.profiles", "on": {"object_id": "id"}, "where": {"kind": "profile"}}}]""";

  /**
   * Release 0.2.0 erased Ann, Di and Ed, who have kept rows, and erased and reopened Cy. Then two
   * of its bugs struck: Flo took Di's address and got her kept order, and a change of type made it
   * forget Ed's phone number and left Cy's history undated.
   */
  private static final String WITH_FAULTS =
      """
      [{"name": "public.users", "subject": "id"},
      {"name": "public.logins", "via": {"table": "public.users", "on": {"email": "email"}, "reused": "trust"}},
      {"name": "public.orders", "via": {"table": "public.users", "on": {"email": "email"}, "reused": "trust"}},
      {"name": "public.invoices", "via": {"table": "public.orders", "on": {"order_id": "id"}}, %1$s},
      {"name": "public.calls", "via": {"table": "public.users", "on": {"phone": "phone"}, "reused": "trust"}, %1$s},
      {"name": "public.bills", "subject": "customer", "anonymize": ["payer"]},
      {"name": "public.history", "subject": "customer"}]"""
          .formatted("\"keep\": {\"for\": \"500 years\", \"why\": \"tax\"}");

  @Test
  void theOlderReleasesFileIsAskedAboutEachChoiceInTurn() throws Exception {
    load("format-3", oldEntries());
    assertRefused("public.addresses", "\"owned\"");

    load(3);
    config =
        listing(
            """
        {"name": "public.mails", "via": {"table": "public.people", "on": {"sent_to": "email"}}}""");
    assertRefused("public.mails", "\"reused\"");

    load(3);
    config =
        listing(
            """
        {"name": "public.transfers", "subject": ["sender", "receiver"]}""");
    assertRefused("public.transfers", "reference");

    load(3);
    assertThat(new Attachment(config).plan()).contains("CE006", "public.addresses will get CE005");
  }

  @Test
  void aRowThatOnlyAMentionKeptIsNotLeftToNobody() throws Exception {
    load(3);
    config = listing(MENTION);
    assertRefused("public.transfers", "cannot tell");

    underTheOldFence("DELETE FROM transfers WHERE receiver IS NULL");
    upgrade();

    assertThat(export("ann")).noneMatch(row -> row.contains("receiver"));
    fence("ann", 2);
    sweep("ann", 99);
    assertThat(sql(app, "SELECT concat(sender, '>', receiver) FROM transfers"))
        .containsExactly(">bob");
  }

  @Test
  void theRowsBelowAMentionDoNotBelongToWhoeverIsMentioned() throws Exception {
    load("format-3-mentions", MENTIONS);

    upgrade();

    assertThat(stamps("photos")).isEqualTo("1{1:bob} 2{1:ann}");
    assertThat(stamps("comments")).isEqualTo("1{1:ann} 2{}");
    assertThat(stamps("tags")).isEqualTo("1{1:bob}");
  }

  @Test
  void aRowWithNoOwnerIsNobodysOnlyIfTheTeamSaysSo() throws Exception {
    load(3);
    underTheOldFence("INSERT INTO mails VALUES (8, 'nobody@x')");
    assertRefused("public.mails", "ctid", "\"accept\"");

    config =
        new PostgresConfig(
            config.url(), config.tables(), config.impersonal(), List.of("public.mails"), false);
    upgrade();

    assertThat(stamps("mails")).contains("2{1:cy}").endsWith("8{}");
  }

  @ParameterizedTest
  @CsvSource({"2, mails, sent_to", "3, mails, sent_to", "3, people, email"})
  void aColumnThatWasRenamedUnderTheOldFence(int format, String table, String column)
      throws Exception {
    load(format);
    unwatched(
        "ALTER TABLE %1$s RENAME %2$s TO aside; ALTER TABLE %1$s ADD %2$s text UNIQUE"
            .formatted(table, column));

    assertRefused("public." + table, "renamed");
  }

  /** The publisher is a bank of this release's, with the shop's table of orders. */
  @Test
  void aSubscriberIsCopiedAnew() throws Exception {
    AttachedBank publisher = new AttachedBank() {};
    try (TestServer other = TestServer.start()) {
      publisher.start(other, Files.createTempDirectory(folder, "publisher"));
      publisher.add(
          "CREATE TABLE checks (id int PRIMARY KEY, person text); INSERT INTO checks VALUES (9, 'bo')",
          "{\"name\": \"public.checks\", \"subject\": \"person\"}");
      load(3);
      server.subscribeTo(other, "TABLE checks");
      assertRefused("public.checks", "subscribe again");

      server.sql("DROP SUBSCRIPTION s");
      upgrade();
      other.sql("DROP PUBLICATION p");
      server.sql("TRUNCATE checks");
      server.subscribeTo(other, "TABLE checks, cenotaph.swept");

      await()
          .atMost(Duration.ofMinutes(1))
          .until(() -> sql(app, "SELECT id FROM checks").contains("9"));
    } finally {
      server.sql("ALTER SUBSCRIPTION s DISABLE; ALTER SUBSCRIPTION s SET (slot_name = NONE)");
      server.sql("DROP SUBSCRIPTION s");
      publisher.disconnect();
    }
  }

  @Test
  void rowsThatAForeignKeyCutLooseWithNoRecordOfTheirOwner() throws Exception {
    load(2);
    underTheOldFence("DELETE FROM orders WHERE id = 1");
    assertRefused("public.tickets", "earlier erasure");

    load(3);
    server.sql(
        "INSERT INTO cenotaph.cleared SELECT id, 'person' FROM cenotaph.attached WHERE relation = 'orders'::regclass");
    assertRefused("public.orders", "lost their owners");
  }

  @Test
  void aNewOwningLink() throws Exception {
    load(3);
    config =
        listing(
            """
        {"name": "public.receipts", "subject": ["person", "payer"], "anonymize": ["payer"]}""");

    assertRefused("public.receipts", "Upgrade without it");
  }

  @Test
  void whatTheBugsOfFormat2LeftInDoubt() throws Exception {
    load("format-2-faults", WITH_FAULTS);
    assertRefused("public.history", "rows_are_new");
    server.sql("SELECT cenotaph.rows_are_new('history', 'cy')");
    assertRefused("public.logins", "unique index");
    unwatched("ALTER TABLE users ADD UNIQUE (email), ADD UNIQUE (phone)");
    assertRefused("public.orders", "cannot tell");
    underTheOldFence(
        "DELETE FROM invoices WHERE card = 'card of di'; DELETE FROM orders WHERE ship_to = 'order of di'");
    assertRefused("public.calls", "cannot tell");
    underTheOldFence("DELETE FROM calls WHERE about = 'call of ed'");

    upgrade();

    assertThat(
            sql(
                app,
                "SELECT card FROM invoices UNION ALL SELECT what FROM history UNION ALL SELECT about FROM calls"))
        .containsOnly("card of bo", "history of bo", "history of cy", "call of bo");
    assertThat(store.engine().sweep(List.of(all("ann"), new Target("cy", 2)), 9)).containsOnly(0);
  }
}
