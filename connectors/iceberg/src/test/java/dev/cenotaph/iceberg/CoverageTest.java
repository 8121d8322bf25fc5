package dev.cenotaph.iceberg;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.cenotaph.hub.connector.Job;
import dev.cenotaph.hub.connector.StoreFailure;
import dev.cenotaph.protocol.StoreLevel;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Table;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.data.GenericRecord;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.data.parquet.GenericParquetWriter;
import org.apache.iceberg.parquet.Parquet;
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
import org.junit.jupiter.params.provider.EnumSource;

class CoverageTest {
  enum Shape {
    FORMAT_3("format version 3"),
    SHARED_FILES("gc.enabled"),
    RENAMED_SUBJECT("no top-level column customer"),
    GENERATION_AS_TEXT("must be an int or a long"),
    GENERATION_ADDED_AGAIN("replaced by another"),
    EQUALITY_DELETES("equality deletes"),
    ORC("is ORC"),
    FILE_ELSEWHERE("outside the table's folder"),
    FILE_ABOVE("outside the table's folder"),
    NO_FIELD_IDS("no field ids"),
    FILE_WITHOUT_SUBJECT("lacks the subject column"),
    WRITE_TO_THE_SEAL("no hub made"),
    DROPPED("no such table");

    final String reason;

    Shape(String reason) {
      this.reason = reason;
    }
  }

  @TempDir Path folder;
  private TestLake lake;
  private Twins pay;

  @BeforeEach
  void open() throws IOException {
    lake = new TestLake(folder);
    pay = new Twins(lake, "pay");
    pay.append("ann", "bo", "cy@3");
    lake.fence("cy", "cy");
  }

  @AfterEach
  void close() throws IOException {
    lake.close();
  }

  @ParameterizedTest
  @EnumSource
  void aTableThatCannotBeCoveredIsRefusedAndKeepsErasuresPartial(Shape shape) throws Exception {
    Twins other = new Twins(lake, "other");
    other.append("ann", "bo");
    TestHub hub = lake.hub();
    pay.assertClean(hub.round());
    new Lake(lake.settings()).check();
    List<String> data = pay.files().stream().filter(file -> file.endsWith(".parquet")).toList();

    give(shape, pay.table());
    lake.fence("ann");

    assertThatThrownBy(new Lake(lake.settings())::check)
        .isInstanceOf(StoreFailure.class)
        .hasMessageContainingAll("db.pay: ", shape.reason);
    for (Job.Report report : List.of(hub.round(), lake.hub().round())) {
      assertThat(report.faults()).extracting(Job.Fault::name).containsExactly("db.pay");
      assertThat(report.faults().get(0).detail()).contains(shape.reason);
      assertThat(report.clean().position()).isLessThan(3);
    }
    assertThat(data).allMatch(file -> lake.io.newInputFile(file).exists());
    assertThat(other.subjects()).containsExactly("bo");
    other.assertNoLoss();
  }

  private void give(Shape shape, Table table) throws IOException {
    DataFile some = Twins.write(table, pay.rows("ann")).get(0);
    switch (shape) {
      case FORMAT_3 -> table.updateProperties().set("format-version", "3").commit();
      case SHARED_FILES -> table.updateProperties().set("gc.enabled", "false").commit();
      case RENAMED_SUBJECT -> table.updateSchema().renameColumn("customer", "client").commit();
      case GENERATION_AS_TEXT, GENERATION_ADDED_AGAIN -> {
        table.updateSchema().deleteColumn("generation").commit();
        table
            .updateSchema()
            .addColumn(
                "generation",
                shape == Shape.GENERATION_AS_TEXT ? Types.StringType.get() : Types.LongType.get())
            .commit();
      }
      case EQUALITY_DELETES -> {
        Schema id = table.schema().select("id");
        var writer =
            Parquet.writeDeletes(Twins.newFile(table))
                .forTable(table)
                .rowSchema(id)
                .withPartition(some.partition())
                .equalityFieldIds(1)
                .createWriterFunc(GenericParquetWriter::create)
                .<Record>buildEqualityWriter();
        try (writer) {
          writer.write(GenericRecord.create(id).copy("id", 1L));
        }
        table.newRowDelta().addDeletes(writer.toDeleteFile()).commit();
      }
      case ORC ->
          table
              .newAppend()
              .appendFile(
                  DataFiles.builder(table.spec()).copy(some).withFormat(FileFormat.ORC).build())
              .commit();
      case FILE_ELSEWHERE -> add(table, some, folder.resolve("pay_twin/x.parquet"));
      case FILE_ABOVE -> add(table, some, folder.resolve("pay/../x.parquet"));
      case NO_FIELD_IDS, FILE_WITHOUT_SUBJECT -> {
        Path file = folder.resolve("pay/imported.parquet");
        var schema =
            MessageTypeParser.parseMessageType(
                "message m { required binary customer "
                    + (shape == Shape.NO_FIELD_IDS ? "" : "= 77")
                    + "; }");
        try (var writer =
            ExampleParquetWriter.builder(new LocalOutputFile(file)).withType(schema).build()) {
          writer.write(new SimpleGroup(schema).append("customer", "ann"));
        }
        add(table, some, file);
      }
      case WRITE_TO_THE_SEAL -> table.newAppend().appendFile(some).toBranch(Seal.BRANCH).commit();
      case DROPPED -> lake.catalog.dropTable(TableIdentifier.parse(pay.name), false);
    }
  }

  private static void add(Table table, DataFile like, Path file) throws IOException {
    DataFile entry =
        DataFiles.builder(table.spec())
            .copy(like)
            .withPath("file:" + file)
            .withFileSizeInBytes(Files.exists(file) ? Files.size(file) : 9)
            .build();
    table.newAppend().appendFile(entry).commit();
  }

  @Test
  void aMissingOrDamagedFileIsNeverCountedAsClean() throws Exception {
    Path file =
        Path.of(
            pay.files().stream()
                .filter(one -> one.endsWith(".parquet"))
                .findFirst()
                .orElseThrow()
                .substring(5));
    byte[] whole = Files.readAllBytes(file);
    Files.delete(file);
    assertThat(lake.hub().round().faults()).singleElement().asString().contains("is missing");
    Files.write(file, new byte[whole.length]);
    assertThat(lake.hub().round().faults()).hasSize(1);
    Files.write(file, whole);
    pay.assertClean(lake.hub().round());
  }

  @Test
  void aFileWithMoreRowsThanItsManifestSaysIsNotDropped() throws Exception {
    Table table = pay.table();
    DataFile file =
        Twins.write(table, pay.rows("di", "bo", "ed")).stream()
            .filter(one -> one.recordCount() == 2)
            .findFirst()
            .orElseThrow();
    table
        .newAppend()
        .appendFile(DataFiles.builder(table.spec()).copy(file).withRecordCount(1).build())
        .commit();
    lake.fence("di");

    assertThat(lake.hub().round().faults()).singleElement().asString().contains("number of rows");
    assertThat(pay.subjects()).contains("ed");
  }

  @Test
  void twoNamesForOneTableAreRefused() throws Exception {
    lake.catalog.pointers.put(
        TableIdentifier.parse("db.alias"),
        lake.catalog.pointers.get(TableIdentifier.parse(pay.name)));
    lake.covered.put("db.alias", TestLake.COLUMNS);

    assertThatThrownBy(new Lake(lake.settings())::check).hasMessageContaining("shares its folder");
    List<String> before = pay.files();
    assertThat(lake.hub().round().faults()).hasSize(2);
    assertThat(pay.files()).isEqualTo(before);
  }

  @Test
  void aWrongTokenOrFolderIsNamed() {
    String url = lake.catalog.url();
    assertThatThrownBy(
            new Lake(
                    new LakeSettings(url, "wrong", null, null, null, "/", lake.covered, null, null))
                ::check)
        .hasMessageContaining("refused the token");
    assertThatThrownBy(
            new Lake(
                    new LakeSettings(
                        url,
                        TestCatalog.TOKEN,
                        null,
                        null,
                        null,
                        folder + "x",
                        lake.covered,
                        null,
                        null))
                ::check)
        .hasMessageContaining("its location is not in the storage");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          https://catalog.test | http://catalog.test      | must be https
          "folder": "/lake",   | ''                       | either
          "/lake"              | "lake"                   | absolute
          db.pay               | pay                      | db.payments
          "g"                  | "s"                      | different
          "folder"             | "round_every_s": 0, "folder" | round_every_s
          "folder"             | "buckets": 0, "folder"   | unknown field
          """)
  void badSettingsAreRefusedWithTheCause(String right, String wrong, String cause) {
    String settings =
        """
        {"catalog": "https://catalog.test", "folder": "/lake", "tables": {"db.pay": {"subject": "s", "generation": "g"}}}
        """;
    IcebergConnector connector = new IcebergConnector();
    assertThat(connector.open(settings.getBytes(UTF_8), StoreLevel.COUNTED)).isNotNull();

    assertThatIllegalArgumentException()
        .isThrownBy(
            () ->
                connector.open(settings.replace(right, wrong).getBytes(UTF_8), StoreLevel.COUNTED))
        .withMessageContaining(cause);
  }
}
