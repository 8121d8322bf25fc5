package dev.cenotaph.system;

import static dev.cenotaph.system.TestCluster.soon;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Recovery after the authority's disks were put back. */
class OldAuthorityDisksTest extends RecoveryFixture {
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
  void aReplicaOnAnEmptyDiskServesNobodyUntilTheRecovery() throws IOException {
    rollBackTheDisksAfter(
        () -> {
          cluster.awaitComplete(cluster.erase("ann"));
          hold("cy");
        });
    awaitExposed();
    cluster.wipe(COPY);
    for (String other : List.of("log", "spool")) {
      MoreFiles.deleteRecursively(
          cluster.node(COPY).folder().data().resolveSibling(other),
          RecursiveDeleteOption.ALLOW_INSECURE);
    }
    cluster.node(COPY).start();
    soon()
        .until(
            () -> status(COPY).contains("diverged") || cluster.rows(COPY, "ann").status() == 200);

    cluster.rows(COPY, "ann").expect(503);
    assertThat(
            cluster
                .send(AUTHORITY.get(0), cluster.tokens.writer(), "GET", "/v1/subjects/ann", "")
                .expect(503)
                .body())
        .contains("cenotaph recover");

    bringToGates();
    assertThat(run(0, "recover", "authority-0")).contains("no store serves");
    run(0, "hold", "confirm");
    assertErased("ann");
    cluster.awaitCount(COPY, "bo", 1);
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
    String confirm = "/v1/holds/confirm?without=" + LEDGER;
    assertThat(cluster.operate("POST", confirm, Map.of()).expect(409).body()).contains(COPY);
    run(0, "hold", "confirm", "--without", LEDGER + "," + COPY);
    String bo = "{\"subject\": \"bo\"}";
    soon()
        .until(
            () ->
                cluster
                    .send(AUTHORITY.get(0), cluster.tokens.operator(), "POST", "/v1/erasures", bo)
                    .body()
                    .contains("in force, but not confirmed"));
    has(cluster.erasure("2"), "subject", "bo");
    cluster.processes.startAll();
    awaitDiverged();

    bringToGates();
    assertThat(run(REFUSED, "restore", "authority-0", "--from", backup))
        .contains("authority-0", LEDGER, COPY, "disagree from entry 2");
    run(0, "restore", "authority-0", "--from", backup, "--overrule", String.join(",", AUTHORITY));
    has(cluster.awaitComplete("2"), "subject", "ann");
    cluster.look("/v1/erasures/3").expect(404);
    cluster.awaitComplete(
        cluster.look("/v1/erasures?subject=bo").items().get(0).get("id").asText());
    assertErased("ann", "bo", "cy");
    has(recoveries().get(0), "overruled", String.join(",", AUTHORITY));
  }
}
