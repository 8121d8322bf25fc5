package dev.cenotaph.postgres.sweep;

import static dev.cenotaph.postgres.TestServer.sql;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.tuple;

import dev.cenotaph.core.Positions;
import dev.cenotaph.participant.Target;
import dev.cenotaph.postgres.AttachedBank;
import dev.cenotaph.postgres.attach.Attachment;
import dev.cenotaph.protocol.v1.Retained;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Rows that outlast their owner's erasure: anonymized for good, or kept for a time. */
class BooksTest extends AttachedBank {
  private static final String BILLS =
      """
      CREATE TABLE bills (id int %s, customer text REFERENCES accounts, payer text, cents int);
      INSERT INTO bills VALUES (1, 'ann', 'Ann', 100), (2, 'bo', 'Bo', 200), (3, NULL, NULL, 300)""";

  private static final String ANONYMIZED =
      """
      {"name": "public.bills", "subject": "customer", "anonymize": ["payer"]}""";

  private static final String BOOKS =
      "SELECT concat_ws(' ', customer, payer, cents) FROM bills ORDER BY cents";

  @Test
  void anAnonymizedRowStaysAndStaysFenced() throws Exception {
    add(BILLS.formatted("PRIMARY KEY"), ANONYMIZED);
    anonymizeAndTryToUndoIt();
    assertFails(
        "CE001", app, "INSERT INTO bills VALUES (7) ON CONFLICT (id) DO UPDATE SET payer = 'Ann'");

    sql(app, "DELETE FROM bills WHERE id = 7; INSERT INTO bills VALUES (7, 'bo')");
    sql(app, "UPDATE bills SET payer = 'Bo' WHERE id = 7");
  }

  @Test
  void soDoesOneWithNoPrimaryKey() throws Exception {
    add(BILLS.formatted(""), ANONYMIZED);
    anonymizeAndTryToUndoIt();

    sql(app, "UPDATE bills SET cenotaph_anonymized = false");
    assertFails("CE001", app, "UPDATE bills SET payer = 'Ann' WHERE id = 7");
  }

  private void anonymizeAndTryToUndoIt() throws Exception {
    assertThat(preview("ann")).contains("public.bills anonymized 1", "public.accounts deleted 1");
    fence("ann", 2);
    assertThat(sql(app, BOOKS)).containsExactly("bo Bo 200", "300");

    assertThat(erase("ann")).isEqualTo(63);

    assertThat(sql(app, BOOKS)).containsExactly("100", "bo Bo 200", "300");
    assertThat(count("ann")).isZero();
    sql(
        app,
        "UPDATE bills SET id = 7, cents = 101 WHERE id = 1; UPDATE bills SET payer = 'Guest' WHERE id = 3");
    assertFails("CE001", app, "UPDATE bills SET payer = 'Ann' WHERE id = 7");
    assertFails("CE001", connect("postgres"), "UPDATE bills SET customer = 'bo' WHERE id = 7");
    assertFails("CE001", app, "UPDATE bills SET customer = 'ann', payer = 'Ann' WHERE id = 7");
    assertThat(refusals()).hasSize(3).containsOnly("ann ERASED 2 1");
  }

  @Test
  void joinedRowsAreAnonymizedThoughTheyKeepTheirKeys() throws Exception {
    add(
        BILLS.formatted("PRIMARY KEY")
            + """
            ; CREATE TABLE lines (id int PRIMARY KEY, bill int NOT NULL REFERENCES bills, what text);
            INSERT INTO lines VALUES (1, 1, 'insulin'), (2, 2, 'jam')""",
        ANONYMIZED
            + """
            , {"name": "public.lines", "via": {"table": "public.bills", "on": {"bill": "id"}},
              "anonymize": ["what"]}""");

    erase("ann");

    assertThat(sql(app, "SELECT concat(bill, what) FROM lines")).containsOnly("1", "2jam");
    assertThat(patrol("ann")).isEmpty();
    assertFails("CE001", app, "UPDATE lines SET what = 'insulin' WHERE id = 1");
    assertFails("CE001", app, "INSERT INTO lines VALUES (3, 1, 'late')");
  }

  @Test
  void keptRowsAndThoseTheyReferToAreHiddenUntilTheyFallDue() throws Exception {
    add(
        """
        CREATE TABLE checks (id int PRIMARY KEY, customer text REFERENCES accounts ON DELETE CASCADE,
          follows int REFERENCES checks, at date);
        INSERT INTO checks VALUES (1, 'ann', NULL, '2001-01-01'), (2, 'ann', NULL, '2001-01-01'),
          (3, 'ann', 2, '2095-01-01'), (4, 'bo', NULL, '2001-01-01')""",
        """
        {"name": "public.checks", "subject": "customer", "keep": {"for": "5 years", "from": "at", "why": "AML"}}""");
    long due = Instant.parse("2100-01-01T00:00:00Z").toEpochMilli();
    assertThat(preview("ann")).contains("public.checks deleted 1 kept 2", "public.accounts kept 1");

    assertThat(erase("ann")).isEqualTo(62);

    assertThat(inspect("ann").getRetainedList())
        .extracting(
            Retained::getTable, Retained::getRows, Retained::getFirstDueMs, Retained::getUntilMs)
        .containsExactly(
            tuple("public.accounts", 1L, due, due), tuple("public.checks", 2L, due, due));
    assertThat(inspect("ann").getRetainedList()).allMatch(kept -> kept.getWhy().endsWith("AML"));
    assertThat(count("ann")).isEqualTo(3);
    assertThat(sql(app, "SELECT customer FROM checks UNION SELECT customer FROM accounts"))
        .containsExactly("bo");
    assertThat(patrol("ann")).isEmpty();

    fence("ann", 3);
    sql(app, "INSERT INTO notes VALUES ('ann', 'new', 3)");
    assertThat(sql(app, "SELECT id FROM checks")).containsExactly("4");
    behindTheFence("UPDATE checks SET at = '2001-01-01'");
    assertThat(store.engine().sweep(List.of(new Target("ann", 2)), 100)).containsExactly(3);
    assertThat(count("ann")).isEqualTo(1);
  }

  @Test
  void whoeverTakesAKeyDoesNotGetTheRowsThatAreKeptUnderIt() throws Exception {
    add(
        """
        CREATE TABLE calls (name text, about text, at timestamptz);
        INSERT INTO calls VALUES ('name of ann', 'debts')""",
        """
        {"name": "public.calls", "via": {"table": "public.accounts", "on": {"name": "name"}, "reused": "trust"},
         "keep": {"for": "1 year", "from": "at", "why": "MiFID"}}""");
    erase("ann");

    sql(
        app,
        "INSERT INTO accounts VALUES ('cy', 'name of ann'); INSERT INTO calls VALUES ('name of ann', 'savings')");

    assertThat(sql(app, "SELECT about FROM calls")).containsExactly("savings");
    assertThat(store.list("cy", "", 100).getRowsCount()).isEqualTo(2);
    erase("cy");
    for (String subject : List.of("ann", "cy")) {
      assertThat(inspect(subject).getRetainedList())
          .singleElement()
          .satisfies(
              kept -> {
                assertThat(Instant.ofEpochMilli(kept.getUntilMs()))
                    .isAfter(Instant.now().plus(Duration.ofDays(360)));
                assertThat(kept.getRows()).isEqualTo(1);
              });
    }
  }

  @Test
  void remindersAreKeptInTheDatabase() throws Exception {
    store.engine().remind(Map.of(1L, 300L, 2L, 100L, 3L, 200L));
    store.engine().remind(Map.of(2L, 400L));
    open();

    assertThat(store.engine().due(350, 1)).isEqualTo(Positions.of(3));
    store.engine().dropReminders(Positions.of(3, 9));
    assertThat(store.engine().due(350, 9)).isEqualTo(Positions.of(1));
    assertThat(new Attachment(config).objectionsToDetaching())
        .anyMatch(each -> each.contains("keep rows"));
  }

  @Test
  void aRuleThatTheTableWouldNotAllowIsRefused() throws Exception {
    server.sql(
        """
        CREATE DOMAIN given AS text NOT NULL;
        CREATE TABLE t (who text, other text NOT NULL, a given, b text CHECK (b IS NOT NULL),
          c text UNIQUE NULLS NOT DISTINCT, d text, e int, f text REFERENCES accounts (name), CHECK (d IS NOT NULL OR e > 5));
        INSERT INTO t VALUES ('cy', 'di', 'a', 'b', 'c', 'd', 1)""");
    Map<String, String> causes =
        Map.of(
            "'subject': ['who', 'other'], 'owned': {}", "other is NOT NULL",
            "'subject': 'who', 'anonymize': ['a']", "a is NOT NULL",
            "'subject': 'who', 'anonymize': ['b']", "t_b_check",
            "'subject': 'who', 'anonymize': ['c']", "only once",
            "'subject': 'who', 'anonymize': ['d']", "t_check",
            "'subject': 'who', 'anonymize': []", "still refer to public.accounts",
            "'subject': 'who', 'keep': {'for': 'ever', 'why': 'x'}", "5 years",
            "'subject': 'who', 'keep': {'for': '1 day', 'from': 'e', 'why': 'x'}", "date",
            "'via': {'table': 'public.t', 'on': {'who': 'other'}}", "leads back",
            "'via': {'table': 'public.notes', 'on': {'who': 'nothing'}}", "no column nothing");

    causes.forEach(
        (rule, cause) ->
            assertThatIllegalArgumentException()
                .isThrownBy(
                    () ->
                        new Attachment(
                                listing(("{'name': 'public.t', " + rule + "}").replace('\'', '"')))
                            .attach())
                .withMessageContaining(cause));
  }
}
