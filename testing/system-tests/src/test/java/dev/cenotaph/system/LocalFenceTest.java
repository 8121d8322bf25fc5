package dev.cenotaph.system;

import static dev.cenotaph.system.TestCluster.soon;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.cenotaph.protocol.Json;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The hubs' and the authority's side of a local fence. The libraries' tests have the other. */
class LocalFenceTest {
  private static final MemoryService.Tampering HONEST = (path, honest) -> honest.get();
  private static final MemoryService.Tampering DOWN =
      (path, honest) -> new MemoryService.Reply(500, "");

  @Test
  void nothingCallsAnErasureAcknowledgedBeforeItsGuardIsSet(@TempDir Path dir) throws Exception {
    try (Receiver receiver = new Receiver();
        ServiceStage stage = new ServiceStage(dir, 1, "webhook", "add", "test", receiver.url())) {
      TestCluster cluster = stage.cluster;
      cluster.erase("early");
      MemoryService pay = stage.join("pay");
      turnLocal(stage, pay);
      assertThat(pay.guard("early")).isEqualTo(2);
      receiver.awaitAccepted("erasure.acknowledged", "early");

      pay.tampering = DOWN;
      assertThat(askOnce(cluster, "ann").expect(503).body()).contains("pay");
      cluster.look("/v1/audit/checkpoint").expect(200);
      assertThat(receiver.of("erasure.acknowledged", "ann")).isEmpty();

      Instant back = Instant.now().truncatedTo(ChronoUnit.MILLIS);
      pay.tampering = HONEST;
      receiver.awaitAccepted("erasure.acknowledged", "ann");
      assertThat(pay.guard("ann")).isEqualTo(2);
      String id = cluster.erase("ann");
      cluster.awaitComplete(id);
      String at = cluster.look("/v1/erasures/" + id + "/certificate").text("acknowledged_at");
      assertThat(Instant.parse(at)).isAfterOrEqualTo(back);

      pay.tampering = DOWN;
      stage.command(0, "store", "retire", "pay", "--reason", "It is gone", "--yes");
      assertThat(cluster.look("/v1/stores").body()).contains("changing_to_gate");
      cluster.erase("bo");
    }
  }

  @Test
  void aHubVouchesOnlyForADatabaseWithEveryFence(@TempDir Path dir) throws Exception {
    try (ServiceStage stage = new ServiceStage(dir, 1)) {
      MemoryService pay = stage.join("pay");
      turnLocal(stage, pay);
      stage.cluster.erase("ann");
      Map<String, Long> before = pay.local();
      soon().until(() -> vouch(stage, before).get("vouched").asBoolean());
      assertThat(vouch(stage, with(before, "epoch", 4)).get("vouched").asBoolean()).isFalse();
      Map<String, Long> foreign = with(before, "guarded", before.get("guarded") ^ 1);
      assertThat(vouch(stage, foreign).get("vouched").asBoolean()).isFalse();

      // A guard for this one may be set, and then lost, while its report is on its way.
      pay.tampering = DOWN;
      askOnce(stage.cluster, "bo").expect(503);
      assertThat(vouch(stage, before).get("vouched").asBoolean()).isFalse();
      assertThat(vouch(stage, with(before, "needs", 1)).get("vouched").asBoolean()).isTrue();
    }
  }

  @Test
  void afterAFailoverAcknowledgementsWaitUntilTheOldServerIsDeclaredStopped(@TempDir Path dir)
      throws Exception {
    try (ServiceStage stage = new ServiceStage(dir, 1)) {
      TestCluster cluster = stage.cluster;
      MemoryService pay = stage.join("pay");
      pay.server = "first";
      turnLocal(stage, pay);
      cluster.erase("early");
      assertThat(vouch(stage, pay.local()).get("server").asText()).isEqualTo("first");

      pay.server = "second";
      pay.plant("ann", 1);
      assertThat(askOnce(cluster, "ann").expect(503).body()).contains("pay");
      soon().until(() -> pay.rows("ann").isEmpty());
      soon().until(() -> alerts(cluster).contains("cenotaph store fence pay local"));
      askOnce(cluster, "ann").expect(503);
      assertThat(vouch(stage, pay.local()).get("server").asText()).isEqualTo("first");

      stage.command(0, "store", "fence", "pay", "local");
      cluster.erase("ann");
      assertThat(vouch(stage, pay.local()).get("server").asText()).isEqualTo("second");
      soon().until(() -> !alerts(cluster).contains("server_changed"));

      // An old dump's guards are loaded, and its mark is not yet.
      MemoryService.Backup now = pay.backup();
      pay.restore(new MemoryService.Backup(now.mark(), now.progress(), Map.of(), Map.of()));
      cluster.erase("bo");
      assertThat(List.of(pay.guard("early"), pay.guard("ann"))).containsOnly(2L);
    }
  }

  @Test
  void guardsGoOnWhileTheEpochWaitsAndOneThatIsAheadEndsTheLocalFence(@TempDir Path dir)
      throws Exception {
    try (ServiceStage stage = new ServiceStage(dir, 1)) {
      TestCluster cluster = stage.cluster;
      MemoryService pay = stage.join("pay");
      turnLocal(stage, pay);
      pay.epochIsLocked = true;
      stage.command(0, "store", "fence", "pay", "gate");
      cluster.erase("bo");
      assertThat(pay.guard(" epoch")).isEqualTo(2);
      pay.epochIsLocked = false;
      stage.command(0, "store", "fence", "pay", "gate", "--wait");
      turnLocal(stage, pay);

      // As if a recovery had forgotten her first erasure, and her reopening.
      pay.write("ann", 3, () -> {});
      cluster.erase("ann");
      assertThat(pay.guard(" epoch")).isEqualTo(5);
      assertThat(stage.command(0, "store", "fence", "pay", "local", "--wait")).contains("is gate");
      assertThat(cluster.look("/v1/audit?type=store_fence_set").body()).contains("has forgotten");
    }
  }

  @Test
  void oneOpenTransactionHoldsUpOnlyItsOwnSubjectsAcknowledgement(@TempDir Path dir)
      throws Exception {
    try (ServiceStage stage = new ServiceStage(dir, 1)) {
      TestCluster cluster = stage.cluster;
      MemoryService pay = stage.join("pay");
      turnLocal(stage, pay);
      pay.busy = "ann";
      askOnce(cluster, "ann").expect(503);

      cluster.erase("bo");
      assertThat(pay.guard("bo")).isEqualTo(2);
      askOnce(cluster, "ann").expect(503);
      assertThat(vouch(stage, pay.local()).get("vouched").asBoolean()).isFalse();

      pay.busy = null;
      cluster.erase("ann");
      assertThat(pay.guard("ann")).isEqualTo(2);
      soon().until(() -> vouch(stage, pay.local()).get("vouched").asBoolean());
    }
  }

  private static String alerts(TestCluster cluster) {
    return cluster.look("/v1/alerts").expect(200).body();
  }

  private static TestCluster.Answer askOnce(TestCluster cluster, String subject) {
    String body = "{\"subject\": \"" + subject + "\"}";
    return cluster.send("authority-0", cluster.tokens.operator(), "POST", "/v1/erasures", body);
  }

  private static void turnLocal(ServiceStage stage, MemoryService service) throws IOException {
    service.offersLocalFence = true;
    stage.command(0, "store", "fence", "pay", "local", "--wait");
  }

  private static Map<String, Long> with(Map<String, Long> numbers, String name, long value) {
    Map<String, Long> changed = new TreeMap<>(numbers);
    changed.put(name, value);
    return changed;
  }

  private static JsonNode vouch(ServiceStage stage, Map<String, Long> numbers) {
    String body = Json.MAPPER.valueToTree(numbers).toString();
    TestCluster cluster = stage.cluster;
    return cluster
        .send("hub-0", cluster.tokens.writer(), "POST", "/v1/stores/pay/vouch", body)
        .expect(200)
        .json();
  }
}
