package dev.cenotaph.postgres;

import static dev.cenotaph.core.KnownBug.expectedToFail;
import static dev.cenotaph.postgres.TestServer.sql;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The right behaviour, where the README's known issues say that an upgrade lacks it. */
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

    expectedToFail("known-2", () -> assertThat(noFault && left.contains("of gus")).isFalse());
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
    List<String> seen = sql(connect("app"), "SELECT place FROM logins");

    if (renamed) {
      expectedToFail("pg5-3", () -> assertThat(seen).contains("of cy"));
      server.sql("SELECT cenotaph.rows_are_new('logins', 'cy')");
    }
    assertThat(sql(connect("app"), "SELECT place FROM logins")).contains("of cy");
  }
}
