package dev.cenotaph.postgres.owners;

import static dev.cenotaph.postgres.TestServer.sql;
import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.postgres.AttachedBank;
import dev.cenotaph.postgres.attach.Attachment;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Rows whose parent goes with no row trigger, or whose join column a foreign key sets to null. */
class LostParentsTest extends AttachedBank {
  private static final String REVIEWS =
      """
      CREATE TABLE reviews (id int UNIQUE, author text REFERENCES accounts ON DELETE SET NULL, body text)%s;
      CREATE TABLE replies (review int, body text);
      INSERT INTO accounts VALUES ('cy'), ('di');
      INSERT INTO reviews VALUES (1, 'cy', 'by cy'), (2, 'di', 'by di'), (3, NULL, 'by a guest');
      INSERT INTO replies VALUES (1, 'to cy'), (2, 'to di')""";

  private static final String BY_AUTHOR =
      """
      {"name": "public.reviews", "via": {"table": "public.accounts", "on": {"author": "customer"}}, "moves": true%s},
      {"name": "public.replies", "via": {"table": "public.reviews", "on": {"review": "id"}, "reused": "never"}}""";

  private static final String BODIES =
      "SELECT body FROM reviews WHERE body IS NOT NULL UNION ALL SELECT body FROM replies";

  @ParameterizedTest
  @ValueSource(strings = {"", ", \"anonymize\": [\"body\"]"})
  void aRowWhoseJoinColumnIsSetToNullStaysItsOwners(String rule) throws Exception {
    add(REVIEWS.formatted(""), BY_AUTHOR.formatted(rule));
    sql(app, "DELETE FROM accounts WHERE customer IN ('cy', 'di')");
    assertThat(sql(app, BODIES)).hasSize(5);
    assertThat(store.list("cy", "", 100).getRowsList().toString())
        .contains("by cy", "to cy")
        .doesNotContain("by di", "cenotaph_owner");

    fence("cy", 2);
    assertThat(sql(app, BODIES)).containsExactlyInAnyOrder("by di", "by a guest", "to di");
    assertFails("CE001", app, "INSERT INTO replies VALUES (1, 'late')");
    sweep("cy", 100);

    assertThat(left("cy")).isZero();
    assertThat(server.sql(BODIES)).containsExactlyInAnyOrder("by di", "by a guest", "to di");
  }

  @Test
  void andIsKeptIfItsRuleSaysSo() throws Exception {
    add(
        REVIEWS.formatted(""),
        BY_AUTHOR.formatted(", \"keep\": {\"for\": \"5 years\", \"why\": \"law\"}"));
    sql(app, "DELETE FROM accounts WHERE customer = 'cy'");
    assertThat(preview("cy")).contains("public.reviews kept 1");
    erase("cy");

    assertThat(sql(app, BODIES)).containsExactlyInAnyOrder("by di", "by a guest", "to di");
    assertThat(server.sql(BODIES)).contains("by cy").doesNotContain("to cy");
  }

  @Test
  void evenIfThatMovesItToAnotherPartition() throws Exception {
    add(
        """
        CREATE TABLE reviews (author text REFERENCES accounts ON DELETE SET NULL, body text) PARTITION BY LIST (author);
        CREATE TABLE reviews_of_nobody PARTITION OF reviews FOR VALUES IN (NULL);
        CREATE TABLE reviews_of_others PARTITION OF reviews DEFAULT;
        INSERT INTO accounts VALUES ('cy'); INSERT INTO reviews VALUES ('cy', 'by cy'), (NULL, 'by a guest')""",
        "{\"name\": \"public.reviews\", \"subject\": \"author\"}");

    sql(app, "DELETE FROM accounts WHERE customer = 'cy'");
    sql(app, "UPDATE reviews SET body = body || ', again'");
    erase("cy");

    assertThat(server.sql("SELECT body FROM reviews")).containsExactly("by a guest, again");
  }

  @Test
  void untilItIsJoinedAgain() throws Exception {
    add(REVIEWS.formatted(""), BY_AUTHOR.formatted(""));
    sql(app, "DELETE FROM accounts WHERE customer = 'cy'");
    sql(app, "UPDATE reviews SET author = 'di' WHERE id = 1");

    erase("cy");
    assertThat(sql(app, BODIES)).hasSize(5);
    erase("di");
    assertThat(server.sql(BODIES)).containsExactly("by a guest");
  }

  @Test
  void thoughItsJoinColumnHasBeenRenamed() throws Exception {
    add(REVIEWS.formatted(""), BY_AUTHOR.formatted(""));
    sql(app, "DELETE FROM accounts WHERE customer = 'cy'");
    config = listing(BY_AUTHOR.formatted("").replace("author", "writer"));
    new Attachment(config).attachAfter("ALTER TABLE reviews RENAME author TO writer");
    sql(app, "UPDATE reviews SET writer = 'di' WHERE id = 1");

    erase("di");

    assertThat(server.sql(BODIES)).containsExactly("by a guest");
  }

  @Test
  void eachOfItsJoinsKeepsItsOwnOwner() throws Exception {
    add(
        """
        CREATE TABLE trades (buyer text REFERENCES accounts ON DELETE SET NULL, seller text REFERENCES accounts ON DELETE SET NULL, id int);
        INSERT INTO accounts VALUES ('cy'), ('di'), ('ed'); INSERT INTO trades VALUES ('cy', 'di', 1), ('cy', 'di', 2)""",
        """
        {"name": "public.trades", "via": [{"table": "public.accounts", "on": {"buyer": "customer"}},
          {"table": "public.accounts", "on": {"seller": "customer"}}], "owned": {}, "moves": true}""");
    sql(app, "DELETE FROM accounts WHERE customer IN ('cy', 'di')");
    sql(app, "UPDATE trades SET buyer = 'ed' WHERE id = 2");

    erase("di");
    assertThat(sql(app, "SELECT id FROM trades")).containsExactlyInAnyOrder("1", "2");
    erase("ed");
    assertThat(server.sql("SELECT id FROM trades")).containsExactly("1");
    erase("cy");
    assertThat(server.sql("SELECT id FROM trades")).isEmpty();
  }

  @Test
  void andIsAnonymizedForItThoughTheRowHasAnother() throws Exception {
    add(
        """
        CREATE TABLE tickets (staff text, about text REFERENCES accounts ON DELETE SET NULL, name text);
        INSERT INTO accounts VALUES ('cy'); INSERT INTO tickets VALUES ('bo', 'cy', 'Cy')""",
        """
        {"name": "public.tickets", "subject": "staff", "anonymize": ["name"],
         "via": {"table": "public.accounts", "on": {"about": "customer"}}}""");
    sql(app, "DELETE FROM accounts WHERE customer = 'cy'");

    erase("cy");

    assertThat(sql(app, "SELECT concat(staff, name) FROM tickets")).containsExactly("bo");
  }

  @Test
  void evenIfItsOwnersFenceArrivesMeanwhile() throws Exception {
    add(REVIEWS.formatted(""), BY_AUTHOR.formatted(""));
    sql(app, "BEGIN; DELETE FROM accounts WHERE customer = 'cy'");

    fence("cy", 2);
    sql(app, "COMMIT");

    erase("cy");
    assertThat(server.sql(BODIES)).doesNotContain("by cy", "to cy");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "\"subject\": \"author\"",
        "\"via\": {\"table\": \"public.accounts\", \"on\": {\"author\": \"name\"}}"
      })
  void evenIfTheKeyCameAndWentWhileNoAgentLooked(String link) throws Exception {
    addReviewOfCy(link);
    String key = link.contains("via") ? "name" : "customer";

    unwatched(
        """
        ALTER TABLE reviews ADD CONSTRAINT by FOREIGN KEY (author) REFERENCES accounts (%s) ON DELETE SET NULL;
        DELETE FROM accounts WHERE customer = 'cy'; ALTER TABLE reviews DROP CONSTRAINT by"""
            .formatted(key));

    assertThat(faultDetails()).isEmpty();
    assertThat(erase("cy")).isOne();
  }

  @Test
  void aKeyCannotHandRowsToAPlaceholder() throws Exception {
    addReviewOfCy("\"subject\": \"author\", \"moves\": true");
    server.sql(
        "ALTER TABLE reviews ALTER author SET DEFAULT 'bo', ADD FOREIGN KEY (author) REFERENCES accounts ON DELETE SET DEFAULT");

    assertFails("CE006", app, "DELETE FROM accounts WHERE customer = 'cy'");

    assertThat(refusals()).singleElement().asString().startsWith("cy OWNER_CHANGED");
  }

  @Test
  void aRowKeepsItsOwnerWhenAKeyCascadesANull() throws Exception {
    addReviewOfCy(
        "\"via\": {\"table\": \"public.accounts\", \"on\": {\"author\": \"name\"}}, \"moves\": true");
    server.sql(
        "ALTER TABLE reviews ADD FOREIGN KEY (author) REFERENCES accounts (name) ON UPDATE CASCADE");

    sql(app, "UPDATE accounts SET name = NULL");

    assertThat(erase("cy")).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DROP TABLE carts_1",
        "ALTER TABLE carts DETACH PARTITION carts_1; DROP TABLE carts_1",
        "TRUNCATE carts",
        "DELETE FROM carts",
        "ALTER TABLE items ADD FOREIGN KEY (cart) REFERENCES carts; DROP TABLE carts_1 CASCADE"
      })
  void rowsWhoseParentsGoStayTheirOwnersWithNoEventTrigger(String statements) throws Exception {
    addItems();

    unwatched(statements);

    assertThat(faultDetails()).isEmpty();
    assertThat(export("cy")).hasSize(1);
    erase("cy");
    assertThat(server.sql("TABLE items")).isEmpty();
  }

  @Test
  void soDoThoseThatWereBeingWritten() throws Exception {
    addItems();
    sql(app, "BEGIN; INSERT INTO items VALUES (1)");
    Future<?> drop = waiting(connect("postgres"), "DROP TABLE carts_1");
    sql(app, "COMMIT");
    drop.get();

    assertThat(erase("cy")).isEqualTo(2);
  }

  @Test
  void andThoseWhoseParentsACrashEmpties() throws Exception {
    addItems();
    server.sql("ALTER TABLE carts_1 SET UNLOGGED");

    server.kill();
    server.boot();
    open();

    assertThat(server.sql("TABLE carts")).isEmpty();
    assertThat(erase("cy")).isOne();
  }

  @ParameterizedTest
  @ValueSource(strings = {"pg_temp.payments_new", "payments_new"})
  void droppingANamesakeWaitsForNoReaderOfThePartition(String name) throws Exception {
    sql(app, "BEGIN; SELECT FROM payments");

    server.sql("SET lock_timeout = '5s'; CREATE TEMP TABLE payments_new (); DROP TABLE " + name);

    assertThat(sql(app, "SELECT id FROM payments WHERE id = 55")).hasSize(1);
  }

  @Test
  void norDoesOneThatTheSearchPathSelects() throws Exception {
    sql(app, "BEGIN; SELECT FROM payments");

    server.sql(
        """
        SET lock_timeout = '5s'; CREATE SCHEMA reference; SET search_path = reference, public;
        CREATE TABLE payments_new (); DROP TABLE payments_new""");

    assertThat(sql(app, "SELECT id FROM payments WHERE id = 55")).hasSize(1);
  }

  private void addItems() throws Exception {
    add(
        """
        CREATE TABLE carts (id int PRIMARY KEY, who text) PARTITION BY LIST (id);
        CREATE TABLE carts_1 PARTITION OF carts DEFAULT; CREATE TABLE items (cart int);
        INSERT INTO carts VALUES (1, 'cy'); INSERT INTO items VALUES (1)""",
        """
        {"name": "public.carts", "subject": "who"},
        {"name": "public.items", "via": {"table": "public.carts", "on": {"cart": "id"}}}""");
  }

  private void addReviewOfCy(String link) throws Exception {
    add(
        "CREATE TABLE reviews (author text); INSERT INTO accounts VALUES ('cy', 'cy'); INSERT INTO reviews VALUES ('cy')",
        "{\"name\": \"public.reviews\", " + link + "}");
  }
}
