package dev.cenotaph.postgres.attach;

import static dev.cenotaph.postgres.TestServer.sql;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.awaitility.Awaitility.await;

import dev.cenotaph.postgres.AttachedBank;
import dev.cenotaph.protocol.v1.CoveredTable;
import dev.cenotaph.protocol.v1.StoreFault;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

/** Tables that a migration adds to an attached database. */
class DeclaredTablesTest extends AttachedBank {
  private static final String CARDS =
      """
      CREATE TABLE cards (who text); INSERT INTO cards VALUES ('ann'), ('bo'); GRANT ALL ON cards TO app;
      COMMENT ON TABLE cards IS 'Loyalty cards. cenotaph: %s'""";

  @Test
  void anImpersonalOneIsNoFault() throws Exception {
    server.sql("CREATE TABLE flags ()");
    assertThat(store.verifier().survey().getFaultsList())
        .singleElement()
        .matches(StoreFault::getSweepsGoOn);

    server.sql("COMMENT ON TABLE flags IS 'cenotaph: impersonal'");

    assertThat(faultDetails()).isEmpty();
    new Attachment(config).attach();
    assertThat(store.verifier().survey().getTablesList())
        .extracting(CoveredTable::getTable)
        .contains("public.flags");
  }

  @Test
  void theAgentAttachesAPersonalOneAndTheFileNeedNeverListIt() throws Exception {
    add("", "{\"name\": \"public.notes\", \"subject\": \"customer\", \"anonymize\": [\"body\"]}");
    erase("ann");
    long repairedAtMs = store.verifier().survey().getRepairedAtMs();
    server.sql(CARDS.formatted("{\"subject\": \"who\"}"));

    awaitFaults(List::isEmpty);
    store.engine().grant(() -> Duration.ofMinutes(1));

    assertThat(store.verifier().survey().getRepairedAtMs()).isGreaterThan(repairedAtMs);
    assertThat(preview("bo")).contains("public.notes anonymized 1", "public.cards deleted 1");
    add("", "");
    assertThat(sql(app, "TABLE cards")).containsExactly("bo");
    assertThat(sweep("ann", 9)).isOne();
  }

  @Test
  void itLocksOnlyTheNewTableAndThoseThatItLeadsTo() throws Exception {
    server.sql(
        """
        CREATE TABLE checks (name text REFERENCES accounts (name)); INSERT INTO checks VALUES ('name of ann');
        COMMENT ON TABLE checks IS 'cenotaph: {"via": {"table": "public.accounts", "on": {"name": "name"}},
          "keep": {"for": "1 year", "why": "AML"}}'""");
    sql(connect("app"), "BEGIN; LOCK notes, payments IN ACCESS SHARE MODE");

    new Attachment(config).attachDeclared();

    assertThat(faultDetails()).isEmpty();
    assertThat(preview("ann")).contains("public.checks kept 1", "public.accounts kept 1");
    assertThat(server.sql("SELECT tgrelid::regclass FROM pg_trigger WHERE tgname = 'aaa_cen_kept'"))
        .containsExactlyInAnyOrder("checks", "accounts");
  }

  @Test
  void aRuleThatCannotBeAttachedIsAFaultThatSaysWhy() throws Exception {
    server.sql(CARDS.formatted("{\"subjct\": \"who\"}"));

    awaitFaults(faults -> faults.toString().contains("The comment on public.cards is no rule"));
  }

  @Test
  void aMisspeltOneIsNotTakenForImpersonalByItsSchema() throws Exception {
    server.sql(
        "CREATE SCHEMA reference; SET search_path = reference;" + CARDS.formatted("subject who"));

    assertThat(faultDetails()).singleElement().asString().startsWith("reference.cards is neither");
  }

  @Test
  void rowsThatASweepHasCutOffFromTheirSubjectAreRefused() throws Exception {
    add(
        "CREATE TABLE bills (id int PRIMARY KEY, who text, payer text); INSERT INTO bills VALUES (1, 'ann')",
        "{\"name\": \"public.bills\", \"subject\": \"who\", \"anonymize\": [\"payer\"]}");
    server.sql("CREATE TABLE remarks (bill int REFERENCES bills); INSERT INTO remarks VALUES (1)");
    erase("ann");

    assertThatIllegalArgumentException()
        .isThrownBy(
            () ->
                add(
                    "",
                    """
            {"name": "public.remarks", "via": {"table": "public.bills", "on": {"bill": "id"}}}"""))
        .withMessageContaining("has been swept since");
  }

  private void awaitFaults(Predicate<List<String>> wanted) {
    await().atMost(Duration.ofMinutes(1)).ignoreExceptions().until(this::faultDetails, wanted);
  }
}
