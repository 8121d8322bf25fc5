package dev.cenotaph.postgres.agent;

import static dev.cenotaph.postgres.TestServer.sql;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.cenotaph.postgres.AttachedBank;
import dev.cenotaph.postgres.attach.Attachment;
import dev.cenotaph.postgres.attach.Doctor;
import dev.cenotaph.postgres.catalog.Sql;
import dev.cenotaph.postgres.model.PostgresConfig;
import dev.cenotaph.protocol.v1.Row;
import dev.cenotaph.protocol.v1.RowPage;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Attaching, the doctor, sweeps and exports, over the schemas that teams have. */
class SchemaTest extends AttachedBank {
  @Test
  void planChangesNothingAndAttachRewritesNothing() throws Exception {
    new Attachment(config).detach();
    String files =
        "SELECT relfilenode FROM pg_class WHERE relnamespace = 2200 AND relkind = 'r' ORDER BY oid";
    List<String> before = server.sql(files);

    String plan = new Attachment(config).plan();
    assertThat(server.sql("SELECT nspname FROM pg_namespace")).doesNotContain("cenotaph");
    assertThat(plan).contains("cenotaph_generation");
    new Attachment(config).attach();

    assertThat(server.sql(files)).isEqualTo(before);
    assertThat(server.sql("SELECT DISTINCT cenotaph_generation FROM payments")).containsOnly("1");
    assertThat(new Doctor(config).examine()).isEmpty();
  }

  @Test
  void theTeamsOwnPoliciesHoldWhileAttachedAndAfterDetaching() throws Exception {
    new Attachment(config).detach();
    server.sql("ALTER TABLE notes ENABLE ROW LEVEL SECURITY");
    server.sql("CREATE POLICY only_bo ON notes USING (customer = 'bo')");
    String shape =
        """
        SELECT concat_ws(' ', relname, relrowsecurity, relforcerowsecurity) FROM pg_class
        UNION ALL SELECT polname FROM pg_policy UNION ALL SELECT tgname FROM pg_trigger
        UNION ALL SELECT attname FROM pg_attribute WHERE NOT attisdropped AND attnum > 0
        UNION ALL SELECT rolname FROM pg_roles UNION ALL SELECT extname FROM pg_extension
        UNION ALL SELECT evtname FROM pg_event_trigger ORDER BY 1""";
    List<String> before = server.sql(shape);

    new Attachment(config).attach();
    new Attachment(config).attach();
    open();
    assertThat(sql(app, "SELECT customer FROM notes")).containsExactly("bo");
    assertThat(new Attachment(config).objectionsToDetaching()).hasSize(1);
    new Attachment(config).detach();

    assertThat(server.sql(shape)).isEqualTo(before);
  }

  @Test
  void aBadListIsNamedAndChangesNothing() throws Exception {
    server.sql("CREATE SCHEMA reference; CREATE TABLE reference.odd (customer real)");
    Map.of(
            "public.nothing", "no table",
            "reference.odd", "must be text",
            "public.payments_old", "partition",
            "public.notes", "twice")
        .forEach(
            (table, cause) ->
                assertThatIllegalArgumentException()
                    .isThrownBy(() -> new Attachment(with(table, "customer")).attach())
                    .withMessageContaining(cause));
  }

  @Test
  void nothingIsConfirmedUntilABrokenFenceIsRepaired() throws Exception {
    for (String damage :
        List.of(
            "ALTER TABLE payments_old DISABLE TRIGGER zzz_cenotaph",
            "ALTER TABLE notes ENABLE TRIGGER zzz_cenotaph",
            "ALTER TABLE notes NO FORCE ROW LEVEL SECURITY",
            "DROP POLICY cenotaph_fence ON accounts",
            "ALTER POLICY cenotaph_fence ON notes USING (true)",
            "ALTER POLICY cenotaph_twin ON notes WITH CHECK (true)",
            "ALTER EVENT TRIGGER cenotaph DISABLE",
            "DROP TABLE notes; CREATE TABLE notes (customer text PRIMARY KEY)")) {
      unwatched(damage);
      assertThat(new Doctor(config).examine()).as(damage).anyMatch(Doctor.Finding::broken);
      assertThatIOException().isThrownBy(() -> count("cy")).withMessageContaining("broken");

      new Attachment(config).attach();

      assertThat(new Doctor(config).examine()).as(damage).isEmpty();
      assertThat(count("cy")).isZero();
    }
  }

  @Test
  void aViewThatWritesAsASuperuserBreaksTheFence() throws Exception {
    fence("ann", 2);
    unwatched("CREATE VIEW jotter AS TABLE notes; GRANT ALL ON jotter TO app");
    assertThatIOException().isThrownBy(() -> count("ann")).withMessageContaining("jotter");

    server.sql("ALTER VIEW jotter SET (security_invoker)");

    assertFails("CE001", app, "INSERT INTO jotter VALUES ('ann', 'x')");
    assertThat(new Doctor(config).examine()).isEmpty();
  }

  @Test
  void aViewOrRuleThatLeadsToSuchAViewBreaksItToo() throws Exception {
    server.sql("CREATE VIEW hidden AS TABLE notes; CREATE TABLE tray (customer text)");
    for (String door :
        List.of(
            "CREATE VIEW door AS TABLE hidden; GRANT INSERT ON door TO app",
            """
            CREATE VIEW door AS TABLE tray; GRANT DELETE ON door TO app;
            CREATE RULE r AS ON DELETE TO door DO INSTEAD INSERT INTO notes VALUES ('ann')""")) {
      server.sql(door);
      assertThatIOException().isThrownBy(() -> count("cy")).withMessageContaining("door");
      server.sql("DROP VIEW door");
      assertThat(count("cy")).isZero();
    }
  }

  @Test
  void defaultPrivilegesNeitherOpenNorBreakTheFence() throws Exception {
    new Attachment(config).detach();
    server.sql(
        """
        ALTER DEFAULT PRIVILEGES REVOKE EXECUTE ON FUNCTIONS FROM PUBLIC;
        ALTER DEFAULT PRIVILEGES GRANT ALL ON TABLES TO app;
        ALTER DEFAULT PRIVILEGES GRANT ALL ON SEQUENCES TO PUBLIC;
        ALTER DEFAULT PRIVILEGES GRANT ALL ON SCHEMAS TO app""");
    new Attachment(config).attach();
    open();
    fence("ann", 2);

    assertFails("42501", app, "DELETE FROM cenotaph.fence");
    assertFails("42501", app, "SELECT setval('cenotaph.lease', 1)");
    assertFails("42501", app, "TABLE cenotaph_link.login");
    assertThat(sql(app, "SELECT customer FROM notes")).containsExactly("bo");
    assertFails("CE001", app, "INSERT INTO notes VALUES ('ann', 'x')");
  }

  /** A published table can be updated only if it has a key. */
  @Test
  void theAgentWorksUnderAPublicationOfAllTables() throws Exception {
    server.sql("ALTER TABLE notes REPLICA IDENTITY FULL; CREATE PUBLICATION p FOR ALL TABLES");
    open();
    fence("ann", 2);

    assertFails("CE001", app, "INSERT INTO notes VALUES ('ann', 'x')");
    assertThat(sweep("ann", 100)).isEqualTo(62);
  }

  @Test
  void theAgentIsExemptFromTheDatabasesTimeouts() throws Exception {
    String timeouts = "SELECT name FROM pg_settings WHERE name ~ '(transaction|statement)_timeout'";
    for (String timeout : server.sql(timeouts)) {
      server.sql("ALTER DATABASE bank SET " + timeout + " = 500");
    }

    try (Sql agent = Sql.connect(config, "test", 0)) {
      List<String> slept = agent.transaction(sql -> sql.texts("SELECT pg_sleep(0.7)"));
      assertThat(slept).hasSize(1);
    }
  }

  @Test
  void aMalformedUrlIsNotQuoted() {
    String url = "jdbc:postgresql://127.0.0.1:port/bank?password=secret";

    assertThatThrownBy(
            () ->
                new Doctor(new PostgresConfig(url, config.tables(), List.of(), null, false))
                    .examine())
        .hasMessageContaining("url")
        .hasMessageNotContaining("secret");
  }

  @Test
  void doctorWarnsOfWhatRowLevelSecurityAndSweepsChange() throws Exception {
    server.sql(
        """
        CREATE INDEX by_lower ON accounts (lower(name)); CREATE INDEX by_name ON accounts (name);
        ALTER TABLE notes ADD tags jsonb, ADD at timestamptz;
        CREATE INDEX by_tags ON notes USING gin (tags); CREATE INDEX by_time ON notes (at);
        CREATE TRIGGER history AFTER DELETE ON payments FOR EACH ROW
          EXECUTE FUNCTION suppress_redundant_updates_trigger()""");

    assertThat(new Doctor(config).examine())
        .noneMatch(Doctor.Finding::broken)
        .extracting(Doctor.Finding::object)
        .containsExactlyInAnyOrder("public.by_lower", "public.by_tags", "public.payments");
  }

  @Test
  void doctorWarnsOfAMissingIndex() throws Exception {
    server.sql(
        """
        DROP INDEX notes_customer_idx;
        CREATE SCHEMA reference; CREATE TABLE reference.rates (currency text)""");

    assertThat(new Doctor(config).examine())
        .noneMatch(Doctor.Finding::broken)
        .extracting(Doctor.Finding::object)
        .containsExactly("public.notes");
  }

  @Test
  void sweepsGoInBatchesFromChildToParent() throws Exception {
    fence("ann", 2);
    List<Long> batches = new ArrayList<>();
    for (int i = 0; i < 3; i++) {
      batches.add(sweep("ann", 25));
    }

    assertThat(batches).containsExactly(25L, 25L, 12L);
    assertThat(List.of(count("ann"), count("bo"))).containsExactly(0L, 5L);
  }

  @Test
  void oddNamesTypesAndCyclesAreSweptExactly() throws Exception {
    String name = "public.\"a?%s'; {\"\"b\"";
    server.sql(
        """
        CREATE TABLE %1$s ("Who?%%I" integer, id integer PRIMARY KEY, reverses integer REFERENCES %1$s);
        INSERT INTO %1$s SELECT 1, n, nullif(n - 1, 0) FROM generate_series(1, 30) n;
        INSERT INTO %1$s VALUES (NULL, 31), (10, 32)"""
            .formatted(name));
    config = with(name, "Who?%I");
    new Attachment(config).attach();
    open();
    fence("1", 2);

    assertFails("CE001", connect("postgres"), "INSERT INTO " + name + " VALUES (1, 40)");
    assertThat(store.list("10", "", 5).getRowsCount()).isEqualTo(1);
    assertThat(List.of(sweep("01", 5), sweep("ann'--", 5))).containsOnly(0L);
    assertThat(sweep("1", 5)).isEqualTo(30);
    assertThat(server.sql("SELECT id FROM " + name)).containsOnly("31", "32");
  }

  @Test
  void aSubjectWithItsOwnCollationIsJudgedByteForByte() throws Exception {
    server.sql("CREATE TABLE odd (who varchar(9) COLLATE \"POSIX\"); GRANT ALL ON odd TO app");
    new Attachment(with("public.odd", "who")).attach();
    sql(app, "INSERT INTO odd VALUES ('cy'), ('Cy')");
    fence("cy", 2);

    assertFails("CE001", app, "INSERT INTO odd VALUES ('cy')");
    assertThat(sweep("cy", 5)).isEqualTo(1);
    assertThat(sql(app, "SELECT who FROM odd")).containsExactly("Cy");
    store.engine().revoke();
    assertFails("CE002", app, "INSERT INTO odd VALUES ('Cy')");
  }

  @Test
  void anExportPagesThroughEveryTableOnce() throws Exception {
    List<Row> rows = new ArrayList<>();
    String cursor = "";
    do {
      RowPage page = store.list("ann", cursor, 7);
      rows.addAll(page.getRowsList());
      cursor = page.getNext();
    } while (!cursor.isEmpty());

    assertThat(rows).extracting(Row::getKey).hasSize(62).doesNotHaveDuplicates();
    assertThat(rows.get(0).getKey()).isEqualTo("[\"public.accounts\",\"ann\"]");
    assertThat(rows.get(0).getValue().toStringUtf8()).contains("\"name\": \"name of ann\"");
    assertThat(store.get("ann", rows.get(61).getKey())).contains(rows.get(61));
    assertThat(store.get("bo", rows.get(0).getKey())).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"name", "name, n", "n, name"})
  void anExportPagesByTheOrderOfItsKeysOwnType(String key) throws Exception {
    add(
        """
        CREATE EXTENSION citext; CREATE TABLE payees (name citext, n int, who text, PRIMARY KEY (%s));
        INSERT INTO payees SELECT CASE n %% 3 WHEN 0 THEN 'P' ELSE 'p' END || n, n %% 2, 'cy' FROM generate_series(10, 29) n"""
            .formatted(key),
        "{\"name\": \"public.payees\", \"subject\": \"who\"}");
    List<Row> rows = new ArrayList<>();
    String cursor = "";
    do {
      RowPage page = store.list("cy", cursor, 3);
      rows.addAll(page.getRowsList());
      cursor = page.getNext();
    } while (!cursor.isEmpty() && rows.size() <= 20);

    assertThat(rows).hasSize(20).doesNotHaveDuplicates();
    assertThat(store.get("cy", rows.get(7).getKey())).contains(rows.get(7));
  }

  private PostgresConfig with(String table, String subject) {
    List<PostgresConfig.Listed> tables = new ArrayList<>(config.tables());
    tables.add(PostgresConfig.Listed.of(table, subject));
    return new PostgresConfig(config.url(), tables, config.impersonal(), null, false);
  }
}
