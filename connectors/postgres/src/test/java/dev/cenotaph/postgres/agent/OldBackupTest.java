package dev.cenotaph.postgres.agent;

import static dev.cenotaph.postgres.TestServer.sql;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.cenotaph.core.Positions;
import dev.cenotaph.participant.Target;
import dev.cenotaph.postgres.AttachedBank;
import dev.cenotaph.postgres.Bank;
import dev.cenotaph.postgres.attach.Attachment;
import dev.cenotaph.postgres.model.PostgresConfig;
import dev.cenotaph.protocol.v1.Fence;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A backup lacks what the fence has learned since it was taken. */
class OldBackupTest extends AttachedBank {
  private static final String KEEP = ", \"keep\": {\"for\": \"1 year\", \"why\": \"tax\"}";
  private static final String KEPT_NOTES =
      "{\"name\": \"public.notes\", \"subject\": \"customer\"" + KEEP + "}";
  private static final String LETTERS =
      """
      {"name": "public.letters", "via": {"table": "public.accounts", "on": {"name": "name"}, "reused": "trust"}%s}""";

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void itsRulesAreAFaultIfTheyHaveChanged(boolean agentKeepsItsDisk) throws Exception {
    PostgresConfig older = config;
    server.dump();
    add("", KEPT_NOTES);
    PostgresConfig newer = config;
    store.check();

    server.restoreDump();
    if (agentKeepsItsDisk) {
      config = older;
    } else {
      MoreFiles.deleteDirectoryContents(folder, RecursiveDeleteOption.ALLOW_INSECURE);
    }
    claim();
    assertThat(faultDetails()).singleElement().asString().contains("rules", "attach again");

    new Attachment(newer).attach();
    assertThat(faultDetails()).isEmpty();
    erase("ann");
    assertThat(server.sql("SELECT body FROM notes")).contains("note on ann");
  }

  @Test
  void anAttachThatChangedNoRuleDoesNotCount() throws Exception {
    server.dump();
    add("", "");
    store.check();

    restore();

    assertThat(faultDetails()).isEmpty();
  }

  @Test
  void keysThatItNeverHadAreRefusedEvenByAnAgentThatWasDownDuringTheSweep(@TempDir Path own)
      throws Exception {
    add("CREATE TABLE letters (name text, body text)", LETTERS.formatted(""));
    server.dump();
    sql(app, Bank.customer("cy", 0));
    erase("cy");

    folder = own;
    restore();
    erase("cy");

    assertFails("CE005", app, "INSERT INTO letters VALUES ('name of cy', 'late')");
  }

  @Test
  void aKeyFromTheJoinedTablesOwnSequenceIsFreeAgain() throws Exception {
    add(
        """
        CREATE TABLE homes (id serial PRIMARY KEY, street text); GRANT ALL ON homes_id_seq TO app;
        CREATE TABLE tenants (id text, home int REFERENCES homes)""",
        """
        {"name": "public.tenants", "subject": "id"},
        {"name": "public.homes", "via": {"table": "public.tenants", "on": {"id": "home"}}, "owned": {}}""");
    String signUp =
        "INSERT INTO homes (street) VALUES ('of %1$s'); INSERT INTO tenants VALUES ('%1$s', lastval())";
    server.dump();
    sql(app, signUp.formatted("cy"));
    erase("cy");

    restore();
    erase("cy");
    sql(app, signUp.formatted("di"));

    assertThat(sql(app, "SELECT street FROM homes")).containsExactly("of di");
  }

  @Test
  void suchAKeyTakesNoRowFromItsHolderInTheBackupAndGivesNoneToTheNext() throws Exception {
    add(
        "CREATE TABLE letters (name text, body text); INSERT INTO letters VALUES ('name of ann', 'of ann'), ('name of bo', 'of bo')",
        LETTERS.formatted(KEEP));
    server.dump();
    sql(app, "DELETE FROM letters; UPDATE accounts SET name = NULL WHERE customer = 'bo'");
    sql(app, "INSERT INTO accounts VALUES ('cy', 'name of bo')");
    erase("ann");
    erase("cy");

    restore();
    erase("ann");
    erase("cy");
    sql(app, "INSERT INTO accounts VALUES ('di', 'name of ann')");

    assertThat(sql(app, "SELECT body FROM letters")).containsExactly("of bo");
  }

  @Test
  void keptRowsFallDueAtTheSameTimeThroughARestoreAndASecondErasure() throws Exception {
    add("", KEPT_NOTES);
    server.dump();
    erase("ann");
    long due = inspect("ann").getRetained(0).getUntilMs();

    restore();
    erase("ann");
    assertThat(inspect("ann").getRetained(0).getUntilMs()).isEqualTo(due);

    fence("ann", 3);
    sql(app, "INSERT INTO notes VALUES ('ann', 'new', 3)");
    fence("ann", 4);
    sweep("ann", 100);
    assertThat(inspect("ann").getRetained(0).getFirstDueMs()).isEqualTo(due);
    assertThat(inspect("ann").getRetained(0).getUntilMs()).isGreaterThan(due);
  }

  @Test
  void aReopenedSubjectsWriteDoesNotReviveRowsThatAreYetToBeSweptAgain() throws Exception {
    add(
        "CREATE TABLE visits (who text, page text); INSERT INTO visits VALUES ('ann', 'old')",
        "{\"name\": \"public.visits\", \"subject\": \"who\"}");
    server.dump();
    erase("ann");
    restore();
    fence("ann", 2);
    fence("ann", 3);
    String visit = "SELECT cenotaph.carry('ann', 3); INSERT INTO visits VALUES ('ann', 'new')";

    sql(app, visit);
    assertThat(sql(app, "SELECT page FROM visits")).containsExactly("new");
    store.engine().sweep(List.of(new Target("ann", 2)), 100);

    assertThat(server.sql("SELECT page FROM visits")).containsExactly("new");
  }

  @Test
  void aPurgeOutlastsARestartButNotAPromotion() throws Exception {
    String mark = HexFormat.of().formatHex(Database.encode(Positions.of(1)));
    server.sql("UPDATE cenotaph.state SET purged = decode('%s', 'hex')".formatted(mark));
    server.baseBackup();
    server.stop();
    server.boot();
    claim();
    assertThat(store.custody().purger().purged()).isEqualTo(Positions.of(1));

    server.restoreBaseBackup(true);
    server.promote();
    claim();

    assertThat(store.custody().purger().purged()).isEqualTo(Positions.NONE);
  }

  private void restore() throws Exception {
    store.close();
    server.restoreDump();
    open();
    app = connect("app");
  }

  @Test
  void aKeepPeriodRunsFromTheAuthoritysTimeIfNothingHereRemembersTheErasure() throws Exception {
    add(
        "",
        """
        {"name": "public.notes", "subject": "customer", "keep": {"for": "100 hours", "why": "tax"}}""");
    erase("ann");
    long erasedAtMs = System.currentTimeMillis() - Duration.ofHours(30).toMillis();
    Map<Fence, Long> times =
        Map.of(Fence.newBuilder().setSubject("ann").setGeneration(2).build(), erasedAtMs);

    assertThat(store.engine().backdate(times)).isTrue();

    assertThat(inspect("ann").getRetained(0).getUntilMs())
        .isEqualTo(erasedAtMs + Duration.ofHours(100).toMillis());
    assertThat(store.engine().backdate(times)).isFalse();
  }
}
