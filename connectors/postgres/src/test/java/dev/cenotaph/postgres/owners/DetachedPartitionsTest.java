package dev.cenotaph.postgres.owners;

import static dev.cenotaph.postgres.TestServer.sql;
import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.postgres.AttachedBank;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What happens to a partition's rows while it is away from its table. */
class DetachedPartitionsTest extends AttachedBank {
  private static final String RULE =
      """
      {"name": "public.%s", "via": {"table": "public.devices", "on": {"device": "id"}}}""";

  @BeforeEach
  void detach() throws Exception {
    add(
        """
        CREATE TABLE devices (id int PRIMARY KEY, who text); INSERT INTO devices VALUES (1, 'cy'), (2, 'di');
        CREATE TABLE logins (device int, place text) PARTITION BY LIST (device);
        CREATE TABLE early PARTITION OF logins DEFAULT; INSERT INTO logins VALUES (1, 'Elm'), (2, 'Oak')""",
        "{\"name\": \"public.devices\", \"subject\": \"who\"}," + RULE.formatted("logins"));
    server.sql("ALTER TABLE logins DETACH PARTITION early");
  }

  @Test
  void anotherParentIsClosedUntilItIsAttached() throws Exception {
    fence("cy", 2);
    server.sql(
        """
        CREATE TABLE archive (LIKE logins INCLUDING ALL) PARTITION BY LIST (device); GRANT ALL ON archive TO app;
        ALTER TABLE archive ATTACH PARTITION early DEFAULT""");

    assertFails("CE002", app, "TABLE archive");

    add("", RULE.formatted("archive"));
    assertThat(faultDetails()).isEmpty();
    assertThat(sql(app, "SELECT place FROM archive")).containsExactly("Oak");
    assertThat(sweep("cy", 9)).isEqualTo(2);
    assertThat(server.sql("SELECT place FROM archive")).containsExactly("Oak");
  }

  @Test
  void aSuperusersViewOfItHidesErasedRows() throws Exception {
    fence("cy", 2);
    server.sql("CREATE VIEW places AS SELECT place FROM early; GRANT SELECT ON places TO app");

    assertThat(sql(app, "TABLE places")).containsExactly("Oak");
  }

  @Test
  void oneThatWasDumpedComesBackWithItsErasedRowsHidden() throws Exception {
    server.sql("ALTER TABLE payments DROP CONSTRAINT payments_customer_fkey");
    server.dumpTable("payments_old");
    server.sql("DROP TABLE early, payments_old");
    erase("ann");

    server.restorePartition();

    assertThat(sql(app, "SELECT DISTINCT customer FROM payments")).containsExactly("bo");
    assertThat(store.verifier().survey().getRepairedAtMs()).isPositive();
    assertThat(sweep("ann", 99)).isEqualTo(49);
    assertFails("CE001", connect("postgres"), "INSERT INTO payments_old VALUES ('ann', 1)");
  }
}
