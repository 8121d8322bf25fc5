package dev.cenotaph.postgres;

import static dev.cenotaph.postgres.TestServer.sql;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Writes that a foreign key's action makes or sets off, for ann, who is reopened. */
class KeyActionsTest extends AttachedBank {
  private static final String CARRYING =
      "DO $$ BEGIN PERFORM cenotaph.carry('ann', %d); %s; END $$";

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aTriggersInsertHasTheCarriedGeneration(boolean withColumns) throws Exception {
    reopenAnn(withColumns);

    assertFails("CE001", app, CARRYING.formatted(1, "DELETE FROM cards"));
    sql(app, CARRYING.formatted(3, "DELETE FROM cards"));

    assertThat(sql(app, "SELECT who FROM trail")).containsExactly("ann");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aRowThatFollowsAChangedIdGetsThatSubjectsGeneration(boolean withColumns) throws Exception {
    reopenAnn(withColumns);
    fence("cy", 2);

    assertFails("CE001", app, "UPDATE people SET id = 'cy', cenotaph_generation = 1");
    sql(app, "UPDATE people SET id = 'anna', cenotaph_generation = 1");
    assertThat(sql(app, "SELECT who FROM cards")).containsExactly("anna");

    assertFails("CE001", app, "UPDATE people SET id = 'ann'");
    sql(app, "UPDATE people SET id = 'ann', cenotaph_generation = 3");
    assertThat(sql(app, "SELECT who FROM cards")).containsExactly("ann");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anErasedRowFollowsNoChangedId(boolean withColumns) throws Exception {
    reopenAnn(withColumns);
    fence("ann", 5);
    unwatched(
        """
        SELECT cenotaph_private.quietly(id, 'UPDATE people SET cenotaph_generation = 5')
        FROM cenotaph.attached WHERE relation = 'people'::regclass""");

    assertFails("CE001", app, "UPDATE people SET id = 'anna', cenotaph_generation = 1");
  }

  private void reopenAnn(boolean withColumns) throws Exception {
    add(
        """
        CREATE TABLE people (id text PRIMARY KEY);
        CREATE TABLE cards (id int PRIMARY KEY, who text REFERENCES people ON UPDATE CASCADE);
        CREATE TABLE orders (who text, card int REFERENCES cards ON DELETE SET NULL);
        CREATE TABLE trail (who text);
        CREATE FUNCTION trace() RETURNS trigger LANGUAGE plpgsql AS
          'BEGIN INSERT INTO trail (who) VALUES (OLD.who); RETURN NEW; END';
        CREATE TRIGGER trace BEFORE UPDATE ON orders FOR EACH ROW EXECUTE FUNCTION trace()""",
        """
        {"name": "public.people", "subject": "id"}, {"name": "public.orders", "subject": "who"},
        {"name": "public.cards", "subject": "who", "generation_column": %1$b},
        {"name": "public.trail", "subject": "who", "generation_column": %1$b}"""
            .formatted(withColumns));
    erase("ann");
    fence("ann", 3);
    sql(
        app,
        CARRYING.formatted(
            3,
            """
            INSERT INTO people VALUES ('ann', 3); INSERT INTO cards VALUES (1, 'ann'%s);
            INSERT INTO orders VALUES ('ann', 1, 3)"""
                .formatted(withColumns ? ", 3" : "")));
  }
}
