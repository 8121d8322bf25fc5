package dev.cenotaph.system;

import static dev.cenotaph.system.TestCluster.path;
import static dev.cenotaph.system.TestCluster.soon;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Iterables;
import dev.cenotaph.authority.recovery.AuthorityRecovery;
import dev.cenotaph.core.FileTrees;
import dev.cenotaph.proof.ExportCheck;
import dev.cenotaph.proof.KeyRing;
import dev.cenotaph.protocol.Json;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.zip.ZipInputStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.Keys;

/** Recovery, back-up and restore of the authority, with the operator's commands. */
class AuthorityRecoveryTest {
  private static final List<String> AUTHORITY =
      List.of("authority-0", "authority-1", "authority-2");
  private static final String LEDGER = "ledger-0";
  private static final String COPY = "copy-0";
  private static final int REFUSED = 4;

  @TempDir Path dir;
  private TestCluster cluster;

  @BeforeEach
  void start() throws IOException {
    cluster = TestCluster.up(dir, TestCluster.ledgerAndCopy());
    for (String subject : List.of("ann", "bo", "cy")) {
      cluster.put(LEDGER, subject, 1, "row").expect(200);
      cluster.awaitCount(COPY, subject, 1);
    }
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  @Test
  void oneDeadAndOneRestartedServeAgainAndTheDeadOneCanReturn() throws IOException {
    cluster.awaitComplete(cluster.erase("ann"));
    cluster.put(LEDGER, "ann", 1, "late").expect(409);
    cluster.node("authority-2").kill();
    cluster.processes.stop("authority-0");
    assertThat(run(REFUSED, "recover", "authority-0", "--lost", "ledger-0"))
        .contains("authority-2 does not answer", "authority-1 may still take part in Raft")
        .contains("ledger-0 is named with --lost, but it answers");

    restartToGate("authority-1");
    run(0, "recover", "authority-0", "--lost", "authority-2");
    assertThat(recoveries()).singleElement().satisfies(e -> has(e, "lost", "authority-2"));
    has(cluster.audit("ann", "erasure_requested").get(0), "by", "operator");
    assertThat(cluster.audit("ann", "write_refused")).hasSize(1);
    run(0, "hold", "confirm");
    cluster.awaitComplete(cluster.erase("bo"));

    cluster.restart("authority-2");
    cluster.node("authority-1").kill();
    cluster.awaitComplete(cluster.erase("cy"));
    assertErased("ann", "bo", "cy");
    assertThat(recoveries()).hasSize(1);
  }

  @Test
  void anOldBackupGainsAllThatTheStoresSawAndOldDataStaysHidden() throws IOException {
    Path oldData = cluster.copyDisk(LEDGER);
    cluster.awaitComplete(cluster.erase("ann"));
    String backup = backup();
    String forgotten = cluster.erase("bo");
    cluster.awaitComplete(forgotten);
    cluster.awaitComplete(cluster.erase("cy"));
    cluster.operate("POST", path("cy") + "/reopen", Map.of()).expect(200);
    cluster.put(LEDGER, "cy", 3, "new").expect(200);
    wipeAuthority();
    cluster.swapDisk(LEDGER, oldData);

    assertThat(run(REFUSED, "restore", "authority-0", "--from", backup))
        .contains("ledger-0 does not answer");
    cluster.node(LEDGER).start();
    awaitListening(LEDGER);
    Path cut = dir.resolve("cut.zip");
    byte[] whole = Files.readAllBytes(Path.of(backup));
    Files.write(cut, Arrays.copyOf(whole, whole.length / 2));
    assertThat(run(REFUSED, "restore", "authority-0", "--from", cut.toString()))
        .contains("the state of backup cannot be read");
    run(0, "restore", "authority-0", "--from", backup);

    assertThat(cluster.firstCount(LEDGER, "bo")).isZero();
    cluster.awaitComplete(forgotten);
    assertErased("ann", "bo");
    cluster.awaitCount(LEDGER, "cy", 1);
    cluster.awaitCount(COPY, "cy", 1);
    cluster.put(LEDGER, "cy", 1, "stale").expect(409);
    has(cluster.audit("ann", "erasure_requested").get(0), "by", "operator");
    has(cluster.audit("bo", "erasure_requested").get(0), "by", "(unknown: recovered)");
    byte[] export = cluster.look("/v1/audit/export").expect(200).body().getBytes(UTF_8);
    KeyRing keys = KeyRing.fromPem(cluster.look("/v1/public-key").body());
    assertThat(ExportCheck.verify(new ByteArrayInputStream(export), keys, null).entries())
        .isPositive();
    JsonNode event = Iterables.getOnlyElement(recoveries());
    has(event, "by", "operator");
    has(event, "state_from", "backup");
    has(event, "fences_recovered", "3");
    assertThat(event.get("gap").asText()).contains("any event that no surviving disk");
  }

  @Test
  void nobodyIsErasedUntilTheHoldsThatABackupLacksAreConfirmed() throws IOException {
    String first = hold("ann");
    cluster.operate("POST", "/v1/erasures", Map.of("subject", "ann")).expect(423);
    String backup = backup();
    hold("bo");
    wipeAuthority();

    assertThat(run(0, "restore", "authority-0", "--from", backup)).contains("hold confirm");

    assertThat(run(REFUSED, "erase", "bo")).contains("may have lost legal holds");
    cluster.operate("POST", "/v1/erasures", Map.of("subject", "bo")).expect(409);
    cluster.operate("POST", "/v1/holds/" + first + "/lift", Map.of()).expect(409);
    hold("bo");
    run(0, "hold", "confirm");
    has(Iterables.getOnlyElement(events("holds_confirmed")), "holds", "2");
    cluster.operate("POST", "/v1/erasures", Map.of("subject", "bo")).expect(423);
    cluster.awaitComplete(cluster.erase("cy"));
    cluster.awaitCount(LEDGER, "ann", 1);
    cluster.awaitCount(LEDGER, "bo", 1);
  }

  @Test
  void theHoldsCanBeConfirmedInTheConsole(@TempDir Path profile) throws IOException {
    try (Browser browser = new Browser(profile)) {
      hold("ann");
      String backup = backup();
      wipeAuthority();
      run(0, "restore", "authority-0", "--from", backup);

      browser.open(cluster.layout.spec("authority-0").http() + "/console/#/holds");
      browser.fill("Token", cluster.tokens.auditor() + Keys.ENTER);
      browser.awaitText("Nobody is erased until");
      assertThat(browser.text()).doesNotContain("Confirm holds");
      browser.press("Sign out");
      browser.fill("Token", cluster.tokens.operator() + Keys.ENTER);
      browser.awaitText("Nobody is erased until", "Case 7");
      browser.screenshot("holds-unconfirmed");

      browser.press("Confirm holds…");
      browser.awaitText("Holds in force: 1.");
      cluster.operate("POST", "/v1/erasures", Map.of("subject", "bo")).expect(409);
      browser.press("Confirm holds");
      soon().until(() -> !browser.text().contains("Nobody is erased until"));
      cluster.awaitComplete(cluster.erase("bo"));
      has(Iterables.getOnlyElement(events("holds_confirmed")), "by", "operator");
      assertThat(browser.errors()).isEmpty();
    }
  }

  @Test
  void aBackupsConfirmationCountsOnlyOnceTheStoreHasBeenScannedAgain() throws Exception {
    String id = cluster.erase("ann");
    cluster.awaitComplete(id);
    String backup = backup();
    cluster.processes.stop(COPY);
    new Planter(cluster, COPY).unindexed("ann", "back again");
    wipeAuthority();

    run(0, "restore", "authority-0", "--from", backup, "--lost", COPY);

    has(cluster.erasure(id), "state", "partial");
    cluster.look("/v1/erasures/" + id + "/certificate").expect(409);
    soon().until(() -> cluster.erasure(id).get("pending_stores").toString(), "[\"copy\"]"::equals);
    cluster.restart(COPY);
    JsonNode stores = cluster.awaitComplete(id).get("stores");
    has(stores.get("copy"), "lapses", "1");
    has(stores.get("ledger"), "lapses", "0");
  }

  @Test
  void aBackupHoldsNoPrivateKey() throws IOException {
    cluster.look("/v1/public-key").expect(200);
    backup();
    cluster.operate("POST", "/v1/public-key/rotate", Map.of()).expect(200);
    ByteArrayOutputStream files = new ByteArrayOutputStream();
    try (ZipInputStream zip = new ZipInputStream(Files.newInputStream(Path.of(backup())))) {
      while (zip.getNextEntry() != null) {
        zip.transferTo(files);
      }
    }

    // Random bytes survive compression. PKCS #8 puts 04 22 04 20 before an Ed25519 key.
    assertThat(files.toString(ISO_8859_1)).contains("\3\41\0").doesNotContain("\4\42\4\40");
  }

  @Test
  void aBackupRevivesNoKeyAndForgetsNoStore() throws IOException {
    String id = cluster.erase("ann");
    cluster.awaitComplete(id);
    String replaced = cluster.look("/v1/erasures/" + id + "/certificate").text("key_id");
    String backup = backup();
    cluster.operate("POST", "/v1/public-key/rotate", Map.of()).expect(200);
    Path config = cluster.layout.folder("authority-0").config();
    byte[] withoutNotes = Files.readAllBytes(config);
    Hosts.command(Map.of(), 0, dir, "store", "add", "notes", "--kind", "key-value");
    Hosts.command(Map.of(), 0, dir, "stop", "notes-0");
    Files.write(config, withoutNotes);
    wipeAuthority();

    assertThat(run(REFUSED, "restore", "authority-0", "--from", backup))
        .contains("notes-0 is registered but not configured");
    run(0, "restore", "authority-0", "--from", backup, "--lost", "notes-0");

    soon().until(() -> cluster.erasure(id).get("pending_stores").toString(), "[\"notes\"]"::equals);
    cluster.look("/v1/erasures/" + id + "/certificate").expect(409);
    assertThat(mode(Path.of(backup))).isEqualTo("rw-------");
    assertThat(AUTHORITY)
        .allSatisfy(
            node -> assertThat(mode(cluster.node(node).folder().data())).isEqualTo("rwx------"));
    run(0, "hold", "confirm");
    String later = cluster.erase("bo");
    soon()
        .until(
            () -> cluster.erasure(later).get("pending_stores").toString(), "[\"notes\"]"::equals);

    cluster.operate("POST", "/v1/stores/notes/retire", Map.of("reason", "Lost")).expect(200);
    cluster.awaitComplete(id);
    JsonNode certificate = cluster.look("/v1/erasures/" + id + "/certificate").expect(200).json();
    assertThat(certificate.get("key_id").asText()).isNotEqualTo(replaced);
    has(certificate, "authority_recovered", "true");
    assertThat(certificate.get("unconfirmed_stores")).hasToString("[\"notes\"]");
  }

  @Test
  void storesNoticeOldDisksAndRejoinWithoutARestart() throws IOException {
    rollBackTheDisksAfter(() -> cluster.awaitComplete(cluster.erase("ann")));
    awaitDiverged();
    long pid = cluster.node(LEDGER).pid().orElseThrow();
    assertThat(cluster.put(LEDGER, "bo", 1, "more").status()).isEqualTo(503);

    bringToGates();
    run(0, "recover", "authority-0");
    cluster.awaitComplete("1");
    assertErased("ann");
    cluster.put(LEDGER, "bo", 1, "more").expect(200);
    assertThat(cluster.node(LEDGER).pid()).hasValue(pid);
  }

  @Test
  void aForkIsRefusedAndOnceOverruledLosesNoTombstone() throws IOException {
    cluster.awaitComplete(cluster.erase("cy"));
    String backup = backup();
    rollBackTheDisksAfter(
        () -> {
          cluster.awaitComplete(cluster.erase("ann"));
          List.of(LEDGER, COPY).forEach(store -> cluster.node(store).kill());
        });
    // Only an operator's word, with no store to gainsay it, lets old disks take an erasure.
    cluster.operate("POST", "/v1/holds/confirm", Map.of()).expect(200);
    assertThat(cluster.erase("bo")).isEqualTo("2");
    cluster.processes.startAll();
    awaitDiverged();

    bringToGates();
    assertThat(run(REFUSED, "restore", "authority-0", "--from", backup))
        .contains("authority-0", LEDGER, COPY, "disagree from entry 2");
    run(0, "restore", "authority-0", "--from", backup, "--overrule", String.join(",", AUTHORITY));
    has(cluster.awaitComplete("2"), "subject", "ann");
    has(cluster.awaitComplete("3"), "subject", "bo");
    assertErased("ann", "bo", "cy");
    has(recoveries().get(0), "overruled", String.join(",", AUTHORITY));
  }

  @Test
  void aRecoveryThatIsCutShortCanBeRunAgainAndALostStoreStaysPending() throws Exception {
    String id = cluster.erase("ann");
    cluster.awaitComplete(id);
    cluster.node(COPY).kill();
    wipeAuthority();
    var order =
        new AuthorityRecovery.Order(
            cluster.tokens.operator(), null, new TreeSet<>(List.of(COPY)), new TreeSet<>());
    try (var recovery = new AuthorityRecovery(cluster.layout.config("authority-0"), order)) {
      recovery.prepare();
      recovery.commit();
    }

    run(0, "recover", "authority-0", "--lost", COPY);
    assertThat(recoveries()).hasSize(2).allSatisfy(event -> has(event, "lost", COPY));
    soon().until(() -> cluster.erasure(id).get("pending_stores").toString(), "[\"copy\"]"::equals);
    cluster.restart(COPY);
    cluster.awaitComplete(id);
    assertErased("ann");

    // Only the stores now know how far the two recoveries advanced the authority's numbers.
    wipeAuthority();
    run(0, "recover", "authority-0");
    run(0, "hold", "confirm");
    cluster.awaitComplete(cluster.erase("bo"));
    assertErased("ann", "bo");
  }

  @Test
  void oldDisksThatLackOnlyAHoldEraseNobodyUntilTheyAreRecovered() throws IOException {
    rollBackTheDisksAfter(() -> hold("ann"));

    assertThat(cluster.operate("POST", "/v1/erasures", Map.of("subject", "ann")).expect(409).body())
        .contains("cenotaph recover");
    cluster.operate("POST", "/v1/holds/confirm", Map.of()).expect(409);
    assertThat(events("authority_rolled_back")).hasSize(1);
    assertThatThrownBy(cluster.processes::up).hasMessageContaining("disks are old");
    assertThat(cluster.send(LEDGER, "", "GET", "/readyz", "").body()).contains(": diverged");

    bringToGates();
    run(0, "recover", "authority-0");
    hold("ann");
    run(0, "hold", "confirm");
    cluster.operate("POST", "/v1/erasures", Map.of("subject", "ann")).expect(423);
    cluster.awaitComplete(cluster.erase("bo"));
    cluster.awaitCount(LEDGER, "ann", 1);
  }

  @Test
  void anIdThatIsGivenOutAgainInheritsNothingFromOldDataOrBackups() throws IOException {
    cluster.awaitComplete(cluster.erase("ann"));
    Hosts.command(Map.of(), 0, dir, "backup", LEDGER);
    Hosts.command(Map.of(), 0, dir, "scrub", LEDGER);
    Path oldData = cluster.copyDisk(LEDGER);
    wipeAuthority();
    for (String store : List.of(LEDGER, COPY)) {
      cluster.node(store).kill();
      FileTrees.delete(cluster.node(store).folder().log().resolve("fences"));
      cluster.node(store).start();
      awaitListening(store);
    }
    run(0, "recover", "authority-0");
    run(0, "hold", "confirm");
    assertThat(cluster.erase("bo")).isEqualTo("1");
    cluster.awaitComplete("1");

    cluster.swapDisk(LEDGER, oldData);
    cluster.restart(LEDGER);

    assertThat(cluster.firstCount(LEDGER, "bo")).isZero();
    soon().until(() -> ledgerBackups().size() == 1);
    assertThat(ledgerBackups().get(0).path("scrubbed_at").isTextual()).isFalse();
    Hosts.command(Map.of(), 0, dir, "scrub", LEDGER);
    soon().until(() -> ledgerBackups().get(0).path("scrubbed_at").isTextual());
  }

  private JsonNode ledgerBackups() {
    return cluster.look("/v1/erasures/1/certificate").json().at("/stores/ledger/backups");
  }

  /** Copies the disks by hand, makes changes, and puts the copies back. */
  private void rollBackTheDisksAfter(Runnable changes) throws IOException {
    List<Path> disks = new ArrayList<>();
    for (String node : AUTHORITY) {
      disks.add(cluster.copyDisk(node));
    }
    changes.run();
    for (String node : AUTHORITY) {
      cluster.swapDisk(node, disks.remove(0));
    }
    for (String node : AUTHORITY) {
      cluster.node(node).start();
    }
  }

  private void awaitDiverged() {
    for (String store : List.of(LEDGER, COPY)) {
      soon().until(() -> status(store).contains("diverged"));
    }
  }

  private void wipeAuthority() throws IOException {
    for (String node : AUTHORITY) {
      cluster.wipe(node);
    }
    bringToGates();
  }

  private void bringToGates() throws IOException {
    AUTHORITY.forEach(node -> cluster.node(node).kill());
    restartToGate("authority-1");
    restartToGate("authority-2");
  }

  private void restartToGate(String node) throws IOException {
    cluster.processes.stop(node);
    cluster.node(node).start();
    awaitListening(node);
  }

  private void awaitListening(String node) {
    soon().until(() -> cluster.send(node, "", "GET", "/readyz", "").status() != 0);
  }

  private String status(String store) {
    return cluster.send(store, cluster.tokens.operator(), "GET", "/v1/status", "").body();
  }

  private void assertErased(String... subjects) {
    for (String subject : subjects) {
      assertThat(cluster.firstCount(LEDGER, subject)).isZero();
      assertThat(cluster.firstCount(COPY, subject)).isZero();
      cluster.put(LEDGER, subject, 1, "late").expect(409);
    }
  }

  private String hold(String subject) {
    Map<String, String> hold = Map.of("subject", subject, "reason", "Case 7");
    return cluster.operate("POST", "/v1/holds", hold).expect(201).text("id");
  }

  private List<JsonNode> recoveries() {
    return events("authority_recovered");
  }

  private List<JsonNode> events(String type) {
    return cluster.look("/v1/audit").items().stream()
        .filter(event -> event.get("type").asText().equals(type))
        .toList();
  }

  private String backup() throws IOException {
    return Json.MAPPER
        .readTree(Hosts.command(Map.of(), 0, dir, "backup", "authority-1", "--json"))
        .get("path")
        .asText();
  }

  private String run(int exitCode, String... arguments) throws IOException {
    List<String> confirmed = new ArrayList<>(List.of(arguments));
    confirmed.add("--yes");
    return Hosts.command(Map.of(), exitCode, dir, confirmed.toArray(String[]::new));
  }

  private static String mode(Path path) throws IOException {
    return PosixFilePermissions.toString(Files.getPosixFilePermissions(path));
  }

  private static void has(JsonNode object, String field, String value) {
    assertThat(object.path(field).asText()).as(object.toString()).isEqualTo(value);
  }
}
