package dev.cenotaph.system;

import static dev.cenotaph.system.TestCluster.path;
import static dev.cenotaph.system.TestCluster.soon;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Iterables;
import dev.cenotaph.core.FileTrees;
import dev.cenotaph.proof.DocumentType;
import dev.cenotaph.proof.ExportCheck;
import dev.cenotaph.proof.KeyRing;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.zip.ZipInputStream;
import org.junit.jupiter.api.Test;

/** Back-up and restore of the authority. */
class AuthorityBackupTest extends RecoveryFixture {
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

    // Nothing says when bo and cy asked, so nothing shows that they were answered in time.
    String report = "/v1/reports/" + event.get("at").asText().substring(0, 7);
    assertThat(cluster.look(report + "?format=csv").expect(200).body().lines())
        .filteredOn(row -> row.contains("\"bo\"") || row.contains("\"cy\""))
        .hasSize(2)
        .allMatch(row -> row.contains("\"undated\""));
    assertThat(cluster.look(report).text("undated")).isEqualTo("2");
  }

  @Test
  void afterATotalLossNoIdIsGivenTwiceAndTheOldKeyFileKeepsItsKeys() throws IOException {
    String backup = backup();
    cluster.operate("POST", "/v1/public-key/rotate", Map.of()).expect(200);
    String lost = cluster.erase("ann");
    cluster.awaitComplete(lost);
    String certificate = cluster.look("/v1/erasures/" + lost + "/certificate").expect(200).body();
    cluster.operate("POST", "/v1/public-key/rotate", Map.of()).expect(200);
    Path keys = Files.writeString(dir.resolve("old.pem"), cluster.look("/v1/public-key").body());
    wipeAuthority();
    for (String store : List.of(LEDGER, COPY)) {
      cluster.wipe(store);
      FileTrees.delete(cluster.layout.folder(store).log());
      FileTrees.delete(cluster.layout.folder(store).auditSpool());
      cluster.node(store).start();
      awaitListening(store);
    }

    run(0, "restore", "authority-0", "--from", backup, "--keys", keys.toString());
    run(0, "hold", "confirm");
    soon()
        .until(
            () ->
                cluster
                        .send(LEDGER, cluster.tokens.operator(), "POST", "/v1/accept-loss", "{}")
                        .status()
                    == 200);
    String id = cluster.erase("bo");

    assertThat(id).isNotEqualTo(lost);
    cluster.look("/v1/erasures/" + lost).expect(404);
    has(cluster.awaitComplete(id), "subject", "bo");
    has(cluster.look("/v1/erasures?ids=" + id).items().get(0), "id", id);
    has(cluster.audit("bo", "erasure_requested").get(0), "erasure_id", id);
    assertThat(Hosts.command(Map.of(), 0, dir, "erase", "cy", "--yes", "--wait"))
        .contains(Long.toString(Long.parseLong(id) + 1));
    JsonNode later = cluster.look("/v1/erasures/" + id + "/certificate").expect(200).json();
    has(later, "erasure_id", id);
    assertThat(later.get("stores_with_unlisted_disks")).hasSize(2);
    KeyRing now = KeyRing.fromPem(cluster.look("/v1/public-key").body());
    has(now.verify(certificate.getBytes(UTF_8), DocumentType.CERTIFICATE), "subject", "ann");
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
    run(0, "hold", "confirm");
    soon().until(() -> cluster.erasure(id).get("pending_stores").toString(), "[\"copy\"]"::equals);
    cluster.restart(COPY);
    JsonNode stores = cluster.awaitComplete(id).get("stores");
    has(stores.get("copy"), "lapses", "1");
    has(stores.get("ledger"), "lapses", "0");
  }

  @Test
  void aCertificateStillNamesADiskThatCameAndWentAfterTheBackup() throws IOException {
    String backup = backup();
    for (int disk = 0; disk < 2; disk++) {
      cluster.wipe(COPY);
      FileTrees.delete(cluster.layout.folder(COPY).log());
      FileTrees.delete(cluster.layout.folder(COPY).auditSpool());
      cluster.restart(COPY);
      cluster.awaitCount(COPY, "ann", 1);
    }
    String id = cluster.erase("ann");
    List<String> disks =
        cluster.awaitComplete(id).get("written_off_disks").findValuesAsText("disk_id");
    assertThat(disks).hasSize(2);
    wipeAuthority();
    cluster.processes.stop(COPY);
    cluster.node(COPY).start();
    awaitListening(COPY);

    run(0, "restore", "authority-0", "--from", backup);

    cluster.awaitComplete(id);
    JsonNode certificate = cluster.look("/v1/erasures/" + id + "/certificate").expect(200).json();
    assertThat(certificate.get("written_off_disks").findValuesAsText("disk_id")).isEqualTo(disks);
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
    assertThat(files.toString(ISO_8859_1))
        .doesNotContain(cluster.layout.config("authority-1").sealKey());
  }

  @Test
  void aBackupRevivesNoKeyAndForgetsNoStore() throws IOException {
    String id = cluster.erase("ann");
    cluster.awaitComplete(id);
    String replaced = cluster.look("/v1/erasures/" + id + "/certificate").text("key_id");
    String backup = backup();
    String rotated =
        cluster.operate("POST", "/v1/public-key/rotate", Map.of()).expect(200).text("key_id");
    Path config = cluster.layout.folder("authority-0").config();
    byte[] withoutNotes = Files.readAllBytes(config);
    Hosts.command(Map.of(), 0, dir, "store", "add", "notes", "--kind", "key-value");
    Hosts.command(Map.of(), 0, dir, "stop", "notes-0");
    Files.write(config, withoutNotes);
    wipeAuthority();

    assertThat(run(REFUSED, "restore", "authority-0", "--from", backup))
        .contains("notes-0 is registered but not configured");
    run(0, "restore", "authority-0", "--from", backup, "--lost", "notes-0");

    assertThat(KeyRing.fromPem(cluster.look("/v1/public-key").body()).encoded())
        .as("A key that only the store nodes had")
        .map(KeyRing::idOf)
        .contains(rotated);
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
}
