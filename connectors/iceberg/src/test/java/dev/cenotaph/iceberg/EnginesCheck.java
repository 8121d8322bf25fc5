package dev.cenotaph.iceberg;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.common.base.Suppliers;
import com.google.common.reflect.Reflection;
import dev.cenotaph.hub.connector.Job;
import dev.cenotaph.iceberg.files.Storage;
import java.io.BufferedReader;
import java.lang.reflect.InvocationTargetException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Supplier;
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
            Job.Report report = lake.hub(files -> deletingLast(files, folder, orders)).round();
            assertThat(report.faults()).isEmpty();
            assertThat(report.found()).isEmpty();
            assertThat(report.clean()).isEqualTo(lake.fences().point());
            engines.getOutputStream().write("clean\n".getBytes(UTF_8));
            engines.getOutputStream().flush();
          }
        }
        assertThat(engines.waitFor()).as(Files.readString(log)).isZero();
        assertThat(lake.log).hasSize(7);
      } finally {
        engines.descendants().forEach(ProcessHandle::destroyForcibly);
        engines.destroyForcibly();
      }
    }
  }

  /**
   * The engines race every commit of a round, but not its deletion, which begins by listing the
   * table's folder. Snapshots get no time here, so it could take a file from under a slow writer.
   * And a writer that has lost a commit holds it up until that writer has cleaned up.
   */
  private static Storage deletingLast(Storage real, Path folder, BufferedReader orders) {
    Supplier<Boolean> written = Suppliers.memoize(() -> orders.lines().anyMatch("written"::equals));
    return Reflection.newProxy(
        Storage.class,
        (proxy, method, arguments) -> {
          if (method.getName().equals("list")
              && folder.resolve("pay").toString().equals(arguments[0])) {
            var unused = written.get();
          }
          try {
            return method.invoke(real, arguments);
          } catch (InvocationTargetException e) {
            throw e.getCause();
          }
        });
  }
}
