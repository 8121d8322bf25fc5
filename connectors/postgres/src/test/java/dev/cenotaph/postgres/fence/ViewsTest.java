package dev.cenotaph.postgres.fence;

import static dev.cenotaph.postgres.TestServer.sql;
import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.postgres.AttachedBank;
import dev.cenotaph.postgres.attach.Attachment;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Views whose owner bypasses row-level security. */
class ViewsTest extends AttachedBank {
  private static final String OPEN =
      "CREATE VIEW jotter AS SELECT body FROM notes; GRANT SELECT ON jotter TO app";

  @Test
  void aSuperusersNewViewHidesErasedRows() throws Exception {
    fence("ann", 2);
    for (String statement :
        List.of(
            OPEN,
            "CREATE OR REPLACE VIEW jotter AS SELECT body FROM notes",
            "ALTER VIEW jotter RESET (security_invoker)",
            "ALTER VIEW jotter OWNER TO app; ALTER VIEW jotter RESET (security_invoker); ALTER TABLE jotter OWNER TO postgres; GRANT SELECT ON jotter TO app",
            "DROP VIEW jotter; ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO app; CREATE VIEW jotter AS TABLE notes")) {
      server.sql(statement);

      assertThat(sql(app, "SELECT body FROM jotter")).as(statement).containsExactly("note on bo");
    }
    assertThat(faultDetails()).isEmpty();
  }

  @Test
  void oneThatItsReadersCouldNotUseWithTheirOwnRightsIsRefused() throws Exception {
    server.sql("REVOKE ALL ON notes FROM app");

    assertFails("42501", connect("postgres"), OPEN);
  }

  @Test
  void oneThatNoEventTriggerSawIsAFaultAndStopsNoOtherStatement() throws Exception {
    unwatched("REVOKE ALL ON notes FROM app;" + OPEN);

    sql(app, "CREATE TEMPORARY VIEW one AS SELECT 1");

    assertThat(faultDetails()).singleElement().asString().contains("jotter shows erased rows");
  }

  @Test
  void theAgentClosesSuchAViewUntilItsOwnerIsBoundAgain() throws Exception {
    server.sql(
        "CREATE ROLE viewer; GRANT SELECT ON notes TO viewer; REVOKE ALL ON notes FROM app;"
            + OPEN.replace(";", "; ALTER VIEW jotter OWNER TO viewer;")
            + "; ALTER ROLE viewer BYPASSRLS");
    fence("ann", 2);
    assertThat(faultDetails()).anyMatch(fault -> fault.contains("jotter"));
    assertFails("42501", app, "TABLE jotter");

    server.sql("ALTER ROLE viewer NOBYPASSRLS");
    assertThat(faultDetails()).isEmpty();
    assertThat(sql(app, "TABLE jotter")).containsExactly("note on bo");
  }

  @ParameterizedTest
  @ValueSource(strings = {"BYPASSRLS", "SUPERUSER"})
  void oneThatARoleHasOpenedIsRefusedWithNoAgent(String right) throws Exception {
    server.sql(
        "DROP ROLE IF EXISTS author; CREATE ROLE author; GRANT SELECT ON notes TO author; REVOKE ALL ON notes FROM app;"
            + OPEN.replace(";", "; ALTER VIEW jotter OWNER TO author;"));
    sql(app, "PREPARE read AS TABLE jotter; EXECUTE read");
    fence("ann", 2);

    server.sql("ALTER ROLE author " + right);
    assertFails("42501", app, "TABLE jotter");
    assertFails("42501", app, "DISCARD PLANS; EXECUTE read");
    server.sql("GRANT SELECT ON notes TO app");
    assertThat(sql(app, "SELECT body FROM notes")).containsExactly("note on bo");

    server.sql("ALTER ROLE author NO" + right);
    assertThat(sql(app, "EXECUTE read")).containsExactly("note on bo");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void alsoInATransactionThatBeganEarlier(boolean beforeTheViewToo) throws Exception {
    String view = OPEN.replace(";", "; ALTER VIEW jotter OWNER TO writer;");
    String begin = "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1";
    server.sql("DROP ROLE IF EXISTS writer; CREATE ROLE writer; GRANT SELECT ON notes TO writer");
    fence("ann", 2);
    if (beforeTheViewToo) {
      sql(app, begin);
      server.sql(view);
    } else {
      server.sql(view);
      sql(app, begin);
    }
    assertThat(sql(app, "TABLE jotter")).containsExactly("note on bo");

    server.sql("ALTER ROLE writer BYPASSRLS");

    assertFails("42501", app, "SELECT body FROM jotter");
  }

  @Test
  void soIsOneThatAMembershipHasOpenedInARestoredDatabase() throws Exception {
    server.sql("CREATE ROLE auditors BYPASSRLS;" + OPEN.replace("TO app", "TO auditors"));
    fence("ann", 2);
    server.dump();
    server.restoreDump();
    open();

    server.sql("GRANT auditors TO app");

    assertFails("42501", connect("app"), "TABLE jotter");
  }

  @Test
  void soIsOneThatAFunctionReadsForTheApp() throws Exception {
    server.sql(
        """
        CREATE ROLE maker; CREATE ROLE api; GRANT SELECT ON notes TO maker;
        CREATE VIEW jotter AS SELECT body FROM notes; ALTER VIEW jotter OWNER TO maker; GRANT SELECT ON jotter TO api;
        CREATE FUNCTION report() RETURNS SETOF text LANGUAGE sql SECURITY DEFINER AS 'TABLE public.jotter';
        ALTER FUNCTION report OWNER TO api; ALTER ROLE maker BYPASSRLS""");

    assertFails("42501", app, "SELECT report()");
  }

  @Test
  void aTableWithAViewIsCopiedAnalyzedAndDropped() throws Exception {
    server.sql(OPEN + "; CREATE TABLE copy (LIKE notes INCLUDING ALL); ANALYZE notes, copy");
    assertThat(sql(app, "SELECT body FROM notes GROUP BY body")).hasSize(2);

    server.sql(
        "DROP VIEW jotter; ALTER TABLE notes ALTER body TYPE varchar(99); DROP TABLE notes, copy");

    assertThat(server.sql("SELECT oid FROM pg_statistic_ext")).isEmpty();
  }

  @Test
  void aDetachOpensIt() throws Exception {
    unwatched("REVOKE ALL ON notes FROM app;" + OPEN);
    assertThat(faultDetails()).hasSize(1);

    new Attachment(config).detach();

    assertThat(sql(app, "TABLE jotter")).hasSize(2);
  }
}
