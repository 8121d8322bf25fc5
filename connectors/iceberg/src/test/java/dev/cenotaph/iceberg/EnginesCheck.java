package dev.cenotaph.iceberg;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import dev.cenotaph.hub.connector.Job;
import java.io.BufferedReader;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Rounds on local files that Spark and PyIceberg write and read. {@code -Dlake} names a conda
 * environment with both, which also has the folder {@code jars} from {@code
 * examples/iceberg/fetch-jars}.
 */
class EnginesCheck {
  @Test
  void bothEnginesReadExactlyTheTwinsLiveRowsAfterEachRound(@TempDir Path folder) throws Exception {
    String tools = System.getProperty("lake");
    Path log = folder.resolve("engines.log");
    try (TestLake lake = new TestLake(folder)) {
      lake.covered.put("db.pay", TestLake.COLUMNS);
      // Writers still lose to each other, but before the catalog has written a file for them. Such
      // a file holds a deletion up until its writer has cleaned up, which OtherStatesTest covers.
      lake.catalog.meddler =
          (commit, handler) -> {
            synchronized (lake.catalog) {
              return handler.call();
            }
          };
      Process engines =
          new ProcessBuilder(
                  tools + "/bin/python",
                  "-B",
                  "src/test/python/engines.py",
                  lake.catalog.url(),
                  TestCatalog.TOKEN,
                  folder.toString(),
                  tools + "/jars")
              .redirectError(log.toFile())
              .start();
      try (BufferedReader orders = engines.inputReader(UTF_8)) {
        for (String order = orders.readLine(); order != null; order = orders.readLine()) {
          if (order.startsWith("round ")) {
            Splitter.on(' ').splitToStream(order).skip(1).forEach(lake::fence);
            Job.Report report = lake.hub().round();
            assertThat(report.faults()).isEmpty();
            assertThat(report.found()).isEmpty();
            assertThat(report.clean()).isEqualTo(lake.fences().point());
            engines.getOutputStream().write("clean\n".getBytes(UTF_8));
            engines.getOutputStream().flush();
          }
        }
        assertThat(engines.waitFor()).as(Files.readString(log)).isZero();
        assertThat(lake.log).hasSize(6);
      } finally {
        engines.descendants().forEach(ProcessHandle::destroyForcibly);
        engines.destroyForcibly();
      }
    }
  }
}
