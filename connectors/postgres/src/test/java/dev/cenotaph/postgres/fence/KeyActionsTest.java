package dev.cenotaph.postgres.fence;

import static dev.cenotaph.postgres.TestServer.sql;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.cenotaph.postgres.AttachedBank;
import dev.cenotaph.postgres.attach.Attachment;
import org.junit.jupiter.api.Test;

/** Writes that a foreign key's action makes or sets off, for ann, who is reopened. */
class KeyActionsTest extends AttachedBank {
  private static final String CARRYING =
      "DO $$ BEGIN PERFORM cenotaph.carry('ann', %s); %s; END $$";

  @Test
  void aTriggersInsertHasTheCarriedGeneration() throws Exception {
    reopenAnn();

    assertFails("CE001", app, CARRYING.formatted(1, "DELETE FROM cards"));
    sql(app, CARRYING.formatted(3, "DELETE FROM cards"));

    assertThat(sql(app, "SELECT who FROM trail")).containsExactly("ann");
  }

  @Test
  void aRowThatFollowsAChangedIdGetsThatSubjectsGeneration() throws Exception {
    reopenAnn();
    fence("cy", 2);
    Attachment attachment = new Attachment(config);
    sql(app, CARRYING.formatted(3, "DELETE FROM orders"));

    assertThatIOException()
        .isThrownBy(() -> attachment.attachAfter("UPDATE people SET id = 'cy'"))
        .withMessageContaining("who is erased");
    attachment.attachAfter("UPDATE people SET id = 'anna'");
    assertThat(sql(app, "SELECT who || cenotaph_generation FROM cards")).containsExactly("anna1");
    attachment.attachAfter("UPDATE people SET id = 'ann'");
    assertThat(sql(app, "SELECT who || cenotaph_generation FROM cards")).containsExactly("ann3");
  }

  @Test
  void anErasedRowFollowsNoChangedId() throws Exception {
    reopenAnn();
    fence("ann", 5);
    behindTheFence("UPDATE people SET cenotaph_generation = 5");

    assertThatIllegalArgumentException()
        .isThrownBy(() -> new Attachment(config).attachAfter("UPDATE people SET id = 'anna'"))
        .withMessageContaining("public.cards has rows of a generation");
  }

  private void reopenAnn() throws Exception {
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
        {"name": "public.cards", "subject": "who"},
        {"name": "public.trail", "subject": "who"}""");
    erase("ann");
    fence("ann", 3);
    sql(
        app,
        CARRYING.formatted(
            3,
            """
            INSERT INTO people VALUES ('ann', 3); INSERT INTO cards VALUES (1, 'ann', 3);
            INSERT INTO orders VALUES ('ann', 1, 3)"""));
  }
}
