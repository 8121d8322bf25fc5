package dev.cenotaph.system;

import static dev.cenotaph.system.TestCluster.path;
import static dev.cenotaph.system.TestCluster.soon;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.cenotaph.core.Io;
import dev.cenotaph.protocol.Json;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The authority's disks are put back, and some node or reader has no way to know it. */
class UnnoticedOldDisksTest extends RecoveryFixture {
  @Test
  void aNodeThatMissedTheErasureDoesNotServeTheSubject() throws IOException {
    cluster.node(LEDGER).kill();
    rollBackTheDisksAfter(
        () -> {
          cluster.erase("ann");
          cluster.awaitCount(COPY, "ann", 0);
          cluster.node(COPY).kill();
        });
    cluster.node(LEDGER).start();
    awaitListening(LEDGER);

    soon()
        .until(() -> ask("/v1/subjects/ann").body().contains("more than half of the store nodes"));
    cluster.rows(LEDGER, "ann").expect(503);
    assertThat(Hosts.command(Map.of(), 0, dir, "status")).contains("cenotaph hold confirm");
    assertThat(
            Json.MAPPER.readTree(ask("/v1/holds/counts").body()).path("confirmed").asBoolean(true))
        .isFalse();

    cluster.node(COPY).start();
    awaitExposed();
    awaitDiverged();
  }

  @Test
  void disksThatLackOnlyAuditEventsAreExposed() throws IOException {
    cluster.awaitComplete(cluster.erase("ann"));
    cluster.look("/v1/audit/checkpoint").expect(200);
    List<Path> disks = new ArrayList<>();
    AUTHORITY.forEach(node -> cluster.node(node).pause());
    for (String node : AUTHORITY) {
      disks.add(cluster.copyStoppedDisk(node));
    }
    AUTHORITY.forEach(node -> cluster.node(node).resume());
    soon().untilAsserted(() -> cluster.put(LEDGER, "ann", 1, "late").expect(409));
    soon().untilAsserted(() -> cluster.look("/v1/audit/checkpoint").expect(200));

    for (String node : AUTHORITY) {
      cluster.swapDisk(node, disks.remove(0));
    }
    cluster.processes.startAll();

    awaitExposed();
  }

  @Test
  void noReadComesFromDisksThatAreKnownToBeOld() throws IOException {
    rollBackTheDisksAfter(
        () -> {
          cluster.awaitComplete(cluster.erase("ann"));
          hold("cy");
        });
    awaitExposed();

    for (String read :
        List.of(
            "erasures",
            "erasures?subject=ann",
            "erasures/counts",
            "erasures/1",
            "erasures/1/certificate",
            "subjects/ann",
            "holds",
            "tokens",
            "stores",
            "alerts",
            "audit",
            "audit?type=write_refused",
            "audit/export",
            "audit/checkpoint",
            "public-key")) {
      assertThat(ask("/v1/" + read).expect(503).body()).as(read).contains("cenotaph recover");
    }
    for (String status : List.of("cluster", "nodes", "me", "holds?unchecked=true")) {
      ask("/v1/" + status).expect(200);
    }
    assertThat(Hosts.command(Map.of(), 0, dir, "status")).contains("cenotaph recover");
    assertThat(Path.of(backup())).exists();
  }

  @Test
  void anOnlyCopyWithNothingButItsDataKeepsAReopenedSubjectsRows() throws IOException {
    assertThat(rowsLeftOfAForgottenReopening()).isOne();
  }

  @Test
  void alsoIfTheAuthorityWasOnceRecovered() throws IOException {
    bringToGates();
    run(0, "recover", "authority-0");
    AUTHORITY.forEach(
        node -> soon().until(() -> cluster.send(node, "", "GET", "/readyz", "").status() == 200));
    cluster.operate("POST", "/v1/holds/confirm", Map.of()).expect(200);

    assertThat(rowsLeftOfAForgottenReopening()).isOne();
  }

  private long rowsLeftOfAForgottenReopening() throws IOException {
    cluster.awaitComplete(cluster.erase("ann"));
    rollBackTheDisksAfter(
        () -> {
          cluster.operate("POST", path("ann") + "/reopen", Map.of()).expect(200);
          cluster.put(LEDGER, "ann", 3, "new").expect(200);
          // Its sweep saves the ledger's progress, which a reopening alone does seconds later.
          cluster.awaitComplete(cluster.erase("cy"));
          List.of(LEDGER, COPY).forEach(store -> Io.run(() -> cluster.processes.stop(store)));
        });
    for (String lost : List.of("log", "spool")) {
      MoreFiles.deleteRecursively(
          cluster.node(LEDGER).folder().data().resolveSibling(lost),
          RecursiveDeleteOption.ALLOW_INSECURE);
    }
    cluster.node(LEDGER).start();
    awaitListening(LEDGER);
    soon()
        .until(
            () ->
                acceptsLoss()
                    || ask("/v1/stores").body().contains("more than half of the store nodes"));
    cluster.node(COPY).start();
    awaitListening(COPY);
    bringToGates();
    run(0, "recover", "authority-0");
    run(0, "hold", "confirm");
    soon().until(() -> cluster.count(LEDGER, "ann") >= 0 || acceptsLoss());

    return cluster.firstCount(LEDGER, "ann");
  }

  private TestCluster.Answer ask(String path) {
    return cluster.send(AUTHORITY.get(0), cluster.tokens.operator(), "GET", path, "");
  }

  private boolean acceptsLoss() {
    String without = "{\"without\": [\"" + COPY + "\"]}";
    return cluster
            .send(LEDGER, cluster.tokens.operator(), "POST", "/v1/accept-loss", without)
            .status()
        == 200;
  }
}
