package dev.cenotaph.postgres.fence;

import static dev.cenotaph.postgres.TestServer.sql;
import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.core.KnownBug;
import dev.cenotaph.postgres.AttachedBank;
import java.sql.ResultSet;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Erasures that arrive while a cursor is part of the way through a table. */
class CursorsTest extends AttachedBank {
  @BeforeEach
  void addRows() throws Exception {
    add(
        """
        CREATE TABLE cards (id int PRIMARY KEY, who text, label text);
        CREATE TABLE uses (card int REFERENCES cards, label text);
        CREATE TABLE pairs (a text, b text, label text);
        INSERT INTO cards VALUES (1, 'bo', 'bo'), (2, 'ann', 'ann'), (3, 'cy', 'cy'), (4, 'di', 'di'), (5, 'ed', 'ed');
        INSERT INTO uses SELECT id, label FROM cards;
        INSERT INTO pairs SELECT who, who, label FROM cards""",
        """
        {"name": "public.cards", "subject": "who"},
        {"name": "public.uses", "via": {"table": "public.cards", "on": {"card": "id"}}},
        {"name": "public.pairs", "subject": ["a", "b"], "owned": {}}""");
  }

  @ParameterizedTest
  @CsvSource({
    "READ COMMITTED, cards, WITHOUT HOLD",
    "READ COMMITTED, uses, WITH HOLD",
    "READ COMMITTED, pairs, WITHOUT HOLD",
    "REPEATABLE READ, cards, WITH HOLD",
    "REPEATABLE READ, uses, WITHOUT HOLD",
    "SERIALIZABLE, pairs, WITHOUT HOLD"
  })
  void itSkipsTheirRows(String isolation, String table, String hold) throws Exception {
    sql(app, "BEGIN ISOLATION LEVEL " + isolation);
    sql(app, "DECLARE walk CURSOR " + hold + " FOR SELECT label FROM " + table);
    assertThat(sql(app, "FETCH walk")).containsExactly("bo");

    fence("ann", 2);
    assertThat(sql(app, "FETCH walk")).containsExactly("cy");

    erase("di");
    fence("di", 3);
    assertThat(sql(app, "FETCH ALL walk")).containsExactly("ed");
  }

  @Test
  void soDoesADriverThatFetchesInBatches() throws Exception {
    List<String> seen = new ArrayList<>();
    app.setAutoCommit(false);
    try (Statement statement = app.createStatement()) {
      statement.setFetchSize(1);
      try (ResultSet rows = statement.executeQuery("SELECT label FROM cards")) {
        erase("ann");
        while (rows.next()) {
          seen.add(rows.getString(1));
        }
      }
    }

    assertThat(seen).containsExactly("bo", "cy", "di", "ed");
  }

  @Test
  void soDoesOneThatHasCopiedItsRows() throws Exception {
    sql(app, "DECLARE held CURSOR WITH HOLD FOR SELECT label FROM cards");
    sql(
        app,
        "BEGIN; DECLARE sorted CURSOR FOR SELECT label FROM cards ORDER BY label DESC; MOVE sorted");
    erase("ann");

    for (String cursor : List.of("held", "sorted")) {
      List<String> rest = sql(app, "FETCH ALL " + cursor);
      KnownBug.expectedToFail("ledgers-20", () -> assertThat(rest).doesNotContain("ann"));
    }
  }

  @Test
  void itsTransactionStillWrites() throws Exception {
    sql(app, "BEGIN; DECLARE walk CURSOR FOR SELECT label FROM cards FOR UPDATE; MOVE walk");
    erase("ann");

    sql(app, "UPDATE cards SET label = 'seen' WHERE CURRENT OF walk");
    sql(app, "INSERT INTO uses VALUES (1, 'again') RETURNING label");

    assertFails("CE001", app, "INSERT INTO cards VALUES (6, 'ann')");
  }

  @Test
  void itStopsWithTheLease() throws Exception {
    sql(app, "BEGIN; DECLARE walk CURSOR FOR SELECT label FROM cards; MOVE walk");

    server.sql("SELECT setval('cenotaph.lease', cenotaph.epoch())");

    assertFails("CE002", app, "FETCH walk");
  }
}
