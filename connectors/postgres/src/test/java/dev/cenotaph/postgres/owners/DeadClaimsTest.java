package dev.cenotaph.postgres.owners;

import static dev.cenotaph.postgres.TestServer.sql;
import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.postgres.AttachedBank;
import dev.cenotaph.protocol.v1.Retained;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Nothing but a sweep takes an erased owner's claim off a row. */
class DeadClaimsTest extends AttachedBank {
  private static final String GIFTS =
      """
      CREATE TABLE gifts (id int, sender text, receiver text, address text, note text) PARTITION BY LIST (note);
      CREATE TABLE gifts_sent PARTITION OF gifts FOR VALUES IN ('sent');
      CREATE TABLE gifts_other PARTITION OF gifts DEFAULT;
      INSERT INTO gifts VALUES (1, 'kim', 'pat', 'Elm')""";
  private static final String SHARED =
      """
      {"name": "public.gifts", "subject": ["sender", "receiver"], "anonymize": ["address"]%s}""";
  private static final String KEPT = ", \"keep\": {\"for\": \"5 years\", \"why\": \"AML\"}";
  private static final String JOINT =
      """
      CREATE TABLE pots (id int PRIMARY KEY, one text, two text);
      CREATE TABLE statements (id int PRIMARY KEY, pot int REFERENCES pots, addressee text, at date);
      INSERT INTO pots VALUES (1, 'pat', 'kim');
      INSERT INTO statements VALUES (1, 1, 'Pat', '2001-01-01'), (2, 1, 'Pat', '2095-01-01')""";
  private static final String STATEMENTS =
      """
      {"name": "public.pots", "subject": ["one", "two"], "owned": {}},
      {"name": "public.statements", "via": {"table": "public.pots", "on": {"pot": "id"}}, "anonymize": ["addressee"]%s}""";
  private static final String ADDRESSEES =
      "SELECT concat(pot, addressee) FROM statements ORDER BY id";

  @Test
  void aForeignKeysActionCannotFreeHiddenRows() throws Exception {
    add(
        """
        CREATE SCHEMA reference; CREATE TABLE reference.firms (id int PRIMARY KEY);
        CREATE TABLE staff (id text PRIMARY KEY, firm int REFERENCES reference.firms ON DELETE CASCADE, email text UNIQUE);
        CREATE TABLE orders (who text REFERENCES staff ON DELETE SET NULL);
        CREATE TABLE letters (email text);
        INSERT INTO reference.firms VALUES (1), (2); INSERT INTO staff VALUES ('pat', 1, NULL), ('kim', 2, 'kim@x');
        INSERT INTO orders VALUES ('pat'); INSERT INTO letters VALUES ('kim@x')""",
        """
        {"name": "public.staff", "subject": "id"}, {"name": "public.orders", "subject": "who"},
        {"name": "public.letters", "via": {"table": "public.staff", "on": {"email": "email"}}}""");
    fence("pat", 2);
    fence("kim", 2);

    server.sql("DELETE FROM reference.firms WHERE id = 1");
    assertFails("CE001", connect("postgres"), "UPDATE orders SET who = 'bo'");
    server.sql("DELETE FROM reference.firms WHERE id = 2");

    assertThat(sql(app, "SELECT who FROM orders UNION ALL SELECT email FROM letters")).isEmpty();
    assertThat(List.of(erase("pat"), erase("kim"))).containsExactly(1L, 1L);
    assertThat(refusals()).containsExactly("pat ERASED 2 1");
  }

  @Test
  void aCoOwnerWhoClearsTheLinkAnonymizesTheRow() throws Exception {
    add(GIFTS, SHARED.formatted(""));
    fence("pat", 2);

    assertFails("CE001", app, "UPDATE gifts SET receiver = 'bo'");
    sql(app, "UPDATE gifts SET receiver = NULL, note = 'cancelled'");
    store.engine().conceal(Duration.ofMinutes(1));

    assertThat(sql(app, "SELECT concat(address, note) FROM gifts")).containsExactly("cancelled");
    assertThat(erase("pat")).isEqualTo(1);
    assertFails("CE001", app, "UPDATE gifts SET address = 'Elm'");
  }

  @Test
  void aCoOwnerCannotGiveAKeptRowToTheReopenedSubject() throws Exception {
    add(GIFTS, SHARED.formatted(KEPT));
    erase("pat");
    fence("pat", 3);

    sql(app, "UPDATE gifts SET id = 2, cenotaph_generation_receiver = 3");
    sql(app, "UPDATE gifts SET receiver = NULL");

    assertThat(store.list("pat", "", 9).getRowsList()).allMatch(row -> row.getGeneration() == 1);
    assertThat(inspect("pat").getRetainedList()).hasSize(1);
    assertThat(sql(app, "SELECT id FROM gifts")).containsExactly("2");
  }

  @Test
  void aCoOwnerMayMoveAKeptRowAndLeaveIt() throws Exception {
    add(GIFTS, SHARED.formatted(KEPT));
    server.sql(
        "INSERT INTO accounts VALUES ('kim'); ALTER TABLE gifts ADD FOREIGN KEY (sender) REFERENCES accounts ON DELETE SET NULL");
    erase("pat");

    sql(app, "UPDATE gifts SET note = 'sent'");
    assertFails("CE001", app, "INSERT INTO gifts SELECT * FROM gifts");
    sql(app, "DELETE FROM accounts WHERE customer = 'kim'");

    erase("kim");
    assertThat(sql(app, "TABLE gifts")).isEmpty();
    assertThat(server.sql("SELECT receiver FROM gifts_sent")).containsExactly("pat");
  }

  @Test
  void rowsThatAreSharedThroughAJoinAreAnonymized() throws Exception {
    add(JOINT, STATEMENTS.formatted(""));
    assertThat(preview("pat")).contains("public.statements anonymized 2");
    fence("pat", 2);

    assertThat(sweep("pat", 1)).isEqualTo(1);
    assertThat(left("pat")).isEqualTo(2);
    assertThat(erase("pat")).isEqualTo(2);
    sql(app, "INSERT INTO statements VALUES (3, 1, 'Kim')");

    assertThat(sweep("pat", 9)).isZero();
    assertThat(sql(app, ADDRESSEES)).containsExactly("1", "1", "1Kim");
    assertFails("CE001", app, "UPDATE statements SET addressee = 'Pat' WHERE id = 1");
  }

  @Test
  void thoseThatAreKeptFollowWhenTheyFallDueAndLaterOnesNever() throws Exception {
    add(JOINT, STATEMENTS.formatted(KEPT.replace("{", "{\"from\": \"at\", ")));
    fence("pat", 2);
    sql(app, "INSERT INTO statements VALUES (3, 1, 'Kim', '2001-01-01')");

    assertThat(sweep("pat", 9)).isEqualTo(1);
    assertThat(sql(app, ADDRESSEES)).containsExactly("1", "1Pat", "1Kim");
    assertThat(inspect("pat").getRetainedList())
        .extracting(Retained::getRows)
        .containsExactly(1L, 1L);

    sql(app, "UPDATE statements SET at = '2001-01-01'");
    assertThat(sweep("pat", 9)).isEqualTo(2);
    assertThat(sql(app, ADDRESSEES)).containsExactly("1", "1", "1Kim");
  }
}
