package dev.cenotaph.postgres;

import static dev.cenotaph.core.KnownBug.expectedToFail;
import static dev.cenotaph.postgres.TestServer.sql;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;

/** Migrations that would change what keys and anonymized rows are recorded under. */
class RefiledKeysTest extends AttachedBank {
  private static final String RENAME = "ALTER TYPE provider RENAME VALUE 'bird' TO 'x'";
  private static final String PARTITION =
      """
      ALTER TABLE orders RENAME TO orders_0;
      CREATE TABLE orders (LIKE orders_0 INCLUDING ALL, FOREIGN KEY (who) REFERENCES people ON DELETE SET NULL)
        PARTITION BY RANGE (id);
      ALTER TABLE orders ATTACH PARTITION orders_0 FOR VALUES FROM (0) TO (9)""";

  @Test
  void aNewParentKeepsItsPartitionsOwnersMarksAndErasedKeys() throws Exception {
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
    assertThat(faults()).isEqualTo("[]");
    erase("di");
    assertThat(server.sql("SELECT address FROM orders WHERE address IS NOT NULL")).isEmpty();
  }

  @Test
  void oneOverTwoTablesThatBothHaveRecordsIsRefused() throws Exception {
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
    Attachment merged =
        new Attachment(new PostgresConfig(config.url(), tables, config.impersonal(), null, true));

    assertThatThrownBy(merged::attach).hasMessageContaining("public.east, public.west");
  }

  @Test
  void anEnumsValueCanBeRenamedOnlyUntilKeysAreRecorded() throws Exception {
    addLogins();
    server.sql("ALTER TYPE provider RENAME VALUE 'mail' TO 'post'");
    erase("cy");
    server.sql("ALTER TYPE provider ADD VALUE 'later'");

    assertFails("2BP01", connect("postgres"), RENAME);
    assertFails("2BP01", connect("postgres"), "ALTER TYPE provider RENAME VALUE 'later' TO 'x'");
    server.sql("CREATE TYPE mood AS ENUM ('sad'); ALTER TYPE mood RENAME VALUE 'sad' TO 'glad'");
    assertThat(faults()).isEqualTo("[]");
  }

  @Test
  void withNoEventTriggerTheRenameIsAFaultUntilItIsUndone() throws Exception {
    addLogins();
    erase("cy");
    server.sql("DROP EVENT TRIGGER IF EXISTS cenotaph_labels");
    assertThat(faults()).isEqualTo("[]");

    server.sql(RENAME);
    assertThat(faults()).contains("provider", "bird");
    List<String> seen = sql(app, "SELECT passport FROM vettings");
    expectedToFail("pg9-8", () -> assertThat(seen).isEmpty());

    server.sql("ALTER TYPE provider RENAME VALUE 'x' TO 'bird'");
    assertThat(faults()).isEqualTo("[]");
    assertThat(sql(app, "SELECT passport FROM vettings")).isEmpty();
  }

  private void addLogins() throws Exception {
    add(
        """
        CREATE TYPE provider AS ENUM ('bird', 'mail'); CREATE TABLE logins (provider provider, who text);
        CREATE TABLE vettings (provider provider, passport text);
        INSERT INTO logins VALUES ('bird', 'cy'); INSERT INTO vettings VALUES ('bird', 'A1')""",
        """
        {"name": "public.logins", "subject": "who"},
        {"name": "public.vettings", "via": {"table": "public.logins", "on": {"provider": "provider"}},
         "keep": {"for": "5 years", "why": "AML"}}""");
  }

  private String faults() throws Exception {
    return store.verifier().survey().getFaultsList().toString();
  }
}
