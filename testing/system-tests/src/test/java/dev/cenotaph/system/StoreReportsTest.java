package dev.cenotaph.system;

import static dev.cenotaph.system.KeepingStore.ACCOUNTS;
import static dev.cenotaph.system.KeepingStore.CHECKS;
import static dev.cenotaph.system.KeepingStore.COPIES;
import static dev.cenotaph.system.TestCluster.soon;
import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.cenotaph.client.CenotaphClient;
import dev.cenotaph.launcher.Topology;
import dev.cenotaph.protocol.config.StoreKind;
import dev.cenotaph.protocol.config.StoreSpec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.Keys;

/** What users see of a store that keeps rows, has faults, and spells ids in its own way. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class StoreReportsTest {
  private static final String NODE = "bank-0";
  private static final String LATER = "2099-01-01T00:00:00Z";
  private static final long LATER_MS = Instant.parse(LATER).toEpochMilli();

  private Path dir;
  private Receiver receiver;
  private TestCluster cluster;
  private AgentProcess agent;
  private KeepingStore bank;
  private ApiFile api;

  @BeforeAll
  void up(@TempDir Path dir) throws IOException {
    this.dir = dir;
    receiver = new Receiver();
    cluster =
        new TestCluster(
            dir.resolve("run"),
            new Topology(3, List.of(new StoreSpec("bank", StoreKind.EXTERNAL, 1, null))));
    cli(0, "webhook", "add", "test", receiver.url());
    cluster.processes.up();
    Path files = Files.createDirectory(dir.resolve("bank"));
    bank = new KeepingStore(files);
    agent = new AgentProcess(cluster, NODE, KeepingStore.class, files.toString());
    agent.awaitReady();
    api = new ApiFile(cluster);
  }

  @AfterAll
  void down() throws IOException {
    agent.close();
    cluster.close();
    receiver.close();
  }

  @Test
  void aPreviewGivesWhatWouldBeAnonymizedSharedOrInTheWay() throws Exception {
    JsonNode preview = get("/v1/subjects/joint/preview");
    JsonNode table = preview.at("/stores/bank/tables/0");

    assertThat(List.of("deleted", "anonymized", "shared", "blocking", "why_blocking"))
        .map(field -> table.get(field).asText())
        .containsExactly("0", "2", "3", "4", "loans refer to them");
    assertThat(preview.get("warnings").toString()).contains("blocked");
  }

  @Test
  void anErasureSaysWhatIsKeptAndCompletesByItself() throws Exception {
    bank.put(ACCOUNTS, "ann", 0);
    bank.put(CHECKS, "ann", LATER_MS);
    assertThat(get("/v1/subjects/ann/preview").at("/stores/bank/tables")).hasSize(2);
    assertThat(cli(0, "erase", "ann", "--dry-run"))
        .contains("bank accounts: 1 row to delete", "bank checks: 1 row kept until " + LATER);

    String soonDue = Instant.now().plus(Duration.ofDays(1)).toString();
    assertThat(cli(7, "erase", "ann", "--yes", "--wait", "--due", soonDue))
        .contains("keeps rows until they fall due", "bank keeps 1 row of checks");
    JsonNode listed = get("/v1/erasures?state=settled&retained=true").at("/items/0");
    String id = listed.get("id").asText();
    JsonNode erasure = get("/v1/erasures/" + id);
    assertThat(erasure.get("subject").asText()).isEqualTo("ann");
    assertThat(erasure.get("state").asText()).isEqualTo("settled");
    assertThat(erasure.get("retained")).isEqualTo(listed.get("retained"));
    assertThat(erasure.at("/retained/0/until").asText()).isEqualTo(LATER);
    assertThat(erasure.at("/stores/bank/verified_at").isNull()).isTrue();
    assertThat(erasure.get("at_risk").asBoolean()).isFalse();
    assertThat(get("/v1/erasures?at_risk=true").get("items")).isEmpty();
    assertThat(get("/v1/erasures?state=complete").findValuesAsText("subject"))
        .doesNotContain("ann");
    assertThat(get("/v1/erasures?state=settled").findValuesAsText("subject")).contains("ann");
    assertThat(get("/v1/erasures?state=partial").findValuesAsText("subject")).doesNotContain("ann");
    assertThat(get("/v1/erasures/counts").get("retained").asLong()).isOne();
    assertThat(cli(7, "recheck", "ann")).contains("kept until they fall due");
    assertThat(cluster.count(NODE, "ann")).isOne();
    assertThat(verify(id))
        .contains(
            "0 of 1 stores verified",
            "NOT complete: bank keeps 1 row of checks",
            "checks (via accounts)",
            "accounts (direct)");
    assertThat(cluster.look("/v1/erasures/" + id + "/certificate?format=html").body())
        .contains("settled erasure", "AML &lt;b&gt;")
        .doesNotContain("<b>records");
    receiver.awaitAccepted("erasure.retained", "ann");
    assertThat(receiver.of("erasure.completed", "ann")).isEmpty();

    try (CenotaphClient client = cluster.client(cluster.tokens.operator())) {
      CompletableFuture<Void> complete = client.authority().awaitComplete(Long.parseLong(id));
      client.authority().awaitSettled(Long.parseLong(id)).get(2, MINUTES);
      Map<String, String> order = Map.of("subject", "ann", "reason", "A court");
      String hold = cluster.operate("POST", "/v1/holds", order).expect(201).text("id");
      agent.kill();
      assertThat(complete).isNotDone();
      // The years pass while the agent is down.
      bank.put(CHECKS, "ann", 1000);
      bank.remind(Map.of(Long.parseLong(id), 1000L));
      agent.start();
      // This engine cannot spare rows, so its sweep fails for as long as the hold lasts.
      soon().until(() -> get("/v1/erasures/" + id).toString().contains("A legal hold is on"));
      assertThat(bank.has(CHECKS, "ann")).isTrue();
      cluster.operate("POST", "/v1/holds/" + hold + "/lift", Map.of()).expect(200);
      complete.get(2, MINUTES);
    }
    assertThat(bank.has(CHECKS, "ann")).isFalse();
    assertThat(verify(id))
        .contains("1 of 1 stores verified", "had removed the last")
        .doesNotContain("PARTIAL");
    assertThat(get("/v1/erasures/counts").get("retained").asLong()).isZero();
    receiver.awaitAccepted("erasure.completed", "ann");
    assertThat(cluster.audit("ann", "retention_ended")).hasSize(1);
  }

  @Test
  void aCopyIsNamedEverywhereAndNothingIsProvedUntilItIsGone() throws IOException {
    bank.put(ACCOUNTS, "live", 0);
    String id = cluster.erase("bob");
    cluster.awaitComplete(id);
    bank.put(COPIES, "accounts_old", 0);

    assertThat(
            cluster
                .send(
                    "authority-0", cluster.tokens.operator(), "GET", "/v1/subjects/live/export", "")
                .expect(503)
                .text("detail"))
        .contains("copy accounts_old");
    soon().until(() -> get("/v1/erasures/" + id).get("state").asText().equals("partial"));
    assertThat(get("/v1/erasures/" + id).at("/stores/bank/last_error").asText())
        .contains("copy accounts_old");
    cluster.look("/v1/erasures/" + id + "/certificate").expect(409);
    assertThat(get("/v1/alerts").findValuesAsText("name")).containsExactly("accounts_old");
    assertThat(get("/v1/stores").at("/items/0/state").asText()).isEqualTo("faulty");
    assertThat(get("/v1/subjects/live/preview").get("warnings").toString()).contains("store_fault");
    assertThat(cli(0, "alerts")).contains("copy accounts_old. Drop it.");
    assertThat(cli(0, "status")).containsPattern("bank-0 .* faulty.*copy accounts_old");
    assertThat(cluster.look("/metrics").body()).contains("name=\"accounts_old\"");

    bank.delete(COPIES, "accounts_old");
    cluster.awaitComplete(id);
    assertThat(verify(id)).contains("bank withdrew its confirmation", "copy accounts_old");
    assertThat(get("/v1/alerts").findValuesAsText("type")).isSubsetOf("node_down");
    assertThat(cluster.send("bank-0", cluster.tokens.auditor(), "GET", "/metrics", "").body())
        .contains("cenotaph_agent_standing_by 0");
    assertThat(cluster.look("/metrics").body()).doesNotContain("accounts_old");
    assertThat(cluster.look("/v1/subjects/live/export").expect(200).body()).contains(ACCOUNTS);
  }

  @Test
  void anotherSpellingIsNamedAndOnlyAnAuditedWordEndsTheWait() throws IOException {
    bank.put(ACCOUNTS, "42", 0);
    assertThat(cli(0, "erase", "0042", "--dry-run")).contains("bank has rows under the id 42");
    String id = cluster.erase("0042");
    soon().until(() -> get("/v1/erasures/" + id).at("/stores/bank/stored_as/0").isTextual());
    assertThat(cli(0, "status", "0042")).contains("partial", "under the id 42", "other-subject");
    assertThat(cli(3, "recheck", "0042")).contains("has this id as 42");

    String path = "/v1/erasures/" + id + "/other-subjects";
    cluster
        .operate("POST", path, Map.of("store", "bank", "stored_as", "43", "reason", "No"))
        .expect(409);
    cluster.operate("POST", path, Map.of("store", "bank", "stored_as", "42")).expect(400);
    cli(0, "other-subject", id, "--store", "bank", "--stored-as", "42", "--reason", "Typo", "-y");
    cluster.awaitComplete(id);
    api.checkAnswer(
        "POST " + path,
        cluster
            .operate("POST", path, Map.of("store", "bank", "stored_as", "42", "reason", "Again"))
            .expect(200));

    assertThat(bank.has(ACCOUNTS, "42")).isTrue();
    assertThat(verify(id)).contains("under the id 42, which this erasure did not touch", "Typo");
    assertThat(cluster.audit("0042", "other_subject_declared")).hasSize(1);
  }

  @Test
  void theConsoleShowsWhatWouldStayWhatIsKeptAndWhatIsWrong() throws IOException {
    bank.put(ACCOUNTS, "cy", 0);
    bank.put(CHECKS, "cy", LATER_MS);
    String home = cluster.layout.spec("authority-0").http();
    try (Browser browser = new Browser(dir)) {
      browser.open(home);
      browser.fill("Token", cluster.tokens.operator() + Keys.ENTER);
      browser.press("New erasure");
      browser.fill("Subject id", "cy" + Keys.ENTER);
      browser.awaitText("1 row (" + KeepingStore.WHY + ") until");
      browser.screenshot("kept-preview");

      String id = cluster.erase("cy");
      browser.open(home + "/console/#/erasures/" + id);
      browser.awaitText("Settled", "Keeps 1 row", KeepingStore.WHY, "Download JSON");
      browser.screenshot("kept");

      bank.put(COPIES, "checks_old", 0);
      browser.open(home + "/console/#/stores");
      browser.awaitText("Faulty", "copy checks_old", "Drop it.");
      browser.screenshot("fault");
      assertThat(browser.errors()).isEmpty();

      bank.delete(CHECKS, "cy");
      bank.delete(COPIES, "checks_old");
      cluster.awaitComplete(id);
    }
    soon().until(() -> get("/v1/erasures/counts").get("partial").asLong() == 0);
  }

  /** Holds every answer against the OpenAPI file. */
  private JsonNode get(String path) {
    TestCluster.Answer answer = cluster.look(path).expect(200);
    api.checkAnswer("GET " + path, answer);
    return answer.json();
  }

  private String verify(String id) throws IOException {
    Files.writeString(dir.resolve("c.json"), get("/v1/erasures/" + id + "/certificate").toString());
    Files.writeString(dir.resolve("key.pem"), cluster.look("/v1/public-key").body());
    return Run.cenotaph(dir, List.of("verify", "c.json", "--key", "key.pem")).expect(0);
  }

  private String cli(int exitCode, String... arguments) throws IOException {
    return Run.cenotaph(dir, List.of(arguments), "--dir", "run").expect(exitCode);
  }
}
