package dev.cenotaph.postgres.owners;

import static dev.cenotaph.postgres.TestServer.sql;
import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.participant.Target;
import dev.cenotaph.postgres.AttachedBank;
import dev.cenotaph.postgres.attach.Attachment;
import dev.cenotaph.postgres.model.PostgresConfig;
import java.io.IOException;
import java.sql.Connection;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Tables that are filled outside the fence, and then attached as partitions. */
class LoadedPartitionsTest extends AttachedBank {
  private static final String PARTITION =
      """
      ALTER TABLE orders RENAME TO orders_0;
      CREATE TABLE orders (LIKE orders_0 INCLUDING ALL, FOREIGN KEY (who) REFERENCES people ON DELETE SET NULL)
        PARTITION BY RANGE (id);
      ALTER TABLE orders ATTACH PARTITION orders_0 FOR VALUES FROM (0) TO (9)""";

  private static final String LOAD =
      """
      CREATE TABLE loaded (LIKE %1$s INCLUDING ALL); INSERT INTO loaded VALUES %2$s;
      ALTER TABLE %1$s ATTACH PARTITION loaded DEFAULT""";

  @Test
  void aRowFromBeforeItsAnonymizingIsHiddenAtOnceAndAnonymizedAgain() throws Exception {
    String rows = "(1, 1, 'of ann'), (2, 2, 'of bo')";
    add(
        """
        CREATE TABLE orders (id int PRIMARY KEY, who text, payer text);
        CREATE TABLE parcels (id int PRIMARY KEY, order_id int NOT NULL REFERENCES orders, address text)
          PARTITION BY LIST (id);
        CREATE TABLE lost PARTITION OF parcels DEFAULT; INSERT INTO orders VALUES (1, 'ann'), (2, 'bo');
        INSERT INTO parcels VALUES (3, 1, 'of ann'),"""
            + rows,
        """
        {"name": "public.orders", "subject": "who", "anonymize": ["payer"]},
        {"name": "public.parcels", "via": {"table": "public.orders", "on": {"order_id": "id"}},
          "anonymize": ["address"]}""");
    erase("ann");
    String read = "SELECT concat(id, address) FROM parcels ORDER BY id";

    server.sql(
        "DROP TABLE lost;"
            + LOAD.formatted(
                "parcels",
                "(1, 1, 'of ann', '{1:ann}', false), (2, 2, 'of bo', '{1:bo}', false), (3, 1, NULL, '{}', true)"));

    assertThat(sql(app, read)).containsExactly("2of bo", "3");
    assertThat(sweepOldAnn()).isEqualTo(1);
    assertThat(sql(app, read)).containsExactly("1", "2of bo", "3");
    assertFails("CE001", app, "UPDATE parcels SET address = 'of ann' WHERE id = 1");
  }

  @Test
  void aRowCannotBeLoadedWithoutItsGeneration() throws Exception {
    reopenAnnWithAKeptCheck();
    Connection admin = connect("postgres");

    assertFails("23502", admin, LOAD.formatted("checks", "(2, 'ann', '2000-01-01')"));
    sql(
        admin,
        LOAD.formatted("checks", "(2, 'ann', '2000-01-01', 3), (3, 'ann', '2000-01-01', 1)"));

    assertThat(sql(app, "SELECT id FROM checks")).containsExactly("2");
    assertThat(sweepOldAnn()).isOne();
    assertThat(server.sql("SELECT id FROM checks")).containsExactlyInAnyOrder("1", "2");
  }

  @Test
  void anArchivedPartitionBringsNoErasedRowIntoViewUnderAnyKey() throws Exception {
    add(
        """
        CREATE TABLE letters (name text) PARTITION BY LIST (name); CREATE TABLE archive PARTITION OF letters DEFAULT;
        INSERT INTO letters VALUES ('name of ann'), ('name of bo')""",
        """
        {"name": "public.letters", "via": {"table": "public.accounts", "on": {"name": "name"}, "reused": "trust"}}""");
    sql(app, "UPDATE accounts SET name = 'new ' || name");
    server.sql("ALTER TABLE letters DETACH PARTITION archive");
    server.dumpTable("archive");
    server.sql("DROP TABLE archive");
    erase("ann");
    fence("ann", 3);
    sql(app, "INSERT INTO accounts VALUES ('ann', 'name of ann', 3)");

    server.restoreIntoDatabase();
    unwatched("ALTER TABLE letters ATTACH PARTITION archive DEFAULT");

    assertThat(sql(app, "TABLE letters")).containsExactly("name of bo");
    assertThat(sweepOldAnn()).isOne();
    assertThat(store.verifier().survey().getRepairedAtMs()).isPositive();
  }

  @Test
  void aPartitionThatOnlyComesBackOrIsRepairedKeepsItsGenerations() throws Exception {
    reopenAnnWithAKeptCheck();

    server.sql("ALTER TABLE checks DETACH PARTITION early");
    server.sql("ALTER TABLE checks ATTACH PARTITION early FOR VALUES IN (1)");
    assertThat(sweepOldAnn()).isZero();
    unwatched("DROP POLICY cenotaph_fence ON early");
    assertThat(sweepOldAnn()).isZero();
  }

  @Test
  void aNewParentKeepsItsPartitionsOwnersAndMarks() throws Exception {
    add(
        """
        CREATE TABLE people (id text PRIMARY KEY); CREATE TABLE remarks (about int);
        CREATE TABLE orders (id int PRIMARY KEY, who text REFERENCES people ON DELETE SET NULL, address text);
        INSERT INTO people VALUES ('cy'), ('di'); INSERT INTO orders VALUES (1, 'cy', 'Elm'), (2, 'di', 'Oak')""",
        """
        {"name": "public.people", "subject": "id"},
        {"name": "public.orders", "via": {"table": "public.people", "on": {"who": "id"}}, "anonymize": ["address"]},
        {"name": "public.remarks", "via": {"table": "public.orders", "on": {"about": "id"}}}""");
    sql(app, "DELETE FROM people WHERE id = 'di'");
    erase("cy");

    add(PARTITION, "");

    assertFails("CE001", app, "UPDATE orders SET address = 'Elm' WHERE id = 1");
    assertFails("CE001", app, "INSERT INTO remarks VALUES (1)");
    assertThat(faultDetails()).isEmpty();
    erase("di");
    assertThat(server.sql("SELECT address FROM orders WHERE address IS NOT NULL")).isEmpty();
  }

  @Test
  void soDoesOneOverTwoTables() throws Exception {
    String rule = "{\"name\": \"public.%s\", \"subject\": \"who\", \"anonymize\": [\"address\"]}";
    add(
        """
        CREATE TABLE east (id int PRIMARY KEY, who text, address text); CREATE TABLE west (LIKE east INCLUDING ALL);
        INSERT INTO east VALUES (1, 'cy', 'Elm'); INSERT INTO west VALUES (2, 'cy', 'Oak')""",
        rule.formatted("east") + "," + rule.formatted("west"));
    erase("cy");
    server.sql(
        """
        CREATE TABLE sales (LIKE east INCLUDING ALL) PARTITION BY LIST (id);
        ALTER TABLE sales ATTACH PARTITION east FOR VALUES IN (1); ALTER TABLE sales ATTACH PARTITION west DEFAULT""");
    List<PostgresConfig.Listed> tables =
        listing(rule.formatted("sales")).tables().stream()
            .filter(table -> !table.name().matches("public.(east|west)"))
            .toList();
    new Attachment(new PostgresConfig(config.url(), tables, config.impersonal(), null, true))
        .attach();

    for (int id : List.of(1, 2)) {
      assertFails(
          "CE001", connect("postgres"), "UPDATE sales SET address = 'Elm' WHERE id = " + id);
    }
  }

  private void reopenAnnWithAKeptCheck() throws Exception {
    add(
        """
        CREATE TABLE checks (id int PRIMARY KEY, who text, day date) PARTITION BY LIST (id);
        CREATE TABLE early PARTITION OF checks FOR VALUES IN (1); INSERT INTO checks VALUES (1, 'ann', now())""",
        """
        {"name": "public.checks", "subject": "who", "keep": {"for": "5 years", "from": "day", "why": "AML"}}""");
    erase("ann");
    fence("ann", 3);
  }

  private void surveyAndRenew() throws IOException {
    var unused = store.verifier().survey();
    store.engine().grant(() -> Duration.ofMinutes(1));
  }

  private long sweepOldAnn() throws IOException {
    surveyAndRenew();
    return store.engine().sweep(List.of(new Target("ann", 2)), 100)[0];
  }
}
