package dev.cenotaph.postgres;

import static dev.cenotaph.core.KnownBug.expectedToFail;
import static dev.cenotaph.postgres.TestServer.sql;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A mail under cy's former address, when her id changes or its partition is away for a while. */
class StrandedKeysTest extends AttachedBank {
  private static final String MAILS = "SELECT email FROM mails";
  private static final String LOAD =
      """
      CREATE TABLE part (LIKE mails); INSERT INTO part VALUES ('%s'); ALTER TABLE mails ATTACH PARTITION part DEFAULT""";

  @BeforeEach
  void leaveAnAddress() throws Exception {
    add(
        """
        CREATE TABLE people (id text PRIMARY KEY, email text);
        CREATE TABLE lockers (who text UNIQUE, code int); CREATE TABLE openings (code int);
        CREATE TABLE mails (email text) PARTITION BY LIST (email); CREATE TABLE part PARTITION OF mails DEFAULT;
        CREATE TABLE guests PARTITION OF mails FOR VALUES IN ('guest@x');
        INSERT INTO people VALUES ('cy', 'old@x'), ('di', 'di@x'); INSERT INTO mails VALUES ('old@x')""",
        """
        {"name": "public.people", "subject": "id"}, {"name": "public.lockers", "subject": "who"},
        {"name": "public.openings", "via": {"table": "public.lockers", "on": {"code": "code"}}},
        {"name": "public.mails", "via": {"table": "public.people", "on": {"email": "email"}}}""");
    sql(app, "UPDATE people SET email = 'new@x' WHERE id = 'cy'");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void itFollowsHerAccountToANewId(int generation) throws Exception {
    if (generation > 1) {
      fence("cyan", generation);
    }
    sql(
        app,
        "UPDATE people SET id = 'cyan', cenotaph_generation = %d WHERE id = 'cy'"
            .formatted(generation));

    erase("cy");
    assertThat(sql(app, MAILS)).containsExactly("old@x");
    assertThat(store.list("cyan", "", 9).getRowsCount()).isEqualTo(2);
    fence("cyan", generation + 1);
    sweep("cyan", 9);
    assertThat(server.sql(MAILS)).isEmpty();
  }

  @Test
  void butNotARowThatSheHandsToSomeoneElse() throws Exception {
    sql(app, "INSERT INTO lockers VALUES ('cy', 1); UPDATE lockers SET who = 'di'");

    erase("di");
    assertThat(sql(app, MAILS)).containsExactly("old@x");
    erase("cy");
    assertThat(server.sql(MAILS)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE people DROP CONSTRAINT people_pkey",
        "DELETE FROM people WHERE id = 'cy'"
      })
  void evenIfThatRowIsHerOnlyUniqueOne(String change) throws Exception {
    add(change, "");

    butNotARowThatSheHandsToSomeoneElse();
  }

  @Test
  void norDoTheFormerKeysOfThatRowWhileSheHasOthers() throws Exception {
    add("ALTER TABLE people DROP CONSTRAINT people_pkey", "");
    sql(app, "INSERT INTO lockers VALUES ('cy', 1); INSERT INTO openings VALUES (1)");
    sql(app, "UPDATE lockers SET code = 2; UPDATE lockers SET who = 'di'");

    erase("di");

    assertThat(sql(app, "SELECT code FROM openings")).containsExactly("1");
  }

  @Test
  void aRowChangesHandsWhileAnotherTableIsRenamed() throws Exception {
    sql(app, "INSERT INTO lockers VALUES ('cy', 1)");
    server.sql("ALTER TABLE people RENAME TO persons");

    assertThat(sql(app, "UPDATE lockers SET who = 'di' RETURNING who")).containsExactly("di");
  }

  @Test
  void itFollowsAnIdThatNoIndexMakesUnique() throws Exception {
    add("ALTER TABLE people DROP CONSTRAINT people_pkey", "");
    sql(app, "UPDATE people SET id = 'cyan' WHERE id = 'cy'");
    erase("cyan");
    List<String> left = server.sql(MAILS);

    expectedToFail("pg9-15", () -> assertThat(left).isEmpty());
  }

  @Test
  void aPartitionThatBringsItBackAfterHerErasureIsAFault() throws Exception {
    server.sql("DROP TABLE part");
    erase("cy");
    server.sql(LOAD.formatted("old@x"));

    assertThat(faults()).contains("mails has rows with no owner");
    List<String> seen = sql(app, MAILS);
    expectedToFail("pg9-16", () -> assertThat(seen).isEmpty());

    add("DELETE FROM mails", "");
    assertThat(faults()).isEqualTo("[]");
  }

  @Test
  void oneWhoseRowsHaveOwnersIsNot() throws Exception {
    server.sql("DROP TABLE part; INSERT INTO mails VALUES ('guest@x')");
    erase("cy");
    server.sql(LOAD.formatted("di@x"));

    assertThat(faults()).isEqualTo("[]");
  }

  private String faults() throws Exception {
    return store.verifier().survey().getFaultsList().toString();
  }
}
