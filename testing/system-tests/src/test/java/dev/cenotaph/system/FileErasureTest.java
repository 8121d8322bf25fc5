package dev.cenotaph.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@code cenotaph erase --file} on a running cluster. */
class FileErasureTest {
  @Test
  void anOldExportErasesAReturnedCustomerOnlyWhenToldTo(@TempDir Path dir) throws Exception {
    try (TestCluster cluster = TestCluster.up(dir, TestCluster.ledgerAndCopy())) {
      cluster.awaitComplete(cluster.erase("cus-1"));
      cluster.operate("POST", "/v1/subjects/cus-1/reopen", Map.of()).expect(200);
      cluster.put("ledger-0", "cus-1", 3, "new").expect(200);
      cluster.put("ledger-0", "cus-2", 1, "old").expect(200);
      String file =
          Files.writeString(dir.resolve("old.csv"), "case|customer\n11|cus-1\n12|cus-2\n")
              .toString();

      assertThat(
              Hosts.command(
                  Map.of(),
                  4,
                  dir,
                  "erase",
                  "--file",
                  file,
                  "--column",
                  "customer",
                  "--where",
                  "case=*",
                  "--yes",
                  "--wait"))
          .contains("line 2: cus-1 is NOT erased", "--include-reopened");
      assertThat(cluster.count("ledger-0", "cus-1")).isEqualTo(1);
      assertThat(cluster.count("ledger-0", "cus-2")).isZero();

      Hosts.command(
          Map.of(),
          0,
          dir,
          "erase",
          "--file",
          file,
          "--column",
          "customer",
          "--where",
          "case=*",
          "--yes",
          "--wait",
          "--include-reopened");
      assertThat(cluster.count("ledger-0", "cus-1")).isZero();
    }
  }

  @Test
  void aFileMeetsTheBrakesAsOneBatchOfItsNewSubjects(@TempDir Path dir) throws Exception {
    try (TestCluster cluster = TestCluster.up(dir, TestCluster.ledgerAndCopy())) {
      cluster.awaitComplete(cluster.erase("back-1"));
      cluster.operate("POST", "/v1/subjects/back-1/reopen", Map.of()).expect(200);
      String gone =
          IntStream.range(0, 10_005)
              .mapToObj(i -> "gone-" + i + "\n")
              .collect(Collectors.joining());
      erase(dir, 0, gone);
      cluster.operate("POST", "/v1/policy", Map.of("approve_above", 2)).expect(200);

      assertThat(erase(dir, 6, "cus-1\nback-1\ncus-2\n"))
          .contains("Batch b1, from operator: 3 waiting.");
      Hosts.command(Map.of(), 0, dir, "cancel", "b1");
      assertThat(cluster.look("/v1/batches").items()).isEmpty();

      erase(dir, 0, "new-1\n" + gone);
      assertThat(cluster.look("/v1/subjects/new-1").json().get("erased").asBoolean()).isTrue();
    }
  }

  private static String erase(Path dir, int exitCode, String lines) throws Exception {
    String file = Files.writeString(dir.resolve("list.txt"), lines).toString();
    return Hosts.command(
        Map.of(), exitCode, dir, "erase", "--file", file, "--yes", "--include-reopened");
  }
}
