package dev.cenotaph.postgres;

import static dev.cenotaph.postgres.TestServer.sql;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A table's new join puts only its own rows in doubt. Ann and bo are reopened. */
class NewJoinsTest extends AttachedBank {
  private static final String CARDS =
      """
      {"name": "public.cards", "via": [{"table": "public.pots", "on": {"pot": "id"}}%s]}""";
  private static final String BY_SPARE =
      """
      , {"table": "public.pots", "on": {"spare": "id"}}""";

  @BeforeEach
  void reopen() throws Exception {
    add(
        """
        CREATE TABLE pots (id int PRIMARY KEY, who text); CREATE TABLE cards (id int, pot int, spare int);
        INSERT INTO pots VALUES (3, 'ann'); INSERT INTO cards VALUES (0, 3)""",
        "{\"name\": \"public.pots\", \"subject\": \"who\"}," + CARDS.formatted(""));
    erase("ann");
    erase("bo");
    fence("ann", 3);
    fence("bo", 3);
    sql(app, "INSERT INTO pots VALUES (1, 'ann', 3), (2, 'bo', 3), (3, 'heir', 1)");
    sql(app, "INSERT INTO cards VALUES (1, 1), (3, 3)");
  }

  /** An upgrade from 0.2.0 adds the same column. */
  @Test
  void theColumnForLooseRowsHidesNone() throws Exception {
    add(
        "ALTER TABLE cards ADD FOREIGN KEY (pot) REFERENCES pots ON DELETE SET NULL",
        CARDS.formatted(""));

    assertThat(server.sql("TABLE cenotaph.undated")).isEmpty();
    assertThat(sql(app, "SELECT id FROM cards WHERE cenotaph_loose IS NULL"))
        .containsExactly("1", "3");
  }

  @Test
  void aSecondJoinHidesOnlyTheRowsOfThoseWhomItLeadsTo() throws Exception {
    add("INSERT INTO cards VALUES (2, NULL, 2)", CARDS.formatted(BY_SPARE));

    assertThat(server.sql("SELECT subject FROM cenotaph.undated")).containsExactly("bo");
    assertThat(sql(app, "SELECT id FROM cards")).containsExactly("1", "3");
  }

  @Test
  void itStillDoubtsARowUnderAKeyThatHasPassedOn() throws Exception {
    add("INSERT INTO cards VALUES (2, NULL, 3)", CARDS.formatted(BY_SPARE));

    assertThat(server.sql("SELECT subject FROM cenotaph.undated")).containsExactly("heir");
    assertThat(sql(app, "SELECT id FROM cards")).containsExactly("1");
  }
}
