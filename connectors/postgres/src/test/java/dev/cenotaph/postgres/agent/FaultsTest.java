package dev.cenotaph.postgres.agent;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.cenotaph.postgres.AttachedBank;
import dev.cenotaph.postgres.attach.Attachment;
import dev.cenotaph.postgres.attach.Doctor;
import dev.cenotaph.postgres.catalog.Faults;
import dev.cenotaph.postgres.model.PostgresConfig;
import dev.cenotaph.protocol.v1.StoreFault;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What breaks the fence or keeps a copy is a fault, and what its text advises ends it. */
class FaultsTest extends AttachedBank {
  private static final String HISTORY =
      """
      CREATE SCHEMA reference; CREATE TABLE reference.past (was jsonb);
      CREATE FUNCTION file(was jsonb) RETURNS void LANGUAGE sql AS 'INSERT INTO reference.past VALUES (was)';
      CREATE FUNCTION remember() RETURNS trigger LANGUAGE plpgsql
        AS 'BEGIN PERFORM public.file(to_jsonb(OLD)); RETURN NULL; END';
      CREATE TRIGGER remember AFTER UPDATE OR DELETE ON notes FOR EACH ROW EXECUTE FUNCTION remember()""";

  @Test
  void aRestoredTableHasEveryErasureVerifiedAgain() throws Exception {
    server.dump();
    erase("ann");
    server.restoreTable("notes");
    assertThat(faults()).contains("BROKEN_FENCE public.notes, with erased rows");

    attachAgain(config.impersonal(), List.of());

    assertThat(faults()).isEmpty();
    assertThat(repairedAt()).isPositive();
    assertThat(left("ann")).isEqualTo(1);
  }

  @Test
  void aFaultThatNoAgentSawHasEveryErasureVerifiedAgain() throws Exception {
    erase("ann");
    attachAgain(config.impersonal(), List.of());
    assertThat(repairedAt()).isZero();

    unwatched("ALTER TABLE notes DISABLE TRIGGER ALL; INSERT INTO notes VALUES ('ann', NULL, 1)");
    attachAgain(config.impersonal(), List.of());

    assertThat(repairedAt()).isPositive();
  }

  @Test
  void aPartitionThatArrivesWithRowsHasEveryErasureVerifiedAgain() throws Exception {
    erase("ann");
    server.sql("CREATE TABLE notes_empty () INHERITS (notes)");
    assertThat(repairedAt()).isZero();

    server.sql(
        """
        CREATE TABLE notes_old (LIKE notes INCLUDING ALL); INSERT INTO notes_old VALUES ('ann', 'old', 1);
        ALTER TABLE notes_old INHERIT notes""");

    assertThat(faults()).isEmpty();
    assertThat(repairedAt()).isPositive();
    assertThat(left("ann")).isEqualTo(1);
  }

  @Test
  void aNewParentBreaksTheFenceEvenInAnImpersonalSchema() throws Exception {
    server.sql("CREATE SCHEMA reference; CREATE TABLE reference.base (customer text)");
    assertFaultUntil(
        "ALTER TABLE notes INHERIT reference.base",
        "ALTER TABLE notes NO INHERIT reference.base",
        "BROKEN_FENCE reference.base, with erased rows");
    assertFaultUntil(
        """
        CREATE TABLE every_note (LIKE notes) PARTITION BY LIST (body);
        ALTER TABLE every_note ATTACH PARTITION notes DEFAULT""",
        "ALTER TABLE every_note DETACH PARTITION notes; DROP TABLE every_note",
        "BROKEN_FENCE public.every_note, with erased rows");
  }

  @Test
  void anImpersonalSchemaDoesNotCoverADetachedPartitionOrACopy() throws Exception {
    server.sql(
        """
        CREATE SCHEMA reference; CREATE TABLE reference.spare AS TABLE accounts;
        ALTER TABLE payments DETACH PARTITION payments_old; ALTER TABLE payments_old SET SCHEMA reference""");
    assertThat(faults()).containsExactly("COPY reference.payments_old", "COPY reference.spare");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> new Attachment(config).attach())
        .withMessageContaining("reference.payments_old");

    add(
        "DROP TABLE reference.spare",
        "{\"name\": \"reference.payments_old\", \"subject\": \"customer\"}");

    assertThat(faults()).isEmpty();
    assertThat(erase("ann")).isEqualTo(62);
  }

  @Test
  void renamingOrReplacingATableOrAColumnIsAFault() throws Exception {
    assertFaultUntil(
        "ALTER TABLE notes RENAME TO jottings",
        "ALTER TABLE jottings RENAME TO notes",
        "BROKEN_FENCE public.notes");
    assertFaultUntil(
        "ALTER TABLE notes RENAME customer TO old; ALTER TABLE notes ADD customer text",
        "ALTER TABLE notes DROP customer; ALTER TABLE notes RENAME old TO customer",
        "BROKEN_FENCE public.notes, with erased rows");
  }

  @Test
  void theAgentNeedsNoRestartAfterATableIsDropped() throws Exception {
    server.sql("DROP TABLE notes");
    assertThat(faults()).containsExactly("BROKEN_FENCE public.notes");

    config =
        new PostgresConfig(config.url(), config.tables().subList(0, 2), List.of(), null, false);
    new Attachment(config).attach();

    assertThat(faults()).isEmpty();
  }

  @Test
  void aForeignPartitionCannotBeFenced() throws Exception {
    assertFaultUntil(
        """
        CREATE FOREIGN DATA WRAPPER nothing; CREATE SERVER nowhere FOREIGN DATA WRAPPER nothing;
        CREATE FOREIGN TABLE far () INHERITS (notes) SERVER nowhere""",
        "DROP FOREIGN TABLE far",
        "BROKEN_FENCE public.far, with erased rows");
  }

  @Test
  void aMaterializedViewOfPersonalRowsIsACopyUntilTheTeamVouchesForIt() throws Exception {
    server.sql(
        """
        CREATE SCHEMA reference; CREATE VIEW memos AS SELECT memo FROM payments;
        CREATE MATERIALIZED VIEW reference.totals AS SELECT count(*) FROM memos;
        CREATE MATERIALIZED VIEW constants AS SELECT 1""");
    assertThat(faults())
        .containsExactly(
            "COPY reference.totals, with erased rows", "UNCLASSIFIED_TABLE public.constants");

    attachAgain(List.of("reference.*", "public.constants"), List.of("reference.totals"));

    assertThat(faults()).isEmpty();
  }

  @Test
  void anImpersonalTableThatATriggerFeedsIsACopyUntilTheTeamVouchesForIt() throws Exception {
    server.sql(HISTORY);
    assertThat(faults()).containsExactly("COPY reference.past, with erased rows");
    assertThat(new Doctor(config).examine().get(0).text()).contains("remember on public.notes");

    attachAgain(config.impersonal(), List.of("reference.past"));

    assertThat(faults()).isEmpty();
    assertThat(erase("ann")).isEqualTo(62);
  }

  @Test
  void rulesArgumentsAndBuiltStatementsFeedCopiesToo() throws Exception {
    server.sql("CREATE SCHEMA reference; CREATE TABLE reference.\"Past\" (body text)");
    assertFaultUntil(
        "CREATE RULE past AS ON UPDATE TO notes DO ALSO INSERT INTO reference.\"Past\" VALUES (OLD.body)",
        "DROP RULE past ON notes",
        "COPY reference.\"Past\", with erased rows");
    assertFaultUntil(
        """
        CREATE FUNCTION versions() RETURNS trigger LANGUAGE plpgsql
          AS $$BEGIN EXECUTE 'INSERT INTO ' || TG_ARGV[0] || ' VALUES ($1)' USING OLD.body; RETURN NULL; END$$;
        CREATE TRIGGER versions AFTER UPDATE ON notes FOR EACH ROW EXECUTE FUNCTION versions('reference."Past"')""",
        "DROP FUNCTION versions CASCADE",
        "COPY public.versions, with erased rows",
        "COPY reference.\"Past\", with erased rows");
  }

  @Test
  void largeObjectsAreCopiesUntilTheyAreUnlinked() throws Exception {
    server.sql(
        "ALTER TABLE accounts ADD scan oid; UPDATE accounts SET scan = lo_from_bytea(0, 'x')");
    attachAgain(config.impersonal(), List.of("pg_largeobject"));
    assertThat(faults()).containsExactly("COPY public.accounts.scan, with erased rows");

    attachAgain(config.impersonal(), List.of());
    assertFaultUntil(
        "ALTER TABLE accounts ALTER scan TYPE bytea USING lo_get(scan)",
        "SELECT lo_unlink(oid) FROM pg_largeobject_metadata",
        "COPY pg_largeobject, with erased rows");
  }

  @Test
  void publicationsAndReadersBeneathTheFenceAreFaults() throws Exception {
    for (String what : List.of("ALL TABLES", "TABLE payments_old", "TABLES IN SCHEMA public")) {
      assertFaultUntil("CREATE PUBLICATION feed FOR " + what, "DROP PUBLICATION feed", "COPY feed");
    }
    assertFaultUntil(
        "GRANT SELECT ON notes TO loader",
        "REVOKE SELECT ON notes FROM loader",
        "BROKEN_FENCE loader");
    assertFaultUntil(
        "CREATE FUNCTION peek() RETURNS SETOF text SECURITY DEFINER LANGUAGE sql AS 'SELECT body FROM Notes'",
        "ALTER FUNCTION peek SECURITY INVOKER",
        "BROKEN_FENCE public.peek");
  }

  @Test
  void theGravestFaultsAreReportedWhenThereAreTooMany() throws Exception {
    server.sql(
        """
        DO $$BEGIN FOR n IN 1..60 LOOP EXECUTE format('CREATE TABLE a%s ()', n); END LOOP; END$$;
        ALTER TABLE notes DROP cenotaph_generation CASCADE""");

    assertThat(faults())
        .hasSize(Faults.MOST)
        .startsWith("BROKEN_FENCE public.notes, with erased rows");
  }

  @Test
  void theDoctorSaysWhenTheFileIsNotInForce() throws Exception {
    PostgresConfig changed =
        listing(
            "{\"name\": \"public.accounts\", \"subject\": \"customer\", \"anonymize\": [\"name\"]}");

    assertThat(new Doctor(changed).examine())
        .extracting(Doctor.Finding::object)
        .containsExactly("public.accounts");
  }

  private void assertFaultUntil(String damage, String repair, String... expected) throws Exception {
    server.sql(damage);
    assertThat(faults()).as(damage).containsExactly(expected);
    assertThat(new Doctor(config).examine()).as(damage).anyMatch(Doctor.Finding::broken);
    server.sql(repair);
    assertThat(faults()).as(repair).isEmpty();
  }

  private void attachAgain(List<String> impersonal, List<String> accept) throws IOException {
    config = new PostgresConfig(config.url(), config.tables(), impersonal, accept, false);
    new Attachment(config).attach();
  }

  private long repairedAt() throws IOException {
    return store.verifier().survey().getRepairedAtMs();
  }

  private List<String> faults() throws IOException {
    return store.verifier().survey().getFaultsList().stream().map(FaultsTest::brief).toList();
  }

  private static String brief(StoreFault fault) {
    return fault.getKind()
        + " "
        + fault.getName()
        + (fault.getMayHoldErasedRows() ? ", with erased rows" : "");
  }
}
