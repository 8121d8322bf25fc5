package dev.cenotaph.postgres.fence;

import static dev.cenotaph.postgres.TestServer.sql;
import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.postgres.AttachedBank;
import java.sql.Connection;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Jobs from before an erasure, whose rows do not plainly name the erased subject. */
class DeadGenerationsTest extends AttachedBank {

  private static final String TRANSFERS =
      """
        {"name": "public.transfers", "subject": ["a", "b"], "owned": {}, "keep": {"for": "5 years", "why": "AML"}}""";

  @Test
  void oneThatCarriesTheErasedGenerationWritesNothing() throws Exception {
    add(
        "CREATE TABLE transfers (a text, b text, memo text); INSERT INTO transfers VALUES ('ann', 'bo')",
        TRANSFERS);
    Connection running = connect("app");
    sql(running, "BEGIN; SELECT cenotaph.carry('ann', 1); INSERT INTO notes VALUES ('bo')");
    fence("ann", 2);

    assertFails("CE001", running, "INSERT INTO notes VALUES ('bo')");
    for (String write :
        List.of(
            "UPDATE transfers SET memo = 'late'",
            "DELETE FROM transfers",
            "INSERT INTO notes VALUES (NULL, 'late')")) {
      assertFails(
          "CE001", app, "SELECT cenotaph.carry('bo', 1), cenotaph.carry('ann', 1);" + write);
    }
    assertThat(refusals()).hasSize(4).containsOnly("ann ERASED 2 1");
  }

  @Test
  void aMentionOfAReopenedSubjectStatesNoGeneration() throws Exception {
    add(
        "CREATE TABLE payees (who text, payee text, iban text)",
        """
        {"name": "public.payees", "subject": "who", "reference": ["payee"], "owned": {"payee": ["iban"]}}""");
    erase("ann");
    fence("ann", 3);
    String mention = "INSERT INTO payees VALUES ('bo', 'ann');";

    sql(app, mention);
    assertFails("CE001", app, mention + "INSERT INTO notes VALUES ('ann', 'late')");
    assertFails("CE001", app, "INSERT INTO payees VALUES ('bo', 'ann', 'old')");
    sql(app, "SELECT cenotaph.carry('ann', 3); INSERT INTO payees VALUES ('bo', 'ann', 'new')");
  }

  @Test
  void aKeyThatHasTheSubjectsIdIsReusedAtAnyDepth() throws Exception {
    add(
        """
        CREATE TABLE loans (who bigint, loan int, PRIMARY KEY (who, loan));
        CREATE TABLE parts (who bigint, loan int, n int, PRIMARY KEY (who, loan, n));
        CREATE TABLE letters (who bigint, loan int, n int)""",
        """
        {"name": "public.loans", "subject": "who"},
        {"name": "public.parts", "via": {"table": "public.loans", "on": {"who": "who", "loan": "loan"}}},
        {"name": "public.letters", "via": {"table": "public.parts", "on": {"who": "who", "loan": "loan", "n": "n"}}}""");
    erase("42");
    fence("42", 3);
    sql(
        app,
        "SELECT cenotaph.carry('42', 3); INSERT INTO loans VALUES (42, 1); INSERT INTO parts VALUES (42, 1, 1)");

    assertFails("CE001", app, "INSERT INTO letters VALUES (42, 1, 1)");
  }

  @Test
  void aLiveCoOwnerMayMoveAKeptRowBetweenPartitionsAndMayNotCopyIt() throws Exception {
    add(
        """
        CREATE TABLE transfers (n int, a text, b text, size int GENERATED ALWAYS AS (length(b)) STORED) PARTITION BY LIST (n);
        CREATE TABLE open PARTITION OF transfers FOR VALUES IN (1); CREATE TABLE rest PARTITION OF transfers DEFAULT;
        INSERT INTO transfers VALUES (1, 'ann', 'bo')""",
        TRANSFERS);
    fence("ann", 2);

    assertThat(sql(app, "UPDATE transfers SET n = 2 RETURNING tableoid::regclass"))
        .containsExactly("rest");
    assertFails(
        "CE001",
        app,
        "UPDATE transfers SET n = 3; INSERT INTO transfers VALUES (3, 'ann', 'bo', DEFAULT, 1, 1)");
  }
}
