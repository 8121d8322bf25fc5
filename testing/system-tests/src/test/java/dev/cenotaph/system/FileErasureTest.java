package dev.cenotaph.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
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
          "--yes",
          "--wait",
          "--include-reopened");
      assertThat(cluster.count("ledger-0", "cus-1")).isZero();
    }
  }
}
