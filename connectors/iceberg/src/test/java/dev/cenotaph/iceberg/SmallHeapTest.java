package dev.cenotaph.iceberg;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.hub.connector.Job;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** No table ends a hub, however well it compresses. */
class SmallHeapTest {
  private static final int HEAP_MIB = 160;

  /** Four files that each unpack to 20 MB, or to 100 MB, in one page or in many. */
  @ParameterizedTest
  @CsvSource({"1000, 20000, clean", "5000, 20000, MiB of memory", "5000, 50, clean"})
  void aRoundCleansWideRowsOrRefusesThem(
      int rows, String rowsInAPage, String outcome, @TempDir Path folder) throws Exception {
    try (TestLake lake = new TestLake(folder)) {
      Twins pay =
          new Twins(
              lake,
              "pay",
              Map.of(
                  "write.parquet.compression-codec", "zstd",
                  "write.parquet.page-size-bytes", "1000000000",
                  "write.parquet.page-row-limit", rowsInAPage));
      String[] owners =
          IntStream.range(0, rows).mapToObj(n -> n == 0 ? "ann" : "bo").toArray(String[]::new);
      var wide = pay.rows(owners);
      for (var row : wide) {
        row.setField("day", 0);
        row.setField("secret", row.getField("id") + "-".repeat(20_000));
      }
      for (int file = 0; file < 4; file++) {
        Twins.appending(pay.table(), wide).commit();
      }
      Path said = folder.resolve("said");

      Process hub =
          new ProcessBuilder(
                  System.getProperty("java.home") + "/bin/java",
                  "-Xmx" + HEAP_MIB + "m",
                  "-XX:+UseG1GC",
                  "-XX:+ExitOnOutOfMemoryError",
                  "-XX:TieredStopAtLevel=1",
                  "-cp",
                  System.getProperty("java.class.path"),
                  SmallHeapTest.class.getName(),
                  lake.catalog.url(),
                  folder.toString())
              .redirectErrorStream(true)
              .redirectOutput(said.toFile())
              .start();

      try {
        assertThat(hub.waitFor()).as(Files.readString(said)).isZero();
      } finally {
        hub.destroyForcibly();
      }
      assertThat(Files.readAllLines(said)).last().asString().contains(outcome);
    }
  }

  public static void main(String[] arguments) throws Exception {
    var tables = Map.of("db.pay", TestLake.COLUMNS);
    var settings =
        new LakeSettings(
            arguments[0], TestCatalog.TOKEN, null, null, null, arguments[1], tables, null, 0L);
    try (TestLake fences = new TestLake(Path.of(arguments[1]));
        TestHub hub = new TestHub(fences, settings, settings.openStorage())) {
      fences.fence("ann");
      Job.Report report = hub.round();
      boolean clean = report.clean().position() == 1 && report.found().isEmpty();
      System.out.println(clean ? "clean" : report.faults());
    }
  }
}
