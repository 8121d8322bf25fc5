package dev.cenotaph.system;

import static dev.cenotaph.system.TestCluster.soon;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.ByteString;
import dev.cenotaph.client.CenotaphClient;
import dev.cenotaph.client.Outcome;
import dev.cenotaph.client.Write;
import dev.cenotaph.core.Io;
import dev.cenotaph.launcher.ExitGuard;
import dev.cenotaph.launcher.Layout;
import dev.cenotaph.launcher.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Pausing and limiting sweeps, and adding and retiring stores, while the cluster runs. */
class StoreControlsTest {
  @Test
  void aPausedStoreStaysPendingButLeavesQuarantine(@TempDir Path dir) throws Exception {
    try (TestCluster cluster = TestCluster.up(dir, TestCluster.ledgerAndCopy())) {
      cluster.put("ledger-0", "early", 1, "row").expect(200);
      cluster.put("ledger-0", "ann", 1, "row").expect(200);
      Path oldDisk = cluster.copyDisk("ledger-0");
      cluster.awaitComplete(cluster.erase("early"));

      cli(dir, 0, "store", "pause", "ledger");
      String id = cluster.erase("ann");
      cluster.put("ledger-0", "ann", 1, "late").expect(409);
      assertThat(cluster.rows("ledger-0", "ann").items()).isEmpty();
      cluster.swapDisk("ledger-0", oldDisk);
      cluster.restart("ledger-0");
      assertThat(cluster.count("ledger-0", "early")).isZero();
      assertThat(cli(dir, 0, "retry", id)).contains("ledger");
      assertThat(cli(dir, 0, "erasures", "--state", "partial")).contains("ann", "ledger");
      assertThat(cluster.count("ledger-0", "ann")).isEqualTo(1);

      cli(dir, 0, "store", "resume", "ledger");
      cluster.awaitComplete(id);
      assertThat(cluster.look("/v1/audit?type=sweeps_paused").items()).hasSize(1);

      try (CenotaphClient client = cluster.client(cluster.tokens.writer())) {
        for (int i = 0; i < 10_000; i++) {
          var unused = client.store("ledger").write(Write.put("big", 1, "k" + i, ByteString.EMPTY));
        }
        cluster.awaitCount("ledger-0", "big", 10_000);
      }
      assertThat(cluster.look("/v1/subjects/big/preview").body()).contains("large");
      cli(dir, 0, "store", "limit", "ledger", "20");
      String big = cluster.erase("big");
      soon().until(() -> cluster.erasure(big).at("/stores/copy/verified_at").isTextual());
      // At this rate the rest takes longer than any test waits.
      assertThat(soon().until(() -> cluster.count("ledger-0", "big"), rows -> rows < 9_990))
          .isGreaterThan(5_000);
      cli(dir, 0, "store", "limit", "ledger", "none");
      cluster.awaitComplete(big);
    }
  }

  @Test
  void aStoreJoinsAndRetires(@TempDir Path dir) throws Exception {
    try (TestCluster cluster = TestCluster.up(dir, TestCluster.ledgerAndCopy());
        ExitGuard ignored =
            new ExitGuard(() -> Io.run(() -> LocalCluster.of(Layout.open(dir)).killAll()))) {
      cluster.put("ledger-0", "ann", 1, "row").expect(200);
      String gone = cluster.erase("gone");
      JsonNode completedAt = cluster.awaitComplete(gone).get("first_completed_at");
      assertThat(cli(dir, 0, "store", "add", "notes", "--kind", "key-value", "--shards", "2"))
          .contains("serving");
      assertThat(cluster.awaitComplete(gone).get("first_completed_at")).isEqualTo(completedAt);
      assertThat(cli(dir, 0, "certificate", "gone")).contains("\"notes\"", completedAt.asText());
      cli(dir, 0, "store", "add", "second", "--primary", "ledger");
      try (CenotaphClient client =
          new CenotaphClient(Layout.readClusterFile(dir), cluster.tokens.writer())) {
        assertThat(
                client.store("notes").write(Write.put("ann", 1, "note", ByteString.EMPTY)).join())
            .isInstanceOf(Outcome.Accepted.class);
        assertThat(
                client.store("notes").write(Write.put("gone", 1, "note", ByteString.EMPTY)).join())
            .isInstanceOf(Outcome.Erased.class);
      }
      soon()
          .until(
              () -> cluster.look("/v1/subjects/ann/export").body(),
              rows -> rows.contains("\"notes\"") && rows.contains("\"second\""));
      JsonNode erasure = cluster.awaitComplete(cluster.erase("ann"));
      assertThat(erasure.at("/stores/notes/rows_removed").asInt()).isEqualTo(1);

      cli(dir, 0, "store", "pause", "notes");
      String id = cluster.erase("bob");
      assertThat(cli(dir, 4, "store", "retire", "ledger", "--reason", "Oops", "--yes"))
          .contains("replica");
      cli(dir, 0, "store", "retire", "notes", "--reason", "Shredded", "--yes");
      JsonNode notes = cluster.awaitComplete(id).at("/stores/notes");
      assertThat(notes.get("retired").asBoolean()).isTrue();
      assertThat(notes.get("verified_at").isNull()).isTrue();
      assertThat(cli(dir, 0, "erase", "di", "--yes", "--wait"))
          .contains("NOT checked, because retired: notes");
      assertThat(cli(dir, 2, "store", "add", "notes", "--kind", "blob")).contains("was retired");

      // The API, unlike the command, cannot take a store out of the folder's files.
      cli(dir, 0, "store", "add", "legacy", "--kind", "key-value");
      cluster
          .operate("POST", "/v1/stores/legacy/retire", Map.of("reason", "Switched off"))
          .expect(200);
      cli(dir, 0, "down");
      assertThat(cli(dir, 0, "up")).contains("legacy is retired");
      JsonNode afterwards = cluster.awaitComplete(cluster.erase("cy"));
      assertThat(afterwards.get("stores").properties())
          .filteredOn(store -> store.getValue().hasNonNull("verified_at"))
          .extracting(Map.Entry::getKey)
          .containsExactly("copy", "ledger", "second");
      assertThat(afterwards.get("unconfirmed_stores")).hasToString("[\"notes\",\"legacy\"]");
    }
  }

  @Test
  void aStoreJoinsADeploymentWithNoRestartOfTheAuthority(@TempDir Path dir) throws Exception {
    try (Hosts hosts = new Hosts(dir)) {
      hosts.init(List.of("ledger"));
      for (int host = 0; host < 3; host++) {
        hosts.install(host);
      }
      hosts.run(0, hosts.home(0), "up", "--wait");

      hosts.init(List.of("ledger", "notes"));
      hosts.run(0, hosts.office(), "store", "add", "notes");
      hosts.install(1);
      hosts.run(0, hosts.home(1), "up", "--wait");
      hosts.run(0, hosts.office(), "export", "ann");
      hosts.run(0, hosts.office(), "erase", "ann", "--yes", "--wait");
      assertThat(hosts.run(0, hosts.office(), "status", "ann")).contains("complete", "notes");
    }
  }

  private static String cli(Path dir, int exitCode, String... arguments) throws IOException {
    return Hosts.command(Map.of(), exitCode, dir, arguments);
  }
}
