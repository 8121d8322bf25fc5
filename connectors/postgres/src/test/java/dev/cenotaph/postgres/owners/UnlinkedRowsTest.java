package dev.cenotaph.postgres.owners;

import static dev.cenotaph.postgres.TestServer.sql;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.cenotaph.postgres.AttachedBank;
import java.sql.Connection;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A row with no link does not become a way round an erasure. */
class UnlinkedRowsTest extends AttachedBank {
  private static final String ORDERS =
      "CREATE TABLE orders (id bigint PRIMARY KEY, who text, street text);";
  private static final String RULE =
      "{\"name\": \"public.orders\", \"subject\": \"who\", \"moves\": %s}";
  private static final String JOB =
      "INSERT INTO orders VALUES (1, NULL, 'Elm') ON CONFLICT DO NOTHING";

  @Test
  void aRepeatedJobIsRefusedBeforeAndAfterTheSweepOfItsClaimedRow() throws Exception {
    add(ORDERS, RULE.formatted(false));
    sql(app, JOB + "; UPDATE orders SET who = 'ann'");

    fence("ann", 2);
    assertFails("CE001", app, JOB);
    sweep("ann", 1000);
    assertFails("CE001", app, JOB);

    assertThat(refusals()).containsExactly("ann ERASED 2 1", "ann ERASED 2 1");
  }

  @Test
  void soIsOneThatTheSweepOvertakesOnceItHasBeenJudged() throws Exception {
    add(
        ORDERS
            + """
            CREATE FUNCTION stall(bigint) RETURNS bigint IMMUTABLE LANGUAGE plpgsql AS
              'BEGIN PERFORM pg_advisory_xact_lock_shared(7); RETURN $1; END';
            ALTER TABLE orders ADD CHECK (stall(id) > 0); INSERT INTO orders VALUES (1, 'ann', 'Elm')""",
        RULE.formatted(false));
    sql(app, "UPDATE orders SET who = NULL");
    Connection holder = connect("app");
    sql(holder, "SELECT pg_advisory_lock(7)");
    Future<?> job = waiting(app, JOB);

    erase("ann");
    sql(holder, "SELECT pg_advisory_unlock(7)");

    assertThatThrownBy(job::get).hasMessageContaining("write refused: erased");
    assertThat(server.sql("TABLE orders")).isEmpty();
  }

  @Test
  void aRowDoesNotComeBackAsItsFormerOwners() throws Exception {
    add(ORDERS + "INSERT INTO orders VALUES (1, 'guest', 'Elm')", RULE.formatted(true));
    sql(app, "UPDATE orders SET who = 'ann'");
    erase("ann");

    assertFails("CE004", app, "INSERT INTO orders VALUES (1, 'guest', 'Elm')");
  }

  @Test
  void aRestoreForgetsNoSweptKey() throws Exception {
    add(ORDERS, RULE.formatted(false));
    server.baseBackup();
    sql(app, "INSERT INTO orders VALUES (1, 'ann', 'Elm'); UPDATE orders SET who = NULL");
    erase("ann");

    server.restoreBaseBackup(false);
    goOnFrom(0);
    open();
    fence("ann", 2);

    assertFails("CE001", connect("app"), JOB);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", ", FOREIGN KEY (tenant, who) REFERENCES users (tenant, id)"})
  void aRowKeepsItsOwnerIfTheTransactionThatClearsItsSubjectDeletesThatUser(String key)
      throws Exception {
    add(
        """
        CREATE TABLE users (id text PRIMARY KEY, tenant int, UNIQUE (tenant, id));
        CREATE TABLE orders (id int PRIMARY KEY, tenant int, who text %s);
        INSERT INTO users VALUES ('ann', 1); INSERT INTO orders VALUES (1, 1, 'ann'), (2, 1, 'ann')"""
            .formatted(key),
        "{\"name\": \"public.users\", \"subject\": \"id\"}," + RULE.formatted(true));
    sql(app, "UPDATE orders SET who = NULL WHERE id = 1");
    if (key.isEmpty()) {
      assertFails("CE006", app, "DELETE FROM users; UPDATE orders SET who = NULL WHERE id = 2");
      sql(app, "UPDATE orders SET who = 'guest' WHERE id = 1");
      sql(app, "UPDATE orders SET who = NULL WHERE id = 1");
      erase("guest");
    }
    sql(app, "BEGIN; UPDATE orders SET who = NULL WHERE id = 2; DELETE FROM users; COMMIT");

    erase("ann");

    assertThat(server.sql("SELECT id FROM orders")).containsExactly("1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"BEFORE", "AFTER"})
  void aHistoryGetsTheOwnersOfARowWhoseLinkIsNull(String timing) throws Exception {
    add(
        """
        CREATE TABLE users (id text PRIMARY KEY); CREATE TABLE log (person text, street text);
        CREATE TABLE orders (id int PRIMARY KEY, who text REFERENCES users ON DELETE SET NULL, street text);
        INSERT INTO users VALUES ('ann'); INSERT INTO orders VALUES (1, 'ann', 'Elm'), (2, NULL, 'Oak');
        CREATE FUNCTION log() RETURNS trigger LANGUAGE plpgsql AS $$ DECLARE o orders := coalesce(NEW, OLD);
        BEGIN INSERT INTO log (person, street) VALUES (o.who, o.street); RETURN o; END $$;
        CREATE TRIGGER log %s UPDATE OR DELETE ON orders FOR EACH ROW EXECUTE FUNCTION log()"""
            .formatted(timing),
        """
        {"name": "public.users", "subject": "id"}, {"name": "public.log", "subject": "person"},"""
            + RULE.formatted(false));
    sql(
        app,
        "BEGIN; DELETE FROM users; DELETE FROM orders; INSERT INTO log VALUES (NULL, 'Ash'); COMMIT");
    assertThat(server.sql("SELECT street FROM log")).hasSize(4);

    erase("ann");

    assertThat(server.sql("SELECT street FROM log")).containsExactlyInAnyOrder("Oak", "Ash");
  }

  @Test
  void aDeleteCarriesAGenerationAsAnUpdateDoesUnlessAForeignKeyMakesIt() throws Exception {
    add(
        """
        CREATE SCHEMA reference; CREATE TABLE reference.kinds (name text PRIMARY KEY); INSERT INTO reference.kinds VALUES ('debit');
        CREATE TABLE cards (n int, who text, kind text REFERENCES reference.kinds ON DELETE CASCADE)""",
        "{\"name\": \"public.cards\", \"subject\": \"who\"}");
    erase("ann");
    fence("ann", 3);
    sql(
        app,
        "SELECT cenotaph.carry('ann', 3); INSERT INTO cards SELECT n, 'ann', 'debit' FROM generate_series(1, 3) n");

    assertFails("CE001", app, "DELETE FROM cards WHERE who = 'ann'");
    sql(app, "SELECT cenotaph.carry('ann', 3); DELETE FROM cards WHERE n = 1");
    sql(app, "SELECT cenotaph.carry_each_row(); DELETE FROM cards WHERE n = 2");
    assertThat(sql(app, "SELECT n FROM cards")).containsExactly("3");
    server.sql("DELETE FROM reference.kinds");

    assertThat(sql(app, "SELECT n FROM cards")).isEmpty();
    assertThat(refusals()).containsExactly("ann STALE_GENERATION 3 1");
  }
}
