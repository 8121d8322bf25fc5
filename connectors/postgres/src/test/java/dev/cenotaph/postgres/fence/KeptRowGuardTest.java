package dev.cenotaph.postgres.fence;

import static dev.cenotaph.postgres.TestServer.sql;
import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.postgres.AttachedBank;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The app owns the tables, and cannot see ann's kept row in the partition "early". */
class KeptRowGuardTest extends AttachedBank {
  private static final String REFUSED = "2BP01";

  @BeforeEach
  void keepARow() throws Exception {
    add(
        """
        GRANT CREATE ON SCHEMA public TO app; SET ROLE app;
        CREATE TABLE checks (id int PRIMARY KEY, who text, day date) PARTITION BY LIST (id);
        CREATE TABLE early PARTITION OF checks FOR VALUES IN (1, 2);
        CREATE TABLE late PARTITION OF checks FOR VALUES IN (3, 4);
        CREATE TABLE "100% Scans" (name text); INSERT INTO "100% Scans" VALUES ('ann');
        INSERT INTO checks VALUES (1, 'ann', now()), (2, 'bo', now()), (3, 'ann', '2000-01-01'), (4, 'bo', now());
        RESET ROLE""",
        """
        {"name": "public.checks", "subject": "who", "keep": {"for": "5 years", "from": "day", "why": "AML"}},
        {"name": "public.\\"100% Scans\\"", "via": {"table": "public.accounts", "on": {"name": "customer"}},
          "keep": {"for": "5 years", "why": "AML"}}""");
    fence("ann", 2);
  }

  @Test
  void aSplitThatLeftItOutCannotDropItUntilItHasMovedToo() throws Exception {
    sql(
        app,
        """
        ALTER TABLE checks DETACH PARTITION early; CREATE TABLE two PARTITION OF checks FOR VALUES IN (2);
        INSERT INTO checks SELECT * FROM early""");

    assertFails(REFUSED, app, "DROP TABLE early");

    server.sql(
        """
        CREATE TABLE one (LIKE checks INCLUDING ALL); INSERT INTO one SELECT * FROM early WHERE id = 1;
        ALTER TABLE checks ATTACH PARTITION one FOR VALUES IN (1); DROP TABLE early""");
    assertThat(server.sql("SELECT id FROM checks")).contains("1");
    assertThat(sql(app, "SELECT id FROM checks")).containsExactlyInAnyOrder("2", "4");
  }

  @Test
  void noTableThatHasOneIsDroppedOrTruncated() throws Exception {
    sweep("ann", 1000);

    for (String table : List.of("checks", "late, public.EARLY", "\"100% Scans\"")) {
      assertFails(REFUSED, app, "DROP TABLE " + table + " CASCADE");
      assertFails(REFUSED, app, "TRUNCATE " + table);
    }
    assertFails(REFUSED, app, "DO $$ BEGIN EXECUTE 'DROP TABLE ear' || 'ly'; END $$");
  }

  @Test
  void otherTablesAre() throws Exception {
    sql(app, "CREATE TEMP TABLE early (); DROP TABLE early");
    sql(app, "BEGIN; TRUNCATE late; ROLLBACK");
    sql(app, "DROP TABLE late");

    assertThat(server.sql("SELECT id FROM checks")).containsExactly("1", "2");
  }

  @Test
  void losingTheEventTriggersIsAFaultWhileAnyTableKeepsRows() throws Exception {
    for (String trigger : server.sql("SELECT evtname FROM pg_event_trigger")) {
      server.sql("DROP EVENT TRIGGER " + trigger);
    }

    assertThat(faultDetails()).anyMatch(fault -> fault.contains("watch_ddl"));
  }

  @Test
  void itOutlastsADropOfItsSchema() throws Exception {
    server.sql("CREATE SCHEMA archive AUTHORIZATION app; ALTER TABLE early SET SCHEMA archive");

    assertFails(REFUSED, app, "DROP SCHEMA archive CASCADE");
    assertThat(server.sql("SELECT id FROM checks")).contains("1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"who", "day"})
  void itIsGuardedThoughAColumnOfItsRuleHasBeenRenamed(String column) throws Exception {
    sql(app, "ALTER TABLE checks RENAME " + column + " TO other");

    assertFails(REFUSED, app, "TRUNCATE checks");
    assertFails(REFUSED, app, "DROP TABLE checks");
    assertThat(server.sql("SELECT id FROM checks")).contains("1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"DELETE SET NULL", "DELETE SET DEFAULT", "UPDATE SET NULL"})
  void noKeysActionTakesAValueFromOne(String action) throws Exception {
    add(
        """
        CREATE TABLE drugs (id int PRIMARY KEY, code int UNIQUE); COMMENT ON TABLE drugs IS 'cenotaph: impersonal';
        CREATE TABLE doses (who text, drug int REFERENCES drugs ON %s, day date, code int REFERENCES drugs (code) ON UPDATE CASCADE);
        INSERT INTO drugs VALUES (1, NULL), (2, NULL), (3, 3);
        INSERT INTO doses VALUES ('cy', 1, now(), 3), ('cy', 2, '2000-01-01', NULL), ('di', 2, now(), NULL)"""
            .formatted(action),
        """
        {"name": "public.doses", "subject": "who", "keep": {"for": "5 years", "from": "day", "why": "law"}}""");
    fence("cy", 2);
    String change = action.startsWith("DELETE") ? "DELETE FROM drugs" : "UPDATE drugs SET id = -id";

    assertFails(REFUSED, app, change + " WHERE id = 1");
    sql(app, change + " WHERE id = 2");
    sql(app, "UPDATE drugs SET code = 4 WHERE id = 3");

    assertThat(server.sql("SELECT concat(who, drug, code) FROM doses"))
        .containsExactlyInAnyOrder("cy14", "cy", "di");
  }

  @Test
  void noCascadeDeletesAKeptRowThatItsCauserCannotSee() throws Exception {
    add(
        """
        CREATE TABLE products (id int PRIMARY KEY); COMMENT ON TABLE products IS 'cenotaph: impersonal';
        CREATE TABLE sales (who text, product int REFERENCES products ON DELETE CASCADE, day date);
        INSERT INTO products VALUES (1), (2);
        INSERT INTO sales VALUES ('cy', 1, now()), ('cy', 2, '2000-01-01'), ('di', 2, now())""",
        """
        {"name": "public.sales", "subject": "who", "keep": {"for": "5 years", "from": "day", "why": "tax"}}""");
    fence("cy", 2);

    assertFails("2BP01", app, "DELETE FROM products WHERE id NOT IN (SELECT product FROM sales)");
    sql(app, "DELETE FROM products WHERE id = 2");

    assertThat(server.sql("SELECT product FROM sales")).containsExactly("1");
  }
}
