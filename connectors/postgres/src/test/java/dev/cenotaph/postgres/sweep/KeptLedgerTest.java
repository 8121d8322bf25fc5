package dev.cenotaph.postgres.sweep;

import static dev.cenotaph.postgres.TestServer.sql;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.cenotaph.core.Positions;
import dev.cenotaph.postgres.AttachedBank;
import dev.cenotaph.protocol.v1.Fence;
import dev.cenotaph.protocol.v1.Retained;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A ledger whose rows are kept, and refer to their users. */
class KeptLedgerTest extends AttachedBank {
  private static final String USERS =
      "{\"name\": \"public.users\", \"subject\": \"id\", \"blank\": {%s}}";
  private static final String BLANKS =
      """
      "login": "erased:{id}", "password": "", "born": null, "credit": 0, "likes": {}""";
  private static final String STORED =
      "SELECT concat_ws(' ', login, password, born, credit, likes) FROM users ORDER BY id";

  @BeforeEach
  void keepALedger() throws Exception {
    add(
        """
        CREATE TABLE users (id int PRIMARY KEY, login varchar(12) NOT NULL, password text NOT NULL, born date,
          credit numeric(9, 2) CHECK (credit >= 0), likes json);
        CREATE UNIQUE INDEX ON users (lower(login));
        CREATE TABLE entries (who int REFERENCES users, day date DEFAULT now()); ALTER TABLE entries OWNER TO app;
        INSERT INTO users VALUES (1, 'cy', 'hash', '1990-01-01', 5, '[1]'), (2, 'di', 'hash', NULL, 6, '[2]');
        INSERT INTO entries VALUES (1), (2)""",
        USERS.formatted("")
            + """
            , {"name": "public.entries", "subject": "who", "keep": {"for": "5 years", "from": "day", "why": "tax"}}""");
  }

  @Test
  void aUserThatStaysOnlyForItIsBlankedAndGoesWithIt() throws Exception {
    add("", USERS.formatted(BLANKS));

    assertThat(erase("1")).isOne();

    assertThat(server.sql(STORED)).containsExactly("erased:1  0.00 {}", "di hash 6.00 [2]");
    assertThat(inspect("1").getRetainedList())
        .extracting(Retained::getTable)
        .containsExactlyInAnyOrder("public.users", "public.entries");
    assertThat(sweep("1", 9)).isZero();
    sql(app, "INSERT INTO users VALUES (3, 'cy', 'new')");
    assertThat(sql(app, "SELECT id FROM users ORDER BY id")).containsExactly("2", "3");

    behindTheFence("UPDATE entries SET day = '2000-01-01'");
    assertThat(sweep("1", 9)).isEqualTo(2);
  }

  @Test
  void rowsThatFallDueStayUntilTheAuthorityKnowsOfNoHold() throws Exception {
    erase("1");
    store.engine().remind(Map.of(1L, 1L));
    behindTheFence("UPDATE entries SET day = '2000-01-01'");
    assertThat(sweep("1", 9)).as("before the question").isZero();
    assertThat(store.engine().mayExpire(Positions.NONE, Positions.NONE)).isEqualTo(Positions.of(1));

    heedHolds("1", true);
    long sweptAtMs = store.verifier().survey().getNowMs();
    assertThat(sweep("1", 9)).isZero();
    assertThat(inspect("1").getRetainedList())
        .hasSize(2)
        .allMatch(kept -> kept.getFirstDueMs() > sweptAtMs);
    assertFails("2BP01", app, "TRUNCATE entries");

    heedHolds("1", false);
    assertThat(sweep("1", 9)).isEqualTo(2);
  }

  @Test
  void heldRowsKeepTheirRulesDate() throws Exception {
    erase("1");
    behindTheFence("UPDATE entries SET day = '2000-01-01'");
    heedHolds("1", true);

    assertThat(inspect("1").getRetainedList())
        .extracting(Retained::getUntilMs)
        .containsOnly(Instant.parse("2005-01-01T00:00:00Z").toEpochMilli());
  }

  @Test
  void aHeldUserStaysThoughTheRowsThatKeptItHaveGone() throws Exception {
    erase("1");
    behindTheFence("DELETE FROM entries");

    heedHolds("1", true);
    assertThat(sweep("1", 9)).isZero();
    assertThat(inspect("1").getRetainedList())
        .extracting(Retained::getTable)
        .containsExactly("public.users");

    heedHolds("1", false);
    assertThat(sweep("1", 9)).isOne();
  }

  @Test
  void anotherSubjectsRowStaysForTheHoldOfOneThatItMentions() throws Exception {
    add(
        "CREATE TABLE gifts (payer text, payee text, day date DEFAULT now()); INSERT INTO gifts VALUES ('ed', 'flo')",
        """
        {"name": "public.gifts", "subject": "payer", "reference": ["payee"], "keep": {"for": "5 years", "from": "day", "why": "tax"}}""");
    erase("ed");
    erase("flo");
    behindTheFence("UPDATE gifts SET day = '2000-01-01'");

    Fence erasure = Fence.newBuilder().setSubject("flo").setGeneration(2).build();
    store.engine().heedHolds(Map.of(2L, erasure), Positions.of(2), 0);
    assertThat(sweep("ed", 9) + sweep("flo", 9)).isZero();

    store.engine().heedHolds(Map.of(2L, erasure), Positions.NONE, 0);
    assertThat(sweep("ed", 9)).isOne();
  }

  @Test
  void aRuleIsNotDroppedWhileItKeepsRows() throws Exception {
    String unkept = "{\"name\": \"public.entries\", \"subject\": \"who\"}";
    erase("1");
    heedHolds("1", true);
    assertThatThrownBy(() -> add("", unkept)).hasMessageContaining("legal hold");

    behindTheFence("UPDATE entries SET day = '2000-01-01' WHERE who = 1");
    heedHolds("1", false);
    assertThat(sweep("1", 9)).isEqualTo(2);
    add("", unkept);
  }

  @Test
  void aPeriodMustSpellOutItsUnits() throws Exception {
    String rule =
        """
        {"name": "public.entries", "subject": "who", "keep": {"for": "%s", "why": "tax"}}""";
    for (String vague : List.of("1825", "6m", "1 year 6", "5:00")) {
      assertThatThrownBy(() -> add("", rule.formatted(vague))).hasMessageContaining("unit");
    }
    add("", rule.formatted("1 year 6 months"));
  }

  @Test
  void aHoldSavesDueRowsThatARestoreBringsWithNoReminder() throws Exception {
    behindTheFence("UPDATE entries SET day = '2000-01-01'");
    fence("1", 2);

    assertThat(store.engine().mayExpire(Positions.of(1), Positions.NONE))
        .isEqualTo(Positions.of(1));
    heedHolds("1", true);

    assertThat(sweep("1", 9)).isZero();
  }

  @Test
  void oneThatWasKeptWholeCountsAsLeftOnceTheRuleBlanksIt() throws Exception {
    erase("1");

    add("", USERS.formatted(BLANKS));

    assertThat(left("1")).isOne();
    assertThat(sweep("1", 9)).isOne();
    assertThat(left("1")).isZero();
  }

  @Test
  void attachRefusesValuesThatASweepCouldNotWrite() {
    Map.of(
            "\"login\": \"gone\"", "is unique",
            "\"login\": \"much too long {id}\"", "too long",
            "\"login\": \"{login}\"", "is blanked",
            "\"login\": \"{di}\"", "no column di",
            "\"password\": null", "NOT NULL",
            "\"born\": \"\"", "does not fit",
            "\"credit\": -1", "users_credit_check",
            "\"id\": 0", "links rows")
        .forEach(
            (blank, why) ->
                assertThatIllegalArgumentException()
                    .as(blank)
                    .isThrownBy(() -> add("", USERS.formatted(blank)))
                    .withMessageContaining(why));
  }

  @Test
  void itsOwnerCanAddARequiredColumnThoughRowsAreKeptAndASubjectIsReopened() throws Exception {
    erase("1");
    fence("3", 3);
    sql(
        app,
        "SELECT cenotaph.carry('3', 3); INSERT INTO users VALUES (3, 'ed', ''); INSERT INTO entries VALUES (3)");
    sql(app, "ALTER TABLE entries ADD state text");
    String backFill = "UPDATE entries SET state = 'of ' || who";
    String require = "ALTER TABLE entries ALTER state SET NOT NULL";

    assertFails("CE001", app, backFill);
    assertFails(
        "CE001", app, "SELECT cenotaph.carry('3', 1), cenotaph.carry_each_row();" + backFill);
    sql(app, "SELECT cenotaph.carry_each_row();" + backFill);
    assertFails("23502", app, require);
    sql(app, "SELECT cenotaph.fill_hidden('entries', 'state', 'closed');" + require);

    assertThat(server.sql("SELECT state FROM entries ORDER BY who"))
        .containsExactly("closed", "of 2", "of 3");
    assertFails("CE001", app, backFill);
  }

  @Test
  void fillingInMakesNoDuplicatesBehindADeferredConstraint() throws Exception {
    server.sql("ALTER TABLE entries ADD code text UNIQUE INITIALLY DEFERRED");
    erase("1");
    erase("2");

    assertFails("22023", app, "SELECT cenotaph.fill_hidden('entries', 'code', 'none')");
  }

  @Test
  void norDoesABlank() throws Exception {
    server.sql(
        "ALTER TABLE users ADD land text DEFAULT 'UK', ADD UNIQUE (land, credit) INITIALLY DEFERRED");

    assertThatIllegalArgumentException()
        .isThrownBy(() -> add("", USERS.formatted(BLANKS)))
        .withMessageContaining("users_land_credit_key");
    add("", USERS.formatted("\"credit\": null"));
  }

  @Test
  void neitherCallChangesWhatAKeptRowHas() throws Exception {
    server.sql("ALTER TABLE entries ADD state text DEFAULT 'open'");
    erase("1");

    sql(app, "SELECT cenotaph.fill_hidden('entries', 'state', 'closed')");
    assertFails("22023", app, "SELECT cenotaph.fill_hidden('entries', 'day', '2000-01-01')");
    assertFails("42501", app, "SELECT cenotaph.fill_hidden('users', 'born', '2000-01-01')");
    assertFails(
        "CE001",
        connect("postgres"),
        "SELECT cenotaph.carry_each_row(); UPDATE entries SET state = ''");

    assertThat(server.sql("SELECT state FROM entries")).containsOnly("open");
  }
}
