package dev.cenotaph.iceberg;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.common.collect.Multimaps;
import dev.cenotaph.core.Io;
import dev.cenotaph.hub.connector.Fences;
import dev.cenotaph.hub.connector.Job;
import java.io.IOException;
import java.io.InputStream;
import java.math.BigDecimal;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.apache.iceberg.AppendFiles;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.PartitionKey;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.RewriteFiles;
import org.apache.iceberg.RowDelta;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Table;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.data.GenericRecord;
import org.apache.iceberg.data.IcebergGenerics;
import org.apache.iceberg.data.InternalRecordWrapper;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.data.parquet.GenericParquetReaders;
import org.apache.iceberg.data.parquet.GenericParquetWriter;
import org.apache.iceberg.deletes.PositionDelete;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.io.FileInfo;
import org.apache.iceberg.io.OutputFile;
import org.apache.iceberg.parquet.Parquet;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.types.Types.NestedField;
import org.apache.parquet.schema.MessageType;

/** A covered table, and a plain one that gets the same writes and that no hub touches. */
final class Twins {
  static final Schema SCHEMA =
      new Schema(
          NestedField.required(1, "id", Types.LongType.get()),
          NestedField.optional(2, "customer", Types.StringType.get()),
          NestedField.optional(3, "generation", Types.LongType.get()),
          NestedField.optional(4, "day", Types.IntegerType.get()),
          NestedField.optional(5, "secret", Types.StringType.get()),
          NestedField.optional(6, "score", Types.DoubleType.get()),
          NestedField.optional(7, "cents", Types.DecimalType.of(30, 2)),
          NestedField.optional(8, "at", Types.TimestampType.withZone()),
          NestedField.optional(9, "flag", Types.BooleanType.get()),
          NestedField.optional(10, "tags", Types.ListType.ofOptional(20, Types.StringType.get())),
          NestedField.optional(
              11,
              "deep",
              Types.MapType.ofOptional(
                  21,
                  22,
                  Types.StringType.get(),
                  Types.ListType.ofRequired(23, Types.FloatType.get()))),
          NestedField.optional(12, "key", Types.UUIDType.get()));

  final String name;
  private final TestLake lake;
  private long nextId;

  Twins(TestLake lake, String name) {
    this(lake, name, Map.of());
  }

  /** The files are not compressed unless the properties say so, so that bytes can be searched. */
  Twins(TestLake lake, String name, Map<String, String> properties) {
    this.lake = lake;
    this.name = "db." + name;
    for (String each : List.of(this.name, this.name + "_twin")) {
      lake.catalog
          .buildTable(TableIdentifier.parse(each), SCHEMA)
          .withPartitionSpec(PartitionSpec.builderFor(SCHEMA).identity("day").build())
          .withProperty("write.parquet.compression-codec", "uncompressed")
          .withProperty("write.avro.compression-codec", "uncompressed")
          .withProperty("write.manifest.compression-codec", "uncompressed")
          .withProperty("commit.retry.min-wait-ms", "1")
          .withProperties(properties)
          .create();
    }
    lake.covered.put(this.name, TestLake.COLUMNS);
  }

  Table table() {
    return lake.catalog.loadTable(TableIdentifier.parse(name));
  }

  Table twin() {
    return lake.catalog.loadTable(TableIdentifier.parse(name + "_twin"));
  }

  void both(Consumer<Table> change) {
    change.accept(table());
    change.accept(twin());
  }

  /** Each owner is a subject, with {@code @} and a generation if it has one. */
  List<Record> rows(String... owners) {
    List<Record> rows = new ArrayList<>();
    Schema schema = table().schema();
    for (String owner : owners) {
      long id = nextId++;
      int at = owner.indexOf('@');
      Map<String, Object> cells = new HashMap<>();
      cells.put("id", id);
      cells.put("customer", owner.isEmpty() ? null : at < 0 ? owner : owner.substring(0, at));
      cells.put("generation", at < 0 ? null : Long.valueOf(owner.substring(at + 1)));
      cells.put("day", (int) (id % 2));
      cells.put("secret", "pin-" + owner + "!");
      cells.put("score", id % 7 == 3 ? Double.NaN : id - 0.5);
      cells.put("cents", id % 5 == 0 ? null : BigDecimal.valueOf(id - 9, 2));
      cells.put("at", OffsetDateTime.parse("2026-01-01T00:00:00Z").plusSeconds(id));
      cells.put("flag", id % 3 == 0 ? null : id % 4 < 2);
      cells.put(
          "tags",
          id % 5 == 4 ? null : Arrays.asList("t" + id, null, "x").subList(0, (int) (id % 4)));
      cells.put(
          "deep", id % 3 == 1 ? Map.of() : Map.of("k", List.of(1f, (float) id), "e", List.of()));
      cells.put("key", new UUID(-id, id));
      cells.put("extra", "extra-" + id);
      Record row = GenericRecord.create(schema);
      schema.columns().forEach(column -> row.setField(column.name(), cells.get(column.name())));
      rows.add(row);
    }
    return rows;
  }

  void append(String... owners) {
    List<Record> rows = rows(owners);
    both(table -> appending(table, rows).commit());
  }

  static AppendFiles appending(Table table, List<Record> rows) {
    AppendFiles append = table.newAppend();
    write(table, rows).forEach(append::appendFile);
    return append;
  }

  static OutputFile newFile(Table table) {
    return table.io().newOutputFile(table.location() + "/data/" + UUID.randomUUID() + ".parquet");
  }

  static List<DataFile> write(Table table, List<Record> rows) {
    List<DataFile> files = new ArrayList<>();
    Multimaps.index(rows, row -> partitionOf(table, row))
        .asMap()
        .forEach((partition, some) -> files.add(Io.call(() -> write(table, partition, some))));
    return files;
  }

  private static DataFile write(Table table, PartitionKey partition, Iterable<Record> rows)
      throws IOException {
    var writer =
        Parquet.writeData(newFile(table))
            .forTable(table)
            .withPartition(table.spec().isPartitioned() ? partition : null)
            .createWriterFunc(GenericParquetWriter::create)
            .<Record>build();
    try (writer) {
      rows.forEach(writer::write);
    }
    return writer.toDataFile();
  }

  private static PartitionKey partitionOf(Table table, Record row) {
    PartitionKey key = new PartitionKey(table.spec(), table.schema());
    key.partition(new InternalRecordWrapper(table.schema().asStruct()).wrap(row));
    return key;
  }

  /** Hides a subject's rows with position deletes, as a merge-on-read engine does. */
  void delete(String subject) {
    both(table -> Io.call(() -> deleting(table, subject)).commit());
  }

  static RowDelta deleting(Table table, String subject) throws IOException {
    RowDelta delta = table.newRowDelta().validateFromSnapshot(table.currentSnapshot().snapshotId());
    Schema one = table.schema().select("customer");
    for (FileScanTask task : all(table.newScan().planFiles())) {
      List<Record> rows =
          all(
              Parquet.read(table.io().newInputFile(task.file()))
                  .project(one)
                  .createReaderFunc(
                      (MessageType type) -> GenericParquetReaders.buildReader(one, type))
                  .<Record>build());
      if (rows.stream().anyMatch(row -> subject.equals(row.get(0)))) {
        var writer =
            Parquet.writeDeletes(newFile(table))
                .withSpec(task.spec())
                .withPartition(task.file().partition())
                .<Record>buildPositionWriter();
        try (writer) {
          for (int at = 0; at < rows.size(); at++) {
            if (subject.equals(rows.get(at).get(0))) {
              writer.write(PositionDelete.<Record>create().set(task.file().location(), at));
            }
          }
        }
        delta.addDeletes(writer.toDeleteFile());
        delta.validateDataFilesExist(List.of(task.file().location())).validateDeletedFiles();
      }
    }
    return delta;
  }

  void compact() {
    both(table -> compacting(table).commit());
  }

  static RewriteFiles compacting(Table table) {
    RewriteFiles rewrite =
        table.newRewrite().validateFromSnapshot(table.currentSnapshot().snapshotId());
    all(table.newScan().planFiles()).forEach(task -> rewrite.deleteFile(task.file()));
    write(table, all(IcebergGenerics.read(table).build())).forEach(rewrite::addFile);
    return rewrite;
  }

  static <T> List<T> all(CloseableIterable<T> items) {
    return Io.call(
        () -> {
          try (items) {
            return Lists.newArrayList(items);
          }
        });
  }

  List<String> subjects() {
    return all(IcebergGenerics.read(table()).build()).stream()
        .map(row -> String.valueOf(row.getField("customer")))
        .sorted()
        .toList();
  }

  private boolean isLive(Record row) {
    Object subject = row.getField(lake.covered.get(name).subject());
    Number generation = (Number) row.getField("generation");
    return subject == null
        || lake.fences().of(subject.toString(), generation == null ? 1 : generation.longValue())
            != Fences.Fate.DEAD;
  }

  private static List<String> read(Table table, Expression where, Predicate<Record> which) {
    return all(IcebergGenerics.read(table).where(where).build()).stream()
        .filter(which)
        // The reader adds a column of positions to a file that has deletes.
        .map(
            row ->
                Lists.transform(table.schema().columns(), column -> row.getField(column.name()))
                    .toString())
        .sorted(Comparator.naturalOrder())
        .toList();
  }

  /** Every live row is there once and unchanged, whatever has become of the dead ones. */
  void assertNoLoss() {
    assertNoLoss(Expressions.alwaysTrue());
  }

  void assertNoLoss(Expression where) {
    assertThat(read(table(), where, this::isLive)).isEqualTo(read(twin(), where, this::isLive));
  }

  /** The report confirms every erasure, no live row is lost, and no snapshot shows a dead one. */
  void assertClean(Job.Report report) {
    assertThat(report.faults()).isEmpty();
    assertThat(report.found()).isEmpty();
    assertThat(report.clean()).isEqualTo(lake.fences().point());
    assertNoLoss();
    Table table = table();
    table
        .snapshots()
        .forEach(
            one ->
                assertThat(all(IcebergGenerics.read(table).useSnapshot(one.snapshotId()).build()))
                    .allMatch(this::isLive));
  }

  void giveUpAsAdvised(Job.Report report) {
    assertThat(report.faults()).hasSize(1);
    var advice =
        Pattern.compile("property (\\S+) to (\\d+)").matcher(report.faults().get(0).detail());
    assertThat(advice.find()).as(report.faults().toString()).isTrue();
    table().updateProperties().set(advice.group(1), advice.group(2)).commit();
  }

  List<String> files() {
    return Lists.newArrayList(lake.io.listPrefix(table().location() + "/")).stream()
        .map(FileInfo::location)
        .toList();
  }

  /** The files in the table's folder, of any kind, that have an owner's secret. */
  List<String> filesWith(String owner) throws IOException {
    List<String> found = new ArrayList<>();
    for (String file : files()) {
      try (InputStream in = lake.io.newInputFile(file).newStream()) {
        if (new String(in.readAllBytes(), ISO_8859_1).contains("pin-" + owner + "!")) {
          found.add(file);
        }
      }
    }
    return found;
  }
}
