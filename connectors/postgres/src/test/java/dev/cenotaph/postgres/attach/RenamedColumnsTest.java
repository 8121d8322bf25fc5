package dev.cenotaph.postgres.attach;

import static dev.cenotaph.postgres.TestServer.sql;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.cenotaph.participant.Target;
import dev.cenotaph.postgres.AttachedBank;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A new name for a column changes whose no row is, nor which side of an erasure it is from. */
class RenamedColumnsTest extends AttachedBank {
  private static final String TRADES =
      """
      {"name": "public.trades", "via": [{"table": "public.accounts", "on": {"%s": "customer"}},
        {"table": "public.accounts", "on": {"%s": "customer"}}], "owned": {}, "moves": true}""";
  private static final String GIFTS =
      """
      {"name": "public.gifts", "subject": ["%s", "%s"], "owned": {}}""";

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void joinsThatAlsoChangePlacesKeepTheirOwnStamps(boolean atAttach) throws Exception {
    addTrades();
    migrate(
        "ALTER TABLE trades RENAME buyer TO payer; ALTER TABLE trades RENAME seller TO payee",
        TRADES.formatted("payee", "payer"),
        atAttach);
    sql(app, "UPDATE trades SET payer = 'ed'");

    assertThat(store.list("cy", "", 9).getRowsList()).isEmpty();
    erase("ed");
    assertThat(sql(app, "SELECT id FROM trades")).containsExactly("1");
    erase("di");
    assertThat(server.sql("TABLE trades")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aReopenedSubjectsRowsStayNew(boolean atAttach) throws Exception {
    add(
        "CREATE TABLE gifts (gone int, id int PRIMARY KEY, sender text, receiver text); ALTER TABLE gifts DROP gone",
        GIFTS.formatted("sender", "receiver"));
    reopenCy();
    sql(app, "INSERT INTO gifts VALUES (1, 'cy', NULL, 3, 1), (2, NULL, 'cy', 1, 3)");

    migrate(
        "ALTER TABLE gifts RENAME sender TO giver; ALTER TABLE gifts RENAME receiver TO taker; ALTER TABLE gifts RENAME id TO n",
        GIFTS.formatted("taker", "giver"),
        atAttach);
    assertCyHasTwoGifts();

    migrate(
        "ALTER TABLE gifts RENAME giver TO x; ALTER TABLE gifts RENAME taker TO giver; ALTER TABLE gifts RENAME x TO taker",
        "",
        atAttach);
    assertCyHasTwoGifts();
  }

  @Test
  void rowsThatWereUndatedCanStillBeCalledNew() throws Exception {
    reopenCy();
    add(
        "CREATE TABLE gifts (n int, sender text, receiver text); INSERT INTO gifts VALUES (1, 'cy', NULL), (2, NULL, 'cy')",
        GIFTS.formatted("sender", "receiver"));
    migrate("ALTER TABLE gifts RENAME receiver TO taker", GIFTS.formatted("sender", "taker"), true);
    assertThat(sql(app, "SELECT n FROM gifts")).isEmpty();

    server.sql("SELECT cenotaph.rows_are_new('gifts', 'cy')");

    assertCyHasTwoGifts();
  }

  @Test
  void aJoinedRowStaysNewWhenBothSidesAreRenamed() throws Exception {
    String entries =
        """
        {"name": "public.pots", "subject": "who"},
        {"name": "public.moves", "via": {"table": "public.pots", "on": {"%s": "%s", "%s": "%s"}}}""";
    add(
        """
        CREATE TABLE pots (a int, b int, who text, PRIMARY KEY (a, b)); CREATE TABLE moves (c int, d int);
        INSERT INTO pots VALUES (1, 2, 'cy'); INSERT INTO moves VALUES (1, 2)""",
        entries.formatted("c", "a", "d", "b"));
    reopenCy();
    sql(app, "INSERT INTO pots VALUES (3, 4, 'cy', 3); INSERT INTO moves VALUES (3, 4)");

    migrate(
        """
        ALTER TABLE pots RENAME a TO z; ALTER TABLE pots RENAME b TO y;
        ALTER TABLE moves RENAME c TO w; ALTER TABLE moves RENAME d TO x""",
        entries.formatted("w", "z", "x", "y"),
        false);

    assertThat(sql(app, "SELECT w FROM moves")).containsExactly("3");
    assertFails("CE005", app, "INSERT INTO moves VALUES (1, 2)");
  }

  @Test
  void twoNamesThatChangePlacesAreAFaultUntilAttach() throws Exception {
    add("CREATE TABLE gifts (sender text, receiver text)", GIFTS.formatted("sender", "receiver"));

    server.sql(
        "ALTER TABLE gifts RENAME sender TO x; ALTER TABLE gifts RENAME receiver TO sender; ALTER TABLE gifts RENAME x TO receiver");
    assertThat(store.verifier().survey().getFaultsList().toString()).contains("was renamed");

    add("", "");
    assertThat(store.verifier().survey().getFaultsList()).isEmpty();
  }

  @Test
  void aColumnThatIsPutAsideForOneOfItsNameLosesNoReopenedRow() throws Exception {
    add(
        "CREATE TABLE gifts (n int, sender text, receiver text)",
        GIFTS.formatted("sender", "receiver"));
    reopenCy();
    sql(app, "INSERT INTO gifts VALUES (1, 'cy', NULL, 3, 1), (2, NULL, 'cy', 1, 3)");

    migrate(
        "ALTER TABLE gifts RENAME receiver TO was; ALTER TABLE gifts ADD receiver text; UPDATE gifts SET receiver = was",
        "",
        true);

    assertThatIOException().isThrownBy(() -> store.engine().sweep(List.of(new Target("cy", 2)), 9));
    server.sql("SELECT cenotaph.rows_are_new('gifts', 'cy')");
    assertCyHasTwoGifts();
  }

  private void addTrades() throws Exception {
    add(
        """
        CREATE TABLE trades (buyer text REFERENCES accounts ON DELETE SET NULL, seller text REFERENCES accounts ON DELETE SET NULL, id int);
        INSERT INTO accounts VALUES ('cy'), ('di'), ('ed'); INSERT INTO trades VALUES ('cy', 'di', 1)""",
        TRADES.formatted("buyer", "seller"));
    sql(app, "DELETE FROM accounts WHERE customer IN ('cy', 'di')");
  }

  private void reopenCy() throws Exception {
    erase("cy");
    fence("cy", 3);
  }

  private void assertCyHasTwoGifts() throws Exception {
    assertThat(server.sql("SELECT subject FROM cenotaph.undated")).isEmpty();
    assertThat(store.engine().sweep(List.of(new Target("cy", 2)), 9)).containsOnly(0);
    assertThat(sql(app, "SELECT n FROM gifts")).containsExactlyInAnyOrder("1", "2");
  }

  private void migrate(String statements, String entries, boolean atAttach) throws Exception {
    if (atAttach) {
      config = listing(entries);
      new Attachment(config).attachAfter(statements);
    } else {
      add(statements, entries);
    }
  }
}
