package dev.cenotaph.postgres.owners;

import static dev.cenotaph.postgres.TestServer.sql;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.cenotaph.postgres.AttachedBank;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A late write under a key whose row has been swept is refused in its subject's name. */
class SweptKeysTest extends AttachedBank {

  @ParameterizedTest
  @ValueSource(strings = {"", "DEFERRABLE INITIALLY DEFERRED"})
  void theFenceComesBeforeAForeignKey(String timing) throws Exception {
    add(
        """
        CREATE TABLE pots (id int PRIMARY KEY, who text); CREATE TABLE entries (pot bigint REFERENCES pots %s);
        INSERT INTO pots VALUES (1, 'ann')"""
            .formatted(timing),
        """
        {"name": "public.pots", "subject": "who"},
        {"name": "public.entries", "via": {"table": "public.pots", "on": {"pot": "id"}}}""");
    erase("ann");

    assertFails("CE001", app, "INSERT INTO entries VALUES (1)");
    assertFails("CE001", app, "SELECT cenotaph.carry('ann', 1); INSERT INTO entries VALUES (2)");
    assertFails("23503", app, "INSERT INTO entries VALUES (2)");

    assertThat(refusals()).containsExactly("ann ERASED 2 1", "ann ERASED 2 1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"name of ann", "a later name"})
  void aLateSavePutsNoMentionBack(String herLastName) throws Exception {
    add(
        "CREATE TABLE profiles (who text, invited_by text); INSERT INTO profiles VALUES ('bo', 'name of ann')",
        """
        {"name": "public.profiles", "subject": "who",
         "via": {"table": "public.accounts", "on": {"invited_by": "name"}, "reference": true}}""");
    sql(app, "UPDATE accounts SET name = '" + herLastName + "' WHERE customer = 'ann'");
    erase("ann");
    String save = "UPDATE profiles SET invited_by = 'name of ann';";

    assertFails("CE001", app, save);

    assertThat(refusals()).containsExactly("ann ERASED 2 1");
    assertThat(server.sql("SELECT k::text FROM cenotaph.swept_key k"))
        .isNotEmpty()
        .noneMatch(row -> row.contains("name"));
    sql(app, "UPDATE profiles SET invited_by = 'a stranger'");
    sql(app, save + "INSERT INTO accounts VALUES ('cy', 'name of ann')");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '`',
      textBlock =
          """
          uuid; md5('%s')::uuid; {"x": "x"}
          text; '%s'; {"x": "x"}
          int; %s; {"x": "x", "y": "y"}
          """)
  void aKeyOfAnyTypeThatIsNeverReusedGoesToNobodyElse(String type, String value, String on)
      throws Exception {
    add(
        """
        CREATE TABLE trips (x %1$s UNIQUE, y int DEFAULT 0, who text, UNIQUE (x, y));
        CREATE TABLE legs (x %1$s, y int DEFAULT 0); INSERT INTO trips VALUES (%2$s, 0, 'ann'), (NULL, 0, 'ann')"""
            .formatted(type, value.formatted(1)),
        """
        {"name": "public.trips", "subject": "who"},
        {"name": "public.legs", "via": {"table": "public.trips", "on": %s, "reused": "never"}}"""
            .formatted(on));
    erase("ann");
    String swept = value.formatted(1);

    assertFails("CE001", app, "INSERT INTO trips VALUES (" + swept + ", 0, NULL)");
    assertFails("CE004", app, "INSERT INTO trips VALUES (" + swept + ", 0, 'bo')");
    sql(app, "INSERT INTO trips VALUES (" + value.formatted(2) + ", 0, 'bo')");
    assertFails("CE004", app, "UPDATE trips SET x = " + swept);
    sql(app, "INSERT INTO trips VALUES (NULL, 0, 'bo')");

    fence("ann", 3);
    sql(app, "INSERT INTO trips VALUES (" + swept + ", 0, 'ann', 3)");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '`',
      textBlock =
          """
          REPEATABLE READ; trips VALUES (1, 'bo'); CE004
          SERIALIZABLE; trips VALUES (1, 'bo'); CE004
          REPEATABLE READ; orders VALUES (1, NULL); CE001
          """)
  void norUnderASnapshotFromBeforeTheSweep(String level, String row, String state)
      throws Exception {
    add(
        """
        CREATE TABLE trips (id int PRIMARY KEY, who text); CREATE TABLE legs (trip int);
        CREATE TABLE orders (id int PRIMARY KEY, who text);
        INSERT INTO trips VALUES (1, 'ann'); INSERT INTO orders VALUES (1, 'ann')""",
        """
        {"name": "public.trips", "subject": "who"}, {"name": "public.orders", "subject": "who"},
        {"name": "public.legs", "via": {"table": "public.trips", "on": {"trip": "id"}, "reused": "never"}}""");
    sql(app, "UPDATE orders SET who = NULL");
    sql(app, "BEGIN ISOLATION LEVEL " + level + "; SELECT 1");
    erase("ann");
    sql(app, "INSERT INTO " + row.replace("1", "2"));

    assertFails(state, app, "INSERT INTO " + row);
  }

  @Test
  void norDoesAUuidThoughOthersJoinByAnotherKey() throws Exception {
    add(
        """
        CREATE TABLE trips (id uuid PRIMARY KEY, code text UNIQUE, who text);
        CREATE TABLE legs (trip uuid); CREATE TABLE mails (code text);
        INSERT INTO trips VALUES (md5('1')::uuid, 'a', 'ann')""",
        """
        {"name": "public.trips", "subject": "who"},
        {"name": "public.legs", "via": {"table": "public.trips", "on": {"trip": "id"}}},
        {"name": "public.mails", "via": {"table": "public.trips", "on": {"code": "code"}}}""");
    erase("ann");

    assertFails("CE004", app, "INSERT INTO trips VALUES (md5('1')::uuid, 'b', 'bo')");
    sql(app, "INSERT INTO trips VALUES (md5('2')::uuid, 'a', 'bo')");
  }

  @Test
  void aClaimedRowDoesNotComeBackAsAGuests() throws Exception {
    add(
        """
        CREATE TABLE orders (id serial PRIMARY KEY, who text, street text);
        INSERT INTO orders SELECT n, NULL, 'Elm' FROM generate_series(1, 9) n""",
        "{\"name\": \"public.orders\", \"subject\": \"who\", \"moves\": true}");
    sql(app, "UPDATE orders SET who = 'ann'");
    fence("ann", 2);
    while (sweep("ann", 4) > 0) {}

    for (int id = 1; id <= 9; id++) {
      assertFails("CE001", app, "INSERT INTO orders VALUES (" + id + ", NULL, 'Elm')");
    }
    sql(app, "INSERT INTO orders VALUES (10, NULL, 'a guest''s')");
  }

  @ParameterizedTest
  @ValueSource(strings = {"text", "int"})
  void aSeatThatWasSweptCanBeMadeAgainOnceItsKeyIsAccepted(String type) throws Exception {
    add(
        "CREATE TABLE seats (code %s PRIMARY KEY, who text); INSERT INTO seats VALUES ('1', 'ann')"
            .formatted(type),
        "{\"name\": \"public.seats\", \"subject\": \"who\", \"moves\": true}");
    erase("ann");

    assertThatThrownBy(() -> sql(app, "INSERT INTO seats VALUES ('1', NULL)"))
        .hasMessageContaining("\"public.seats_pkey\" in \"accept\"");
    accept("public.seats_pkey");
    assertThat(sql(app, "INSERT INTO seats VALUES ('1', NULL) RETURNING code"))
        .containsExactly("1");
  }

  @Test
  void norARowWhoseLinkWasNull() throws Exception {
    add(
        "CREATE TABLE orders (id int PRIMARY KEY, who text, street text); INSERT INTO orders VALUES (1, 'ann', 'Elm')",
        "{\"name\": \"public.orders\", \"subject\": \"who\"}");
    sql(app, "UPDATE orders SET who = NULL");
    erase("ann");

    assertFails("CE001", app, "INSERT INTO orders VALUES (1, NULL, 'Elm')");

    assertThat(refusals()).containsExactly("ann ERASED 2 1");
    sql(app, "INSERT INTO orders VALUES (2, NULL, 'a guest''s')");
    sql(app, "INSERT INTO orders (id, cenotaph_owner) VALUES (1, '{}')");
  }
}
