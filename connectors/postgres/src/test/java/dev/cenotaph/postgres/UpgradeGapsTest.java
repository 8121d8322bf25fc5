package dev.cenotaph.postgres;

import static dev.cenotaph.postgres.TestServer.sql;
import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What an upgrade makes of changes that release 0.2.0 kept no record of. */
class UpgradeGapsTest extends OldShop {
  @Test
  void aRowThatLostItsParentBeforeItIsErasedOrIsAFault() throws Exception {
    // What 0.2.0 was left with once gus had changed his address.
    plant("users", "('gus', 'new@x')");
    plant("logins", "('old@x', 'of gus')");
    new Attachment(config).attach();
    open();

    erase("gus");
    boolean noFault = !store.verifier().survey().getFaultsList().toString().contains("logins");
    List<String> left = sql(connect("app"), "SELECT place FROM logins");

    assertThat(noFault && left.contains("of gus")).isFalse();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DELETE FROM logins WHERE email = 'old@x'",
        "INSERT INTO users VALUES ('gus', 'old@x')",
        ""
      })
  void thatFaultEndsOnceTheRowsAreDeletedOwnedOrAccepted(String remedy) throws Exception {
    plant("logins", "('old@x', 'of gus')");
    new Attachment(config).attach();
    new Attachment(config).attach();
    open();
    assertThat(faults()).contains("logins has rows with no owner");

    if (remedy.isEmpty()) {
      config =
          new PostgresConfig(
              config.url(), config.tables(), config.impersonal(), List.of("public.logins"), true);
    } else {
      sql(connect("app"), remedy);
    }
    new Attachment(config).attach();

    assertThat(faults()).doesNotContain("logins");
  }

  @Test
  void rowsThatHaveParentsOrAreKeptUnderErasedKeysAreNoFault() throws Exception {
    new Attachment(config).attach();
    open();

    assertThat(faults())
        .doesNotContain(
            "logins has rows with no", "orders has rows with no", "invoices has rows with no");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aColumnThatWasRenamedBeforeItHidesNoLiveRow(boolean renamed) throws Exception {
    plant("logins", "('cy2@x', 'of cy')");
    if (renamed) {
      unwatched("ALTER TABLE logins RENAME email TO address");
      config =
          listing(
              """
              {"name": "public.logins", "via": {"table": "public.users", "on": {"address": "email"}}}""");
    }
    new Attachment(config).attach();
    open();

    assertThat(sql(connect("app"), "SELECT place FROM logins")).contains("of cy");
  }

  @Test
  void norDoRenamedSubjectAndJoinedColumnsWhoseErasedKeysStayKnown() throws Exception {
    plant("logins", "('cy2@x', 'of cy')");
    server.sql("SELECT cenotaph.rows_are_new('history', 'cy')");
    unwatched(
        """
        ALTER TABLE users RENAME id TO who; ALTER TABLE users RENAME email TO "Mail"; ALTER TABLE users RENAME phone TO tel;
        ALTER TABLE orders RENAME id TO number; ALTER TABLE orders RENAME email TO buyer;
        ALTER TABLE calls RENAME phone TO caller; ALTER TABLE history RENAME customer TO who""");
    config =
        listing(
            """
            {"name": "public.users", "subject": "who"},
            {"name": "public.logins", "via": {"table": "public.users", "on": {"email": "Mail"}}},
            {"name": "public.orders", "via": {"table": "public.users", "on": {"buyer": "Mail"}}},
            {"name": "public.invoices", "via": {"table": "public.orders", "on": {"order_id": "number"}}, %1$s},
            {"name": "public.calls", "via": {"table": "public.users", "on": {"caller": "tel"}}, %1$s},
            {"name": "public.history", "subject": "who", "generation_column": false}"""
                .formatted("\"keep\": {\"for\": \"500 years\", \"why\": \"tax\"}"));
    new Attachment(config).attach();
    open();
    Connection client = connect("app");

    assertThat(
            sql(
                client,
                "SELECT place FROM logins UNION ALL SELECT what FROM history UNION ALL SELECT who FROM users"))
        .contains("of cy", "history of cy", "cy");
    assertThat(sql(client, "SELECT card FROM invoices"))
        .contains("card of bo")
        .doesNotContain("card of ann");
    assertFails("CE001", client, "INSERT INTO logins VALUES ('ann@x')");
  }

  private String faults() throws Exception {
    return store.verifier().survey().getFaultsList().toString();
  }
}
