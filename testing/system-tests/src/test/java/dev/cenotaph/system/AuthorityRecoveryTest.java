package dev.cenotaph.system;

import static dev.cenotaph.system.TestCluster.soon;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.cenotaph.authority.recovery.AuthorityRecovery;
import dev.cenotaph.authority.recovery.Ruling;
import dev.cenotaph.core.FileTrees;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

/** Recovery of the authority from what its nodes and the stores still hold. */
class AuthorityRecoveryTest extends RecoveryFixture {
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
  void aRecoveryThatIsCutShortCanBeRunAgainAndALostStoreStaysPending() throws Exception {
    String id = cluster.erase("ann");
    cluster.awaitComplete(id);
    cluster.node(COPY).kill();
    wipeAuthority();
    var order =
        new AuthorityRecovery.Order(
            cluster.tokens.operator(),
            null,
            new TreeSet<>(List.of(COPY)),
            new TreeSet<>(),
            new TreeSet<>(),
            null,
            Ruling.NONE,
            false);
    try (var recovery = new AuthorityRecovery(cluster.layout.config("authority-0"), order)) {
      recovery.prepare();
      recovery.commit();
    }

    run(0, "recover", "authority-0", "--lost", COPY);
    assertThat(recoveries()).hasSize(2).allSatisfy(event -> has(event, "lost", COPY));
    run(0, "hold", "confirm");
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
  void aPositionThatIsUsedAgainInheritsNothingFromOldDataOrBackups() throws IOException {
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
    String id = cluster.erase("bo");
    cluster.look("/v1/erasures/1").expect(404);
    cluster.awaitComplete(id);

    cluster.swapDisk(LEDGER, oldData);
    cluster.restart(LEDGER);

    assertThat(cluster.firstCount(LEDGER, "bo")).isZero();
    soon().until(() -> ledgerBackups(id).size() == 1);
    assertThat(ledgerBackups(id).get(0).path("scrubbed_at").isTextual()).isFalse();
    Hosts.command(Map.of(), 0, dir, "scrub", LEDGER);
    soon().until(() -> ledgerBackups(id).get(0).path("scrubbed_at").isTextual());
  }

  private JsonNode ledgerBackups(String id) {
    return cluster.look("/v1/erasures/" + id + "/certificate").json().at("/stores/ledger/backups");
  }
}
