package dev.cenotaph.postgres.owners;

import static dev.cenotaph.postgres.TestServer.sql;
import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.postgres.AttachedBank;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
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
