package dev.cenotaph.system;

import static dev.cenotaph.system.TestCluster.path;
import static dev.cenotaph.system.TestCluster.soon;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.cenotaph.core.Io;
import dev.cenotaph.core.KnownBug;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The authority's disks are put back, and a node or a reader is not told so. */
class UnnoticedOldDisksTest extends RecoveryFixture {
  @Test
  void aNodeThatMissedTheErasureDoesNotServeTheSubject() throws IOException {
    rollBackTheDisksAfter(
        () -> {
          cluster.node(LEDGER).kill();
          cluster.erase("ann");
          cluster.awaitCount(COPY, "ann", 0);
          cluster.node(COPY).kill();
        });
    cluster.restart(LEDGER);
    var answer = soon().until(() -> cluster.rows(LEDGER, "ann"), rows -> rows.status() == 200);

    KnownBug.expectedToFail("store10-1", () -> assertThat(answer.items()).isEmpty());
  }

  @Test
  void noReadOfErasuresDeniesAForgottenOne() throws IOException {
    rollBackTheDisksAfter(
        () -> {
          cluster.awaitComplete(cluster.erase("ann"));
          hold("cy");
        });
    soon().until(() -> !events("authority_rolled_back").isEmpty());

    for (String read : List.of("", "?subject=ann", "/counts", "/1", "/1/certificate")) {
      var answer =
          cluster.send(
              AUTHORITY.get(0), cluster.tokens.auditor(), "GET", "/v1/erasures" + read, "");
      assertThat(answer.expect(503).body()).contains("cenotaph recover");
    }
  }

  @Test
  void theListOfHoldsDoesNotOmitAForgottenOne() throws IOException {
    rollBackTheDisksAfter(() -> hold("cy"));
    soon().until(() -> !events("authority_rolled_back").isEmpty());
    var holds = cluster.send(AUTHORITY.get(0), cluster.tokens.auditor(), "GET", "/v1/holds", "");

    KnownBug.expectedToFail(
        "store10-2", () -> assertThat(holds.body()).containsAnyOf("Case 7", "cenotaph recover"));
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
    soon().until(() -> status(LEDGER).contains("diverged") || acceptsLoss());
    soon().until(() -> status(LEDGER).contains("diverged") || cluster.count(LEDGER, "ann") >= 0);

    cluster.node(COPY).start();
    awaitListening(COPY);
    bringToGates();
    run(0, "recover", "authority-0");
    soon().until(() -> cluster.count(LEDGER, "ann") >= 0 || acceptsLoss());

    return cluster.firstCount(LEDGER, "ann");
  }

  private boolean acceptsLoss() {
    String without = "{\"without\": [\"" + COPY + "\"]}";
    return cluster
            .send(LEDGER, cluster.tokens.operator(), "POST", "/v1/accept-loss", without)
            .status()
        == 200;
  }
}
