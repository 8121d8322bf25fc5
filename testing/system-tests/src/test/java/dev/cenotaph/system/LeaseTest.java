package dev.cenotaph.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.fasterxml.jackson.databind.JsonNode;
import dev.cenotaph.launcher.Topology;
import dev.cenotaph.proof.CertificateWords;
import dev.cenotaph.protocol.config.Lease;
import dev.cenotaph.protocol.config.StoreKind;
import dev.cenotaph.protocol.config.StoreSpec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A store with a lease and one without, in one cluster. */
class LeaseTest {
  private static final List<String> AUTHORITY =
      List.of("authority-0", "authority-1", "authority-2");
  private static final List<String> PAYMENTS = List.of("payments-0", "payments-1", "payments-2");

  @Test
  void onlyTheHolderRidesOutABlackoutAndAFrozenHolderStillMeetsTheTombstone(@TempDir Path dir)
      throws IOException {
    Lease lease = new Lease(8);
    List<StoreSpec> stores =
        List.of(
            new StoreSpec("payments", StoreKind.KEY_VALUE, 1, null, lease).withCopies(3, 0),
            new StoreSpec("strict", StoreKind.KEY_VALUE, 1, null));
    try (TestCluster cluster = TestCluster.up(dir, new Topology(3, stores))) {
      cluster.putOnPrimary(PAYMENTS, "payer", 1, "before").expect(200);

      AUTHORITY.forEach(node -> cluster.node(node).pause());
      cluster.putOnPrimary(PAYMENTS, "payer", 1, "during").expect(200);
      cluster.put("strict-0", "payer", 1, "during").expect(503);
      AUTHORITY.forEach(node -> cluster.node(node).resume());

      cluster.putOnPrimary(PAYMENTS, "payer", 1, "after").expect(200);
      PAYMENTS.forEach(node -> cluster.node(node).pause());
      String id = cluster.erase("payer");
      AUTHORITY.forEach(node -> cluster.node(node).pause());
      PAYMENTS.forEach(node -> cluster.node(node).resume());
      cluster.putOnPrimary(PAYMENTS, "payer", 1, "late").expect(503);
      AUTHORITY.forEach(node -> cluster.node(node).resume());

      cluster.awaitComplete(id);
      assertThat(cluster.count("payments-0", "payer")).isZero();
      JsonNode certificate = cluster.look("/v1/erasures/" + id + "/certificate").json();
      assertThat(certificate.get("longest_leases_ms")).hasToString("{\"payments\":8500}");
      assertThat(new CertificateWords(certificate).cautions())
          .singleElement()
          .asString()
          .contains("payments has used a lease");
      assertThat(cluster.look("/v1/stores").items())
          .extracting(store -> store.get("name").asText() + " " + store.get("longest_lease_ms"))
          .containsExactlyInAnyOrder("payments 8500", "strict null");

      cluster.operate("POST", "/v1/stores/strict/lease", Map.of("seconds", 5)).expect(400);
      cluster.operate("POST", "/v1/stores/payments/lease", Map.of("seconds", 61)).expect(400);
      cluster.operate("POST", "/v1/stores/payments/lease", Map.of("seconds", 60)).expect(200);
      cluster.putOnPrimary(PAYMENTS, "other", 1, "brings the order").expect(200);
      cluster.putOnPrimary(PAYMENTS, "other", 1, "claims the lease").expect(200);
      AUTHORITY.forEach(node -> cluster.node(node).pause());
      // This refusal takes longer than the lease in the files.
      cluster.put("strict-0", "other", 1, "during").expect(503);
      cluster.putOnPrimary(PAYMENTS, "other", 1, "during").expect(200);
      AUTHORITY.forEach(node -> cluster.node(node).resume());
    }
  }

  @Test
  void aStoreThatTakesWritesOnOneCopyCannotHaveALease(@TempDir Path dir) throws IOException {
    Path topology =
        Files.writeString(
            dir.resolve("topology.json"),
            """
            {"leases": {"ledger": {"seconds": 5}}}""");

    assertThatIllegalArgumentException()
        .isThrownBy(() -> Topology.read(topology))
        .withMessageContainingAll("ledger", "three copies");
  }
}
