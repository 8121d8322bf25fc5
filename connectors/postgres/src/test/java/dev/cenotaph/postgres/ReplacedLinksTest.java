package dev.cenotaph.postgres;

import static dev.cenotaph.postgres.TestServer.sql;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A new column replaces the link of a table that keeps the erased cy's row. */
class ReplacedLinksTest extends AttachedBank {
  private static final String CHECKS =
      """
      {"name": "public.checks", "subject": "%s", "keep": {"for": "5 years", "why": "AML"}}""";
  private static final String BACKFILL = "UPDATE checks SET added = holder";

  @BeforeEach
  void backfillAsAnApp() throws Exception {
    add(
        "CREATE TABLE checks (holder text, added text); INSERT INTO checks VALUES ('cy'), ('bo')",
        CHECKS.formatted("holder"));
    erase("cy");
    sql(app, BACKFILL);
  }

  @Test
  void attachRefusesUntilTheHiddenRowHasTheNewLinkToo() throws Exception {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> add("", CHECKS.formatted("added")))
        .withMessageContainingAll("public.checks", "holder", "--after");

    new Attachment(listing(CHECKS.formatted("added"))).attachAfter(BACKFILL);
    store.engine().grant(() -> Duration.ofMinutes(1));

    assertThat(server.sql("SELECT added FROM checks")).containsExactlyInAnyOrder("cy", "bo");
    assertThat(sql(app, "SELECT added FROM checks")).containsExactly("bo");
  }

  @Test
  void orIfTheNewColumnTakesTheOldOnesName() {
    String swap =
        "ALTER TABLE checks RENAME holder TO aside; ALTER TABLE checks RENAME added TO holder";

    assertThatIllegalArgumentException()
        .isThrownBy(() -> add(swap, ""))
        .withMessageContainingAll("public.checks", "holder");
  }

  @Test
  void norMayANewJoinGiveTheRowToALiveSubject() throws Exception {
    new Attachment(config).attachAfter("UPDATE checks SET added = 'name of bo'");
    String joined =
        CHECKS.replace(
            "\"subject\": \"%s\"",
            "\"via\": {\"table\": \"public.accounts\", \"on\": {\"added\": \"name\"}}");

    assertThatIOException()
        .isThrownBy(() -> add("", joined))
        .withMessageContainingAll("public.checks", "live subject");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> new Attachment(listing(joined)).attachAfter("ANALYZE checks"))
        .withMessageContainingAll("public.checks", "plain attach");
  }

  @Test
  void orToNobody() throws Exception {
    String joined =
        CHECKS.replace(
            "\"subject\": \"%s\"",
            "\"via\": {\"table\": \"public.accounts\", \"on\": {\"holder\": \"customer\"}}");

    assertThatIOException()
        .isThrownBy(() -> add("", joined))
        .withMessageContainingAll("public.checks", "to nobody");
  }

  @Test
  void evenIfTheOldColumnIsDropped() {
    Attachment next = new Attachment(listing(CHECKS.formatted("added")));

    assertThatIllegalArgumentException()
        .isThrownBy(() -> next.attachAfter("ALTER TABLE checks DROP holder"))
        .withMessageContainingAll("public.checks", "holder");
  }
}
