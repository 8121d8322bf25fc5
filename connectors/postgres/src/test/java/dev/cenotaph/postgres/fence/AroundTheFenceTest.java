package dev.cenotaph.postgres.fence;

import static dev.cenotaph.postgres.TestServer.sql;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.cenotaph.postgres.AttachedBank;
import dev.cenotaph.postgres.attach.Doctor;
import dev.cenotaph.postgres.model.PostgresConfig;
import dev.cenotaph.protocol.v1.Row;
import dev.cenotaph.protocol.v1.RowPage;
import dev.cenotaph.protocol.v1.StoreFault;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The team's own roles, functions, policies, indexes and keys, where they meet the fence. */
class AroundTheFenceTest extends AttachedBank {
  private static final String BILLS =
      "{\"name\": \"public.bills\", \"subject\": \"customer\", \"anonymize\": [\"mail\"]}";

  @Test
  void aRoleThatMayReadAllDataCannotListErasedIds() throws Exception {
    add(
        "CREATE TABLE loans (lender text, borrower text); INSERT INTO loans VALUES ('zed', NULL), ('bo', NULL)",
        """
        {"name": "public.loans", "subject": ["lender", "borrower"], "owned": {}, "keep": {"for": "1 year", "why": "law"}}""");
    erase("zed");
    fence("zed", 3);
    fence("ann", 2);
    server.sql("CREATE ROLE surveyor IN ROLE pg_read_all_data; GRANT surveyor TO app");
    try {
      for (String relation :
          server.sql(
              "SELECT oid::regclass FROM pg_class WHERE relkind IN ('r', 'v') AND relnamespace::regnamespace::text ~ '^(cenotaph|public)'")) {
        assertThat(sql(app, "SELECT t::text FROM " + relation + " t"))
            .as(relation)
            .noneMatch(row -> row.matches("(?s).*\\b(ann|zed)\\b.*"));
      }
      sql(app, "INSERT INTO notes VALUES ('zed', 'new', 3)");
      assertThat(sql(app, "SELECT customer FROM notes")).containsExactly("bo", "zed");
      assertThat(sql(app, "SELECT lender FROM loans")).containsExactly("bo");
      assertFails("CE001", app, "INSERT INTO notes VALUES ('ann')");

      sql(app, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1");
      fence("bo", 2);
      assertThat(sql(app, "SELECT concat(cenotaph_private.unseen(0))")).containsExactly("");
      assertThat(sql(app, "SELECT customer FROM notes")).containsExactly("zed");
    } finally {
      server.sql("DROP ROLE surveyor");
    }
  }

  @Test
  void aRoleThatMayReadAllDataReadsNoErasedRow() throws Exception {
    add(
        "CREATE TABLE letters (name text); INSERT INTO letters VALUES ('name of ann'), ('name of bo')",
        """
        {"name": "public.letters", "via": {"table": "public.accounts", "on": {"name": "name"}, "reused": "trust"}}""");
    fence("ann", 2);
    sweep("ann", 1);
    server.sql("CREATE ROLE analyst IN ROLE pg_read_all_data; GRANT analyst TO app");
    try {
      assertThat(sql(app, "TABLE letters")).containsExactly("name of bo");
      for (String relation :
          server.sql(
              "SELECT oid::regclass FROM pg_class WHERE relkind IN ('r', 'v') AND relnamespace::regnamespace::text ~ '^cenotaph'")) {
        assertThat(sql(app, "SELECT t::text FROM " + relation + " t"))
            .as(relation)
            .noneMatch(row -> row.contains("name of ann"));
      }
      assertThat(sql(app, "TABLE cenotaph.secret")).isEmpty();
      assertThat(sql(app, "TABLE cenotaph_link.login")).isEmpty();
    } finally {
      server.sql("DROP ROLE analyst");
    }
  }

  @Test
  void aSuperusersFunctionIsAFaultHoweverItReachesATable() throws Exception {
    server.sql(
        """
        CREATE FUNCTION bodies() RETURNS SETOF text LANGUAGE sql AS 'SELECT body FROM notes';
        CREATE VIEW invoking WITH (security_invoker) AS SELECT body FROM notes;
        CREATE VIEW calling AS SELECT bodies(); ALTER VIEW calling OWNER TO app;
        CREATE VIEW bound AS SELECT body FROM notes; ALTER VIEW bound OWNER TO app;
        CREATE FUNCTION by_call() RETURNS SETOF text LANGUAGE sql SECURITY DEFINER AS 'SELECT bodies()';
        CREATE FUNCTION by_view() RETURNS SETOF text LANGUAGE sql SECURITY DEFINER AS 'TABLE invoking';
        CREATE FUNCTION by_both() RETURNS SETOF text LANGUAGE sql SECURITY DEFINER AS 'TABLE calling';
        CREATE FUNCTION harmless() RETURNS SETOF text LANGUAGE sql SECURITY DEFINER AS 'TABLE bound'""");

    assertThat(store.verifier().survey().getFaultsList())
        .extracting(StoreFault::getName)
        .containsExactlyInAnyOrder("public.by_call", "public.by_view", "public.by_both");
  }

  @Test
  void attachRefusesToMakeAPolicyBindTheOwner() throws Exception {
    assertThatIllegalArgumentException()
        .isThrownBy(
            () ->
                add(
                    """
                    CREATE TABLE bills (id int PRIMARY KEY, customer text, mail text); INSERT INTO bills VALUES (1, 'bo');
                    ALTER TABLE bills OWNER TO app, ENABLE ROW LEVEL SECURITY;
                    CREATE POLICY tenant ON bills AS RESTRICTIVE USING (false)""",
                    BILLS))
        .withMessageContaining("tenant on public.bills");

    add("ALTER POLICY tenant ON bills TO loader", BILLS);
    assertThat(sql(app, "SELECT id FROM bills")).hasSize(1);
  }

  @Test
  void attachRefusesToAnonymizeUnderAnIndexThatAllowsOneNull() throws Exception {
    server.sql(
        """
        CREATE TABLE bills (id int PRIMARY KEY, customer text, mail text);
        INSERT INTO bills VALUES (1, 'ann', 'a'), (2, 'bo', 'b');
        CREATE UNIQUE INDEX ON bills (lower(mail)); CREATE UNIQUE INDEX ON bills (coalesce(mail, id::text));
        CREATE UNIQUE INDEX one_mail ON bills (lower(coalesce(mail, '')))""");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> add("", BILLS))
        .withMessageContaining("one_mail");

    add("DROP INDEX one_mail", BILLS);
    erase("ann");
    erase("bo");
  }

  @Test
  void aNewRowDoesNotInheritTheMarkOfATruncatedOne() throws Exception {
    add(
        "CREATE TABLE bills (id int PRIMARY KEY, customer text, mail text); INSERT INTO bills VALUES (1, 'ann', 'a')",
        BILLS);
    erase("ann");
    sql(app, "INSERT INTO bills VALUES (1, 'bo') ON CONFLICT DO NOTHING");
    assertFails("CE001", app, "UPDATE bills SET mail = 'a'");

    sql(app, "TRUNCATE bills; INSERT INTO bills VALUES (1, 'bo')");

    assertThat(sql(app, "UPDATE bills SET mail = 'b' RETURNING id")).hasSize(1);
  }

  @Test
  void aColumnThatIsAddedToTheRuleIsClearedInRowsThatWereAnonymizedBefore() throws Exception {
    add(
        """
        CREATE TABLE bills (id int PRIMARY KEY, customer text, mail text, phone text);
        INSERT INTO bills VALUES (1, 'ann', 'a', 'of ann'), (2, 'bo', 'b', 'of bo'), (3, NULL, NULL, 'of nobody')""",
        BILLS);
    erase("ann");

    add("", BILLS.replace("\"mail\"", "\"mail\", \"phone\""));

    assertThat(sql(app, "SELECT phone FROM bills ORDER BY id"))
        .containsExactly(null, "of bo", "of nobody");
  }

  @Test
  void aSubscriptionThatTheFenceWouldStopIsNamed() throws Exception {
    server.sql(
        "CREATE SUBSCRIPTION feed CONNECTION '' PUBLICATION p WITH (connect = false, slot_name = NONE)");
    try {
      server.sql(
          """
          INSERT INTO pg_subscription_rel SELECT oid, 'notes'::regclass, 'r' FROM pg_subscription;
          UPDATE pg_subscription SET subowner = 'app'::regrole; ALTER TABLE notes OWNER TO app""");

      assertThat(new Doctor(config).examine())
          .extracting(Doctor.Finding::object)
          .containsOnly("feed");
      assertThatIllegalArgumentException()
          .isThrownBy(() -> add("", ""))
          .withMessageContaining("run_as_owner");
    } finally {
      server.sql("DROP SUBSCRIPTION feed");
    }
  }

  /** That is so after pg_upgrade from version 15. */
  @Test
  void theDatabaseOpensThoughTheAgentMayNoLongerAlterTheLinksRole() throws Exception {
    server.sql("CREATE ROLE upgraded LOGIN BYPASSRLS PASSWORD 'secret' IN ROLE postgres");
    config =
        new PostgresConfig(
            server.url("upgraded") + "&password=secret",
            config.tables(),
            config.impersonal(),
            null,
            false);

    try {
      open();

      fence("ann", 2);
      assertFails("CE001", app, "INSERT INTO notes VALUES ('ann', 'x')");
    } finally {
      server.sql("DROP ROLE upgraded");
    }
  }

  @Test
  void theDoctorNamesASecondKeyToASubject() throws Exception {
    server.sql(
        "ALTER TABLE notes ADD author text REFERENCES accounts; CREATE INDEX ON notes (author)");

    assertThat(new Doctor(config).examine())
        .singleElement()
        .extracting(Doctor.Finding::text)
        .asString()
        .contains("public.notes", "author");
  }

  @Test
  void anExportOfATableWithNoKeyHasEachRowOnceThoughTheyMove() throws Exception {
    sql(app, "INSERT INTO notes SELECT 'cy', n FROM generate_series(1, 600) n");
    List<Row> rows = new ArrayList<>();
    String cursor = "";
    do {
      RowPage page = store.list("cy", cursor, 270);
      rows.addAll(page.getRowsList());
      cursor = page.getNext();
      sql(app, "UPDATE notes SET body = body");
      server.sql("VACUUM notes");
    } while (!cursor.isEmpty() && rows.size() <= 600);

    assertThat(rows).extracting(Row::getValue).hasSize(600).doesNotHaveDuplicates();
    String ofCy = store.list("cy", "", 1).getNext();
    assertThatIllegalArgumentException().isThrownBy(() -> store.list("bo", ofCy, 1));
  }
}
