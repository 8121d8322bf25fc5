package dev.cenotaph.iceberg;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.OperatingSystemMXBean;
import dev.cenotaph.hub.connector.Fences;
import java.lang.management.ManagementFactory;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.time.OffsetDateTime;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.Table;
import org.apache.iceberg.data.GenericRecord;
import org.apache.iceberg.data.IcebergGenerics;
import org.apache.iceberg.data.Record;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * The speed of a round on local files: {@code mvn -Dquick -pl connectors/iceberg -am test
 * -Dtest=RoundBenchmark -Dfiles=16 -Drows=400000 -Dthreads=4}. Every file has erased rows.
 */
class RoundBenchmark {
  private static final int FILES = Integer.getInteger("files", 16);
  private static final int ROWS = Integer.getInteger("rows", 400_000);
  private static final int THREADS = Integer.getInteger("threads", 4);
  private static final int SUBJECTS = 1_000_000;

  @Test
  void rounds(@TempDir Path folder) throws Exception {
    try (TestLake lake = new TestLake(folder);
        Workers workers = new Workers(THREADS)) {
      Twins pay = new Twins(lake, "pay", Map.of("write.parquet.compression-codec", "zstd"));
      Table table = pay.table();
      var append = table.newAppend();
      workers.<Integer, List<DataFile>>each(
          IntStream.range(0, FILES).boxed().toList(),
          file -> Twins.write(table, rows(table, file)),
          (file, written) -> written.forEach(append::appendFile));
      append.commit();
      for (int round = 0; round < 3; round++) {
        for (int i = 0; i < 100; i++) {
          lake.fence("cus-" + (1000 + i * 977 + round));
        }
        double megabytes =
            Long.parseLong(pay.table().currentSnapshot().summary().get("total-files-size")) / 1e6;
        try (Tables tables = new Tables(lake.settings(), lake.settings().openStorage())) {
          Fences fences = lake.fences();
          Shift shift = new Shift(lake.hub(), workers, progress -> {});
          SealedTable sealed = tables.load(pay.name);
          SealedTable begun = sealed.move(Seal.begin(shift.job(), sealed, fences.point()));
          time(
              "finding and rewriting",
              megabytes,
              () -> {
                new Rewrite(begun, new Finder(new RowFences(fences, fences)), shift).run();
                return true;
              });
          pay.table().expireSnapshots().expireOlderThan(Long.MAX_VALUE).commit();
          Count count = new Count(new RowFences(fences, fences));
          begun.refresh();
          time(
              "counting",
              megabytes,
              () -> {
                count.catchUp(begun, shift);
                return true;
              });
          assertThat(count.found).isEmpty();
        }
      }
      Fences fences = lake.fences();
      long expected =
          IntStream.range(0, FILES)
              .parallel()
              .mapToLong(
                  file ->
                      digest(
                          rows(table, file).stream()
                              .filter(
                                  row ->
                                      fences.of((String) row.getField("customer"), 1)
                                          == Fences.Fate.LIVE)
                              .toList()))
              .sum();
      try (var rows = IcebergGenerics.read(pay.table()).build()) {
        assertThat(digest(rows)).as("the sum of every live row's hash").isEqualTo(expected);
      }
    }
  }

  private static long digest(Iterable<Record> rows) {
    long sum = 0;
    for (Record row : rows) {
      sum += row.toString().hashCode();
    }
    return sum;
  }

  /** Some customers have far more rows than others. */
  private static List<Record> rows(Table table, int file) {
    SplittableRandom random = new SplittableRandom(file);
    Record empty = GenericRecord.create(table.schema());
    OffsetDateTime start = OffsetDateTime.parse("2026-01-01T00:00:00Z");
    return LongStream.range((long) file * ROWS, (file + 1L) * ROWS)
        .mapToObj(
            id -> {
              Record row = empty.copy();
              row.setField("id", id);
              row.setField(
                  "customer", "cus-" + (int) (SUBJECTS * Math.pow(random.nextDouble(), 2)));
              row.setField("day", file);
              row.setField(
                  "secret",
                  "IBAN " + Long.toHexString(random.nextLong()) + " ref " + random.nextInt());
              row.setField("score", random.nextDouble());
              row.setField("cents", BigDecimal.valueOf(random.nextInt(1_000_000), 2));
              row.setField("at", start.plusSeconds(id + random.nextInt(1000)));
              row.setField("flag", random.nextBoolean());
              row.setField("tags", List.of("shop-" + random.nextInt(500), "card"));
              row.setField("key", new java.util.UUID(random.nextLong(), random.nextLong()));
              return row;
            })
        .toList();
  }

  private static void time(String what, double megabytes, Callable<Boolean> work) throws Exception {
    var system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    long cpu = system.getProcessCpuTime();
    long began = System.nanoTime();
    work.call();
    double seconds = (System.nanoTime() - began) / 1e9;
    double cpuSeconds = (system.getProcessCpuTime() - cpu) / 1e9;
    System.out.printf(
        Locale.ROOT,
        "%s %.0f MB: %.1f MB/s on %d threads, %.1f MB and %,.0f rows for each second of CPU%n",
        what,
        megabytes,
        megabytes / seconds,
        THREADS,
        megabytes / cpuSeconds,
        (double) FILES * ROWS / cpuSeconds);
  }
}
