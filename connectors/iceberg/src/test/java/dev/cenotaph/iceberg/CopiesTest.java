package dev.cenotaph.iceberg;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.common.reflect.Reflection;
import dev.cenotaph.hub.connector.Job;
import dev.cenotaph.iceberg.files.Storage;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Table;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.types.Types;
import org.apache.parquet.example.data.simple.SimpleGroup;
import org.apache.parquet.hadoop.example.ExampleParquetWriter;
import org.apache.parquet.io.LocalOutputFile;
import org.apache.parquet.schema.MessageTypeParser;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a rewrite does with files that are unusual, or that keep changing. */
class CopiesTest {
  @TempDir Path folder;
  private TestLake lake;
  private Twins pay;

  @BeforeEach
  void open() throws IOException {
    lake = new TestLake(folder);
    pay = new Twins(lake, "pay");
    pay.append("ann", "bo", "cy", "di");
  }

  @AfterEach
  void close() throws IOException {
    lake.close();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "timestamp | TIMESTAMP(MILLIS,false) | false",
        "timestamp | TIMESTAMP(MICROS,false) | true",
        "long      | INTEGER(64,false)       | false",
        "long      | INTEGER(64,true)        | true"
      })
  void aCopyHasBoundsOnlyWhereItsValuesAreTheTables(String type, String stored, boolean bounded)
      throws Exception {
    Schema columns =
        new Schema(
            Types.NestedField.optional(1, "customer", Types.StringType.get()),
            Types.NestedField.optional(2, "generation", Types.LongType.get()),
            Types.NestedField.optional(3, "odd", Types.fromPrimitiveString(type)));
    Table table = lake.catalog.createTable(TableIdentifier.parse("db.odd"), columns);
    lake.covered.put("db.odd", TestLake.COLUMNS);
    Path file = folder.resolve("odd/imported.parquet");
    var schema =
        MessageTypeParser.parseMessageType(
            "message m { optional binary customer (STRING) = 1; optional int64 odd (%s) = 3; }"
                .formatted(stored));
    try (var writer =
        ExampleParquetWriter.builder(new LocalOutputFile(file)).withType(schema).build()) {
      for (String subject : List.of("ann", "bo")) {
        writer.write(
            new SimpleGroup(schema).append("customer", subject).append("odd", 1_772_323_200_000L));
      }
    }
    table
        .newAppend()
        .appendFile(
            DataFiles.builder(table.spec())
                .withPath("file:" + file)
                .withFileSizeInBytes(Files.size(file))
                .withRecordCount(2)
                .build())
        .commit();
    lake.fence("ann");

    pay.assertClean(lake.hub().round());

    table.refresh();
    DataFile copy =
        Iterables.getOnlyElement(Twins.all(table.newScan().includeColumnStats().planFiles()))
            .file();
    assertThat(copy.recordCount()).isEqualTo(1);
    assertThat(copy.lowerBounds()).containsKey(1);
    assertThat(copy.lowerBounds().containsKey(3)).isEqualTo(bounded);
    assertThat(copy.upperBounds().containsKey(3)).isEqualTo(bounded);
  }

  @Test
  void aCopyOfAnOrdinaryFileHasBounds() throws Exception {
    pay.append("ed", "fay", "ann", "gus");
    lake.fence("ann");

    pay.assertClean(lake.hub().round());

    assertThat(Twins.all(pay.table().newScan().includeColumnStats().planFiles()))
        .filteredOn(task -> task.file().location().contains("/cenotaph-"))
        .hasSize(2)
        .allSatisfy(
            task -> assertThat(task.file().lowerBounds()).containsKeys(1, 2, 4, 5, 6, 7, 8));
  }

  @Test
  void aRoundThatDeletesKeepOvertakingSaysSoAndLeavesNoCopies() throws Exception {
    pay.append(
        IntStream.range(0, 20).mapToObj(n -> n == 0 ? "ed" : "s" + n).toArray(String[]::new));
    lake.fence("ed");
    AtomicInteger deletes = new AtomicInteger();
    TestHub hub =
        lake.hub(real -> beforeEachCopy(real, () -> pay.delete("s" + deletes.addAndGet(2))));

    Job.Report report = hub.round();

    assertThat(report.faults()).singleElement().asString().contains("faster than a hub can copy");
    assertThat(pay.files()).noneMatch(file -> file.matches(".*/cenotaph-.*parquet"));
    pay.assertClean(lake.hub().turn());
  }

  private static Storage beforeEachCopy(Storage real, Runnable meddling) {
    return Reflection.newProxy(
        Storage.class,
        (proxy, method, arguments) -> {
          if (method.getName().equals("create") && arguments[0].toString().endsWith(".parquet")) {
            meddling.run();
          }
          try {
            return method.invoke(real, arguments);
          } catch (InvocationTargetException e) {
            throw e.getCause();
          }
        });
  }

  /** Another subject's delete is in the same manifest, or in one of its own. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDeleteFileGoesWithItsPartitionsLastRows(boolean merged) throws Exception {
    pay.both(table -> table.updateSpec().addField("secret").commit());
    pay.both(
        table ->
            table
                .updateProperties()
                .set("commit.manifest.min-count-to-merge", merged ? "2" : "100")
                .commit());
    pay.append("ed", "fay", "gus");
    pay.delete("ed");
    pay.delete("fay");
    lake.fence("ed");

    pay.assertClean(lake.hub().round());

    assertThat(pay.filesWith("ed")).isEmpty();
    assertThat(pay.subjects()).containsExactly("ann", "bo", "cy", "di", "gus");
    assertThat(pay.table().currentSnapshot().deleteManifests(lake.io))
        .singleElement()
        .matches(one -> !one.hasDeletedFiles());
  }
}
