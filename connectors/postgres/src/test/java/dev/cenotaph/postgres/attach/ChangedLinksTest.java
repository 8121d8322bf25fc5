package dev.cenotaph.postgres.attach;

import static dev.cenotaph.postgres.TestServer.sql;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.cenotaph.postgres.AttachedBank;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An attached table gets other links. It keeps a row of Cy's, who is erased. */
class ChangedLinksTest extends AttachedBank {
  private static final String CHECKS =
      """
      {"name": "public.checks", %s, "keep": {"for": "5 years", "why": "AML"}},
      {"name": "public.scans", "via": {"table": "public.checks", "on": {"check_id": "id"}}, "owned": {},
        "keep": {"for": "5 years", "why": "AML"}}""";

  private static final String BY_ADDED = CHECKS.formatted("\"subject\": \"added\"");
  private static final String BY_BOTH =
      CHECKS.formatted("\"subject\": [\"holder\", \"added\"], \"owned\": {}");
  private static final String BACK_FILL = "UPDATE checks SET added = holder";
  private static final String SCANS = "SELECT cenotaph_owner FROM scans ORDER BY check_id";

  @BeforeEach
  void backFillAsAnApp() throws Exception {
    add(
        """
        CREATE TABLE checks (id int PRIMARY KEY, holder text, added text); INSERT INTO checks VALUES (1, 'cy'), (2, 'bo');
        CREATE TABLE scans (check_id int); INSERT INTO scans VALUES (1), (2)""",
        CHECKS.formatted("\"subject\": \"holder\""));
    erase("cy");
    sql(app, BACK_FILL);
  }

  @Test
  void aNewColumnReplacesTheLinkOnlyOnceTheHiddenRowHasItToo() throws Exception {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> add("", BY_ADDED))
        .withMessageContainingAll("public.checks", "nobody's", "--after");

    new Attachment(listing(BY_ADDED)).attachAfter(BACK_FILL);

    assertThat(server.sql("SELECT added FROM checks")).containsOnly("cy", "bo");
    assertThat(sql(app, "SELECT added FROM checks")).containsExactly("bo");
    assertThat(server.sql(SCANS)).containsExactly("{1:cy}", "{1:bo}");
  }

  @ParameterizedTest
  @ValueSource(strings = {"RENAME holder TO aside", "DROP holder"})
  void norMayItTakeTheOldOnesName(String change) {
    String swap = "ALTER TABLE checks " + change + "; ALTER TABLE checks RENAME added TO holder";

    assertThatIllegalArgumentException()
        .isThrownBy(() -> new Attachment(config).attachAfter(swap))
        .withMessageContainingAll("public.checks", "nobody's");
  }

  @Test
  void evenBeforeAPlainAttach() {
    String swap =
        "ALTER TABLE checks RENAME holder TO aside; ALTER TABLE checks RENAME added TO holder";

    assertThatIllegalArgumentException()
        .isThrownBy(() -> add(swap, ""))
        .withMessageContainingAll("public.checks", "nobody's");
  }

  @Test
  void aMentionsColumnIsDroppedThoughARowIsNobodys() throws Exception {
    add("", CHECKS.formatted("\"subject\": \"holder\", \"reference\": \"added\""));
    sql(app, "INSERT INTO checks VALUES (3)");

    add("ALTER TABLE checks DROP added CASCADE", CHECKS.formatted("\"subject\": \"holder\""));

    assertThat(sql(app, "SELECT id FROM checks")).containsOnly("2", "3");
  }

  @Test
  void aNewLinkMayNotGiveTheHiddenRowToALiveSubject() {
    assertThatIllegalArgumentException()
        .isThrownBy(
            () -> new Attachment(listing(BY_BOTH)).attachAfter("UPDATE checks SET added = 'bo'"))
        .withMessageContainingAll("public.checks", "live subject");
  }

  @Test
  void theRowsBelowGainAndLoseOwnersWithIt() throws Exception {
    sql(app, "UPDATE checks SET added = 'ann'");

    add("", BY_BOTH);
    assertThat(server.sql(SCANS)).containsExactly("{1:cy}", "{1:ann,1:bo}");

    add("", CHECKS.formatted("\"subject\": \"holder\", \"reference\": \"added\""));
    assertThat(server.sql(SCANS)).containsExactly("{1:cy}", "{1:bo}");
    assertThat(faultDetails()).isEmpty();
  }

  @Test
  void aLargeTableGainsAReferenceWhileAppsWriteAndAnOwnerOnlyWithItsLocksHeld() throws Exception {
    behindTheFence("INSERT INTO scans SELECT 2, '{1:bo}' FROM generate_series(1, 90000)");

    add("", CHECKS.formatted("\"subject\": \"holder\", \"reference\": \"added\""));
    assertThatIllegalArgumentException()
        .isThrownBy(() -> add("", BY_BOTH))
        .withMessageContaining("--hold-locks");

    config = listing(BY_BOTH);
    new Attachment(config).attachAfter("");
    assertThat(faultDetails()).isEmpty();
  }

  @Test
  void aSecondJoinPutsNoRowOfAReopenedSubjectInDoubt() throws Exception {
    fence("cy", 3);
    sql(app, "INSERT INTO checks (id, holder, cenotaph_generation) VALUES (3, 'cy', 3)");

    add(
        "ALTER TABLE scans ADD spare int; BEGIN; SELECT cenotaph.carry('cy', 3); INSERT INTO scans (check_id) VALUES (3); COMMIT",
        """
        {"name": "public.scans", "owned": {}, "via": [{"table": "public.checks", "on": {"check_id": "id"}},
          {"table": "public.checks", "on": {"spare": "id"}}]}""");

    assertThat(sql(app, "SELECT check_id FROM scans")).containsOnly("2", "3");
  }
}
