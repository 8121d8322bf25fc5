package dev.cenotaph.postgres.attach;

import static dev.cenotaph.postgres.TestServer.sql;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatException;

import dev.cenotaph.postgres.AttachedBank;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Changes to the columns that the fence depends on. */
class MigrationTest extends AttachedBank {
  private static final String UUID = "00000000-0000-0000-0000-00000000000";

  @ParameterizedTest
  @CsvSource({"int, text, ''", "int, bigint, ''", "text, uuid, " + UUID})
  void aJoinColumnTakesAnyTypeInOneStep(String from, String to, String prefix) throws Exception {
    addPots(from, prefix);

    new Attachment(config)
        .attachAfter(
            """
            ALTER TABLE pots ALTER id TYPE %1$s USING id::%1$s;
            ALTER TABLE moves ALTER pot TYPE %1$s USING pot::%1$s; -- done"""
                .formatted(to));

    assertThat(server.sql("SELECT pg_typeof(pot)::text FROM moves")).containsExactly(to);
    assertFenced(prefix);
  }

  @ParameterizedTest
  @ValueSource(strings = {"COMMIT", "SELECT 1 / 0", "ALTER TABLE moves DROP pot"})
  void aMigrationThatCannotBeFencedChangesNothing(String last) throws Exception {
    addPots("int", "");

    assertThatException()
        .isThrownBy(() -> new Attachment(config).attachAfter("DELETE FROM moves; " + last));

    assertFenced("");
  }

  @ParameterizedTest
  @CsvSource({"uuid, " + UUID + "A, " + UUID + "a", "bigint, 0042, 42", "numeric, +1.5, 1.5"})
  void aTypeThatRespellsAnErasedSubjectWaitsForThatSpellingsErasure(
      String type, String id, String respelled) throws Exception {
    add("CREATE TABLE pots (who text)", "{\"name\": \"public.pots\", \"subject\": \"who\"}");
    erase(id);
    String migration = "ALTER TABLE pots ALTER who TYPE %1$s USING who::%1$s".formatted(type);

    assertThatException()
        .isThrownBy(() -> new Attachment(config).attachAfter(migration))
        .withMessageContaining(id + " as " + respelled);

    erase(respelled);
    new Attachment(config).attachAfter(migration);
    assertFails("CE001", app, "INSERT INTO pots VALUES ('" + id + "')");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "ALTER TABLE pots ALTER id TYPE bigint; ALTER TABLE moves ALTER pot TYPE bigint | ''",
        "INSERT INTO moves VALUES (3) | ''",
        "UPDATE visits SET id = 4 | ''",
        "INSERT INTO visits VALUES (4, 'cy') | visits"
      })
  void aReopenedSubjectsRowsAreUndatedOnlyWhereItHasWrittenThem(String migration, String table)
      throws Exception {
    addPots("int", "");
    add(
        "CREATE TABLE visits (id int PRIMARY KEY, who text)",
        "{\"name\": \"public.visits\", \"subject\": \"who\"}");
    fence("cy", 3);
    sql(
        app,
        """
        BEGIN; SELECT cenotaph.carry('cy', 3); INSERT INTO pots VALUES (3, 'cy', 3);
        INSERT INTO moves VALUES (3); INSERT INTO visits VALUES (3, 'cy'); COMMIT""");

    new Attachment(config).attachAfter(migration);

    assertThat(String.join(" ", server.sql("SELECT relation FROM cenotaph.undated")))
        .isEqualTo(table);
  }

  @Test
  void theRowsBelowThoseThatItMovesFollow() throws Exception {
    addPots("int", "");

    new Attachment(config).attachAfter("UPDATE pots SET who = 'ed'; INSERT INTO moves VALUES (2)");

    assertThat(server.sql("SELECT cenotaph_owner FROM moves")).containsExactly("{1:ed}", "{1:ed}");
  }

  @Test
  void aTableThatItRebuildsIsRefusedWithAWayOn() {
    String rebuild =
        "CREATE TABLE copy AS SELECT customer, body FROM notes; DROP TABLE notes; ALTER TABLE copy RENAME TO notes";

    assertThatException()
        .isThrownBy(() -> new Attachment(config).attachAfter(rebuild))
        .withMessageContainingAll("drop public.notes", "partition of a new parent");
  }

  private void addPots(String type, String prefix) throws Exception {
    add(
        """
        CREATE TABLE pots (id %1$s PRIMARY KEY, who text); CREATE TABLE moves (pot %1$s);
        INSERT INTO pots VALUES ('%2$s1', 'cy'), ('%2$s2', 'di'); INSERT INTO moves SELECT id FROM pots"""
            .formatted(type, prefix),
        """
        {"name": "public.pots", "subject": "who"},
        {"name": "public.moves", "via": {"table": "public.pots", "on": {"pot": "id"}}}""");
    erase("cy");
  }

  private void assertFenced(String prefix) throws Exception {
    assertThat(sql(app, "TABLE moves")).containsExactly(prefix + 2);
    assertThat(store.verifier().survey().getFaultsList()).isEmpty();
    assertFails("CE001", app, "INSERT INTO moves VALUES ('" + prefix + "1')");
    assertThat(erase("di")).isEqualTo(2);
  }
}
