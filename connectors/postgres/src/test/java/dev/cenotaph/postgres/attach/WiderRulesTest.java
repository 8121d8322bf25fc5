package dev.cenotaph.postgres.attach;

import static dev.cenotaph.postgres.TestServer.sql;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.cenotaph.postgres.AttachedBank;
import org.junit.jupiter.api.Test;

/** A rule gains columns after an erasure has dealt with some of its rows. */
class WiderRulesTest extends AttachedBank {

  private static final String POTS =
      """
        CREATE TABLE pots (id int PRIMARY KEY, a text, b text, title text); CREATE TABLE entries (pot int, card text);
        INSERT INTO pots VALUES (1, 'ann', 'bo', 'Ann and Bo'), (2, 'cy', 'bo', 'Cy and Bo'); INSERT INTO entries VALUES (1, 'Ann')""";
  private static final String RULES =
      """
        {"name": "public.pots", "subject": ["a", "b"], %s},
        {"name": "public.entries", "via": {"table": "public.pots", "on": {"pot": "id"}}, %s}""";
  private static final String NOTHING = "\"owned\": {}";

  @Test
  void aRowThatOnlyMentionedTheErasedSubjectIsNotAnonymized() throws Exception {
    String rule =
        """
        {"name": "public.bills", "subject": "who", "anonymize": [%s], "reference": ["adviser"], "owned": {"adviser": ["advice"]}}""";
    add(
        """
        CREATE TABLE bills (who text, payer text, street text, adviser text, advice text);
        INSERT INTO bills VALUES ('bo', NULL, 'Elm', 'ann', 'save')""",
        rule.formatted("\"payer\""));
    erase("ann");

    add("", rule.formatted("\"payer\", \"street\""));

    assertThat(sql(app, "UPDATE bills SET payer = 'Bo' RETURNING street")).containsExactly("Elm");
  }

  @Test
  void aFirstAnonymizeLeavesNoErasedCoOwnersValues() throws Exception {
    add(POTS, RULES.formatted(NOTHING, NOTHING));
    erase("ann");
    String wider = RULES.formatted("\"anonymize\": [\"title\"]", NOTHING);

    assertThatThrownBy(() -> add("", wider))
        .hasMessageContainingAll("public.pots", "title", "accept");

    sql(app, "UPDATE pots SET title = NULL WHERE id = 1");
    add("", wider);
    assertThat(sql(app, "SELECT concat(title) FROM pots")).containsOnly("", "Cy and Bo");
  }

  @Test
  void norDoesANewOwnedColumnUnderASharedParent() throws Exception {
    add(POTS, RULES.formatted(NOTHING, NOTHING));
    erase("ann");

    assertThatThrownBy(() -> add("", RULES.formatted(NOTHING, "\"owned\": {\"pot\": [\"card\"]}")))
        .hasMessageContainingAll("public.entries", "card", "accept");
  }

  @Test
  void norDoesALongerListIfTheRowLostItsOwnerBeforeTheFirst() throws Exception {
    add(POTS + "; ALTER TABLE pots ADD memo text", RULES.formatted(NOTHING, NOTHING));
    erase("ann");
    add("", RULES.formatted("\"anonymize\": [\"memo\"]", NOTHING));

    assertThatThrownBy(
            () -> add("", RULES.formatted("\"anonymize\": [\"memo\", \"title\"]", NOTHING)))
        .hasMessageContainingAll("public.pots", "title", "accept");
  }
}
