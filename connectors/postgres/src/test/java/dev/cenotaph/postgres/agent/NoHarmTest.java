package dev.cenotaph.postgres.agent;

import static dev.cenotaph.postgres.TestServer.sql;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.tuple;

import dev.cenotaph.postgres.AttachedBank;
import dev.cenotaph.postgres.attach.Attachment;
import dev.cenotaph.postgres.attach.Doctor;
import dev.cenotaph.postgres.model.PostgresConfig;
import dev.cenotaph.protocol.v1.CoveredTable;
import dev.cenotaph.protocol.v1.StoreFault;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What a team goes on doing with its database once that is attached. */
class NoHarmTest extends AttachedBank {
  @Test
  void everyTableMustBeClassified() throws Exception {
    server.sql(
        "CREATE TABLE cards (n int); CREATE SCHEMA reference; CREATE TABLE reference.rates ()");

    assertThatIllegalArgumentException()
        .isThrownBy(() -> new Attachment(config).attach())
        .withMessageEndingWith("neither: public.cards");
    assertThat(store.verifier().survey().getFaultsList())
        .extracting(StoreFault::getKind, StoreFault::getName)
        .containsExactly(tuple(StoreFault.Kind.UNCLASSIFIED_TABLE, "public.cards"));
    assertThat(store.verifier().survey().getTablesList())
        .extracting(CoveredTable::getTable, CoveredTable::getRule)
        .contains(
            tuple("public.notes", CoveredTable.Rule.DELETE),
            tuple("reference.rates", CoveredTable.Rule.IMPERSONAL));
  }

  @Test
  void rowLevelSecurityThatIsTurnedOnLaterHoldsAndOutlastsDetaching() throws Exception {
    server.sql(
        """
        ALTER TABLE public."accounts" ENABLE ROW LEVEL SECURITY; ALTER TABLE payments ADD x int;
        CREATE POLICY only_bo ON notes USING (customer = 'bo'); ALTER TABLE notes ENABLE ROW LEVEL SECURITY""");
    String seen =
        "SELECT concat_ws(' ', (SELECT count(*) FROM accounts), (SELECT count(*) FROM notes), count(*)) FROM payments";

    assertThat(sql(app, seen)).containsExactly("0 1 63");
    new Attachment(config).attach();
    assertThat(sql(app, seen)).containsExactly("0 1 63");
    new Attachment(config).detach();
    assertThat(sql(app, seen)).containsExactly("0 1 63");
  }

  @Test
  void repairingTheFenceByHandLocksNobodyOut() throws Exception {
    unwatched("ALTER TABLE notes DISABLE ROW LEVEL SECURITY");
    server.sql("ALTER TABLE notes ENABLE ROW LEVEL SECURITY");

    assertThat(sql(app, "TABLE notes")).hasSize(2);
  }

  @Test
  void aForeignKeyIsValidatedOverHiddenRowsToo() throws Exception {
    server.sql("ALTER TABLE notes OWNER TO app; GRANT CREATE ON SCHEMA public TO app");
    fence("ann", 2);
    sql(app, "CREATE TABLE ids (id text PRIMARY KEY); INSERT INTO ids SELECT customer FROM notes");

    assertFails("23503", app, "ALTER TABLE notes ADD FOREIGN KEY (customer) REFERENCES ids");
  }

  @Test
  void noRoleCanListTheErased() throws Exception {
    fence("ann", 2);
    server.sql("ANALYZE");

    for (String query :
        List.of(
            "TABLE cenotaph.fence",
            "TABLE cenotaph_private.fence",
            "SELECT cenotaph_private.unseen()",
            "SELECT cenotaph.answer('fenced after', '0')")) {
      assertFails("42501", app, query);
    }
    assertThat(sql(app, "SELECT tablename FROM pg_stats WHERE schemaname ~ '^cenotaph'")).isEmpty();
  }

  @Test
  void aSuperusersViewObeysTheFenceOrIsAFault() throws Exception {
    unwatched("CREATE VIEW names AS TABLE accounts; GRANT SELECT ON names TO app");
    assertThat(faultDetails()).isEmpty();

    fence("ann", 2);
    assertThat(sql(app, "SELECT customer FROM names")).containsExactly("bo");

    // Here the view is the app's only way to the table, so attach must leave it as it is.
    unwatched(
        "REVOKE ALL ON notes FROM app; CREATE VIEW jottings AS TABLE notes; GRANT SELECT ON jottings TO app");
    new Attachment(config).attach();
    assertThat(store.verifier().survey().getFaultsList())
        .extracting(StoreFault::getName)
        .containsExactly("public.jottings");
  }

  @Test
  void aNewParentTakesOverItsPartitionsPlaceInTheFile() throws Exception {
    server.sql(
        """
        CREATE TABLE all_notes (LIKE notes INCLUDING CONSTRAINTS) PARTITION BY LIST (body);
        ALTER TABLE all_notes ATTACH PARTITION notes DEFAULT""");
    config =
        new PostgresConfig(config.url(), config.tables().subList(0, 2), List.of(), null, false);
    add("SELECT 1", "{\"name\": \"public.all_notes\", \"subject\": \"customer\"}");

    assertThat(erase("ann")).isEqualTo(62);
    assertFails("CE001", app, "INSERT INTO all_notes VALUES ('ann')");
  }

  @Test
  void theDoctorPrintsTheStatementThatMakesACaseBlindIndexServeApps() throws Exception {
    server.sql("CREATE INDEX by_name ON accounts (lower(name))");
    sql(app, "SET enable_seqscan = off");
    String plan = "EXPLAIN SELECT * FROM accounts WHERE lower(name) = lower('Name of Bo')";
    assertThat(sql(app, plan).toString()).doesNotContain("by_name");

    server.sql(new Doctor(config).examine().get(0).problem().replaceFirst(".* run ", ""));

    assertThat(sql(app, plan).toString()).contains("by_name");
    assertThat(new Doctor(config).examine()).isEmpty();
  }
}
