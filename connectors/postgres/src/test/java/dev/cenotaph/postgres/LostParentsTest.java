package dev.cenotaph.postgres;

import static dev.cenotaph.postgres.TestServer.sql;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.cenotaph.protocol.v1.StoreFault;
import java.sql.Connection;
import java.util.List;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Rows whose parent goes with no row trigger, or whose join column a foreign key sets to null. */
class LostParentsTest extends AttachedBank {
  private static final String REVIEWS =
      """
      CREATE TABLE reviews (id int, author text REFERENCES accounts ON DELETE SET NULL, body text)%s;
      CREATE TABLE replies (review int, body text);
      INSERT INTO accounts VALUES ('cy'), ('di');
      INSERT INTO reviews VALUES (1, 'cy', 'by cy'), (2, 'di', 'by di'), (3, NULL, 'by a guest');
      INSERT INTO replies VALUES (1, 'to cy'), (2, 'to di')""";

  private static final String BY_AUTHOR =
      """
      {"name": "public.reviews", "via": {"table": "public.accounts", "on": {"author": "customer"}}%s},
      {"name": "public.replies", "via": {"table": "public.reviews", "on": {"review": "id"}}}""";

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
        .doesNotContain("by di", "cenotaph_loose");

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
    String parts =
        """
         PARTITION BY LIST (author);
        CREATE TABLE reviews_of_nobody PARTITION OF reviews FOR VALUES IN (NULL);
        CREATE TABLE reviews_of_others PARTITION OF reviews DEFAULT""";
    add(REVIEWS.formatted(parts), BY_AUTHOR.formatted(""));
    sql(app, "DELETE FROM accounts WHERE customer = 'cy'");
    sql(app, "UPDATE reviews SET body = 'by cy, again' WHERE id = 1");
    erase("cy");

    assertThat(server.sql(BODIES)).containsExactlyInAnyOrder("by di", "by a guest", "to di");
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
          {"table": "public.accounts", "on": {"seller": "customer"}}]}""");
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

  /** The update waits to file her as the row's owner, after it has found her live. */
  @Test
  void evenIfItsOwnersFenceArrivesMeanwhile() throws Exception {
    add(REVIEWS.formatted(""), BY_AUTHOR.formatted(""));
    Connection blocker = connect("postgres");
    sql(blocker, "BEGIN; LOCK cenotaph.former IN SHARE MODE");
    Future<?> update = waiting(app, "UPDATE reviews SET author = NULL WHERE id = 1");
    fence("cy", 2);
    sql(blocker, "COMMIT");
    assertThat(catchThrowable(update::get)).hasMessageContaining("write refused");

    sweep("cy", 100);

    assertThat(server.sql(BODIES)).doesNotContain("by cy");
  }

  @Test
  void suchAKeyThatIsAddedLaterIsAFaultUntilAttach() throws Exception {
    add(
        REVIEWS.formatted("").replace(" REFERENCES accounts ON DELETE SET NULL", ""),
        BY_AUTHOR.formatted(""));
    sql(app, "DELETE FROM reviews WHERE author IS NULL");
    server.sql(
        "ALTER TABLE reviews ADD FOREIGN KEY (author) REFERENCES accounts ON DELETE SET NULL");
    assertThat(faults()).singleElement().asString().contains("reviews has gained a foreign key");

    new Attachment(config).attach();
    assertThat(faults()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DROP TABLE payments_new",
        "DO $$ BEGIN EXECUTE format('DROP TABLE IF EXISTS %I.\"%s\"', 'public', 'payments' || '_new'); END $$",
        "ALTER TABLE payments DETACH PARTITION Public.Payments_New; DROP TABLE payments_new"
      })
  void rowsWhoseParentsPartitionIsDroppedStayTheirOwners(String statements) throws Exception {
    addSlips();
    server.sql(statements);

    assertThat(faults()).isEmpty();
    erase("ann");
    assertThat(server.sql("TABLE slips")).isEmpty();
  }

  @Test
  void soDoThoseThatWereBeingWritten() throws Exception {
    addSlips();
    sql(app, "DELETE FROM slips");
    sql(app, "BEGIN; INSERT INTO slips VALUES (55)");
    Future<?> drop = waiting(connect("postgres"), "DROP TABLE payments_new");
    sql(app, "COMMIT");
    drop.get();

    erase("ann");

    assertThat(server.sql("TABLE slips")).isEmpty();
  }

  @Test
  void andThoseWhoseForeignKeyGoesWithIt() throws Exception {
    add(
        """
        CREATE TABLE carts (id int PRIMARY KEY, who text) PARTITION BY LIST (id);
        CREATE TABLE carts_1 PARTITION OF carts DEFAULT; CREATE TABLE items (cart int REFERENCES carts);
        INSERT INTO carts VALUES (1, 'cy'); INSERT INTO items VALUES (1)""",
        """
        {"name": "public.carts", "subject": "who"},
        {"name": "public.items", "via": {"table": "public.carts", "on": {"cart": "id"}}}""");
    server.sql("DROP TABLE carts_1 CASCADE");

    erase("cy");

    assertThat(server.sql("TABLE items")).isEmpty();
  }

  @Test
  void aParentThatHasAKeyInTwoSpellingsCanBeTruncated() throws Exception {
    add(
        """
        CREATE TABLE lots (id numeric, who text); CREATE TABLE bids (lot numeric);
        INSERT INTO lots VALUES (1, 'cy'), (1.0, 'cy'); INSERT INTO bids VALUES (1)""",
        """
        {"name": "public.lots", "subject": "who"},
        {"name": "public.bids", "via": {"table": "public.lots", "on": {"lot": "id"}}}""");
    sql(app, "TRUNCATE lots");

    erase("cy");

    assertThat(server.sql("TABLE bids")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"pg_temp.payments_new", "payments_new"})
  void droppingANamesakeWaitsForNoReaderOfThePartition(String name) throws Exception {
    addSlips();
    sql(app, "BEGIN; SELECT FROM payments");

    server.sql("SET lock_timeout = '5s'; CREATE TEMP TABLE payments_new (); DROP TABLE " + name);

    assertThat(sql(app, "SELECT id FROM payments WHERE id = 55")).hasSize(1);
  }

  @Test
  void norDoesOneThatTheSearchPathSelects() throws Exception {
    addSlips();
    sql(app, "BEGIN; SELECT FROM payments");

    server.sql(
        """
        SET lock_timeout = '5s'; CREATE SCHEMA reference; SET search_path = reference, public;
        CREATE TABLE payments_new (); DROP TABLE payments_new""");

    assertThat(sql(app, "SELECT id FROM payments WHERE id = 55")).hasSize(1);
  }

  @Test
  void withNoEventTriggerTheyAreAFaultUntilTheyAreDeleted() throws Exception {
    addSlips();
    unwatched("DROP TABLE payments_new");

    assertThat(faults()).singleElement().asString().contains("slips has rows with no owner");
    new Attachment(config).attach();
    assertThat(faults()).hasSize(1);

    server.sql("DELETE FROM slips");
    new Attachment(config).attach();
    assertThat(faults()).isEmpty();
  }

  @Test
  void evenIfAttachComesBeforeTheAgentHasLooked() throws Exception {
    addSlips();
    unwatched("DROP TABLE payments_new");
    new Attachment(config).attach();

    assertThat(faults()).singleElement().asString().contains("slips has rows with no owner");
  }

  @Test
  void aPartitionThatLeavesNoRowsBehindIsNoFault() throws Exception {
    addSlips();
    unwatched("DELETE FROM slips; DROP TABLE payments_new");

    assertThat(faults()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aParentThatACrashWouldEmptyIsAFaultAndSoAreTheRowsThatOneLeft(boolean crashes)
      throws Exception {
    addSlips();
    server.sql("ALTER TABLE payments_new SET UNLOGGED");
    assertThat(faults()).singleElement().asString().contains("payments_new is unlogged", "slips");
    if (crashes) {
      unwatched(
          """
          ALTER TABLE payments_new DISABLE TRIGGER zzz_cen_truncate; TRUNCATE payments_new;
          ALTER TABLE payments_new ENABLE ALWAYS TRIGGER zzz_cen_truncate""");
    }

    server.sql("ALTER TABLE payments_new SET LOGGED");

    assertThat(faults())
        .hasSize(crashes ? 1 : 0)
        .allMatch(fault -> fault.contains("slips has rows with no owner"));
  }

  @Test
  void butNotIfItWouldEmptyTheJoinedTableToo() throws Exception {
    addSlips();
    server.sql("ALTER TABLE payments_new SET UNLOGGED; ALTER TABLE slips SET UNLOGGED");

    assertThat(faults()).isEmpty();
  }

  private void addSlips() throws Exception {
    add(
        "CREATE TABLE slips (payment bigint); INSERT INTO slips VALUES (55)",
        """
        {"name": "public.slips", "via": {"table": "public.payments", "on": {"payment": "id"}}}""");
  }

  private List<String> faults() throws Exception {
    return store.verifier().survey().getFaultsList().stream().map(StoreFault::getDetail).toList();
  }
}
