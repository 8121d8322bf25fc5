package dev.cenotaph.system;

import static dev.cenotaph.system.TestCluster.soon;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Stopwatch;
import dev.cenotaph.core.FileTrees;
import dev.cenotaph.proof.DocumentType;
import dev.cenotaph.proof.ExportCheck;
import dev.cenotaph.proof.KeyRing;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Follows the steps in docs/archive.md. */
class TotalLossTest extends RecoveryFixture {
  @Test
  void whatCameAfterEveryBackupComesBackFromTheArchive(@TempDir Path offSite) throws IOException {
    Path archive = offSite.resolve("archive");
    assertThat(Hosts.command(Map.of(), 2, dir, "archive", "set", archive.toString()))
        .contains("does not exist");
    command("archive", "set", Files.createDirectory(archive).toString());
    Files.delete(archive);
    for (String node : AUTHORITY) {
      cluster.processes.stop(node);
      cluster.restart(node);
    }
    soon().until(() -> standing("authority-0").path("problem").asText().contains("does not exist"));
    soon().until(() -> cluster.look("/v1/health").body().contains("archive_out"));
    assertThat(command("archive", "status").lines())
        .hasSameSizeAs(AUTHORITY)
        .anyMatch(line -> line.contains("authority-0") && line.contains("does not exist"));
    Files.createDirectory(archive);
    awaitArchived();
    command("backup", LEDGER);

    String erasure = cluster.erase("ann");
    cluster.awaitComplete(erasure);
    cluster.put(LEDGER, "ann", 1, "late").expect(409);
    String hold = hold("bo");
    cluster.operate("POST", "/v1/public-key/rotate", Map.of()).expect(200);
    String certificate =
        cluster.look("/v1/erasures/" + erasure + "/certificate").expect(200).body();
    List<JsonNode> events = cluster.look("/v1/audit?subject=ann&type=write_refused").items();
    awaitArchived();
    assertThat(command("archive", "status", "authority-1")).contains(archive.toString());

    loseAllButTheLedgersBackup();
    assertThat(run(REFUSED, "recover", "authority-0", "--archive", offSite.toString()))
        .contains("holds no backup");
    assertThat(run(0, "recover", "authority-0")).contains("archive-of-authority-2");
    // Cy stands for someone whose erasure no archive had.
    assertThat(run(REFUSED, "erase", "cy")).contains("--holds-only");
    assertThatThrownBy(cluster.processes::awaitAllReady).hasMessageContaining("hold confirm");
    run(0, "hold", "confirm", "--holds-only");
    String repeated = cluster.erase("cy");
    assertThat(cluster.look("/v1/health").body()).contains("stores_closed");
    run(0, "hold", "confirm");
    soon()
        .until(
            () ->
                cluster
                        .send(LEDGER, cluster.tokens.operator(), "POST", "/v1/accept-loss", "{}")
                        .status()
                    == 200);

    assertErased("ann", "cy");
    cluster.awaitComplete(repeated);
    cluster.awaitCount(LEDGER, "bo", 1);
    has(cluster.awaitComplete(erasure), "subject", "ann");
    has(cluster.audit("ann", "erasure_requested").get(0), "by", "operator");
    assertThat(cluster.look("/v1/holds").json().findValuesAsText("id")).contains(hold);
    cluster.operate("POST", "/v1/erasures", Map.of("subject", "bo")).expect(423);
    assertThat(events)
        .isNotEmpty()
        .isSubsetOf(cluster.look("/v1/audit?subject=ann&type=write_refused").items());
    KeyRing keys = KeyRing.fromPem(cluster.look("/v1/public-key").body());
    has(keys.verify(certificate.getBytes(UTF_8), DocumentType.CERTIFICATE), "subject", "ann");
    byte[] export = cluster.look("/v1/audit/export").expect(200).body().getBytes(UTF_8);
    assertThat(ExportCheck.verify(new ByteArrayInputStream(export), keys, null).entries())
        .isPositive();

    // The archive goes on after a recovery, and an authority that starts empty cannot replace it.
    cluster.awaitComplete(cluster.erase("ed"));
    command("policy", "set", "--grace-s", "3600");
    cluster.operate("POST", "/v1/erasures", Map.of("subject", "di")).expect(423);
    awaitArchived();
    loseAllButTheLedgersBackup();
    cluster.node("authority-0").start();
    awaitExposed();
    bringToGates();
    run(0, "recover", "authority-0");
    assertThat(List.of("ann", "cy", "ed"))
        .allSatisfy(
            subject -> has(cluster.look("/v1/subjects/" + subject).json(), "generation", "2"));
    has(cluster.look("/v1/policy").json(), "grace_s", "3600");
    has(cluster.look("/v1/batches").items().get(0), "waiting", "1");
  }

  private void loseAllButTheLedgersBackup() throws IOException {
    cluster.processes.killAll();
    wipeAuthority();
    for (String store : List.of(LEDGER, COPY)) {
      cluster.wipe(store);
      FileTrees.delete(cluster.layout.folder(store).log());
      FileTrees.delete(cluster.layout.folder(store).auditSpool());
      cluster.node(store).start();
      awaitListening(store);
    }
  }

  private void awaitArchived() {
    Stopwatch waited = Stopwatch.createStarted();
    for (String node : AUTHORITY) {
      soon()
          .until(
              () ->
                  waited.elapsed().toMillis()
                      > standing(node).path("lag_ms").asLong(Long.MAX_VALUE));
    }
  }

  private JsonNode standing(String node) {
    return cluster.send(node, cluster.tokens.auditor(), "GET", "/v1/archive", "").json();
  }

  private String command(String... arguments) throws IOException {
    return Hosts.command(Map.of(), 0, dir, arguments);
  }
}
