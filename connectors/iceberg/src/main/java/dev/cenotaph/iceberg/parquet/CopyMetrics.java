package dev.cenotaph.iceberg.parquet;

import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.MetricsConfig;
import org.apache.iceberg.Schema;
import org.apache.iceberg.parquet.ParquetSchemaUtil;
import org.apache.iceberg.parquet.ParquetUtil;
import org.apache.parquet.hadoop.metadata.BlockMetaData;
import org.apache.parquet.hadoop.metadata.FileMetaData;
import org.apache.parquet.hadoop.metadata.ParquetMetadata;
import org.apache.parquet.schema.LogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.DateLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.DecimalLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.IntLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.StringLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.TimeLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.TimeUnit;
import org.apache.parquet.schema.LogicalTypeAnnotation.TimestampLogicalTypeAnnotation;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.PrimitiveType;
import org.apache.parquet.schema.Type;

/**
 * What a manifest says of a copy's columns. Engines skip and even drop whole files by it, and
 * Iceberg takes a footer's raw values for the table's. So a column that is stored in any other way
 * than its type prescribes gets no metrics, which is always sound.
 */
final class CopyMetrics {
  private CopyMetrics() {}

  /** {@code nans} has a count by field id for each column of floats. */
  static Metrics of(
      ParquetMetadata footer, Map<Integer, Long> nans, Schema table, MetricsConfig config) {
    Metrics all = ParquetUtil.footerMetrics(exactPart(footer, table), Stream.empty(), config);
    // Parquet's bounds are unsound for a column with a NaN.
    return new Metrics(
        all.recordCount(),
        all.columnSizes(),
        all.valueCounts(),
        all.nullValueCounts(),
        Map.copyOf(Maps.filterKeys(nans, all.valueCounts()::containsKey)),
        Map.copyOf(Maps.filterKeys(all.lowerBounds(), id -> nans.getOrDefault(id, 0L) == 0)),
        Map.copyOf(Maps.filterKeys(all.upperBounds(), id -> nans.getOrDefault(id, 0L) == 0)));
  }

  private static ParquetMetadata exactPart(ParquetMetadata footer, Schema table) {
    MessageType whole = footer.getFileMetaData().getSchema();
    MessageType exact =
        new MessageType(
            whole.getName(),
            whole.getFields().stream().filter(field -> isExact(field, table)).toList());
    List<BlockMetaData> groups = new ArrayList<>();
    for (BlockMetaData group : footer.getBlocks()) {
      BlockMetaData part = new BlockMetaData();
      part.setRowCount(group.getRowCount());
      group.getColumns().stream()
          .filter(chunk -> exact.containsPath(chunk.getPath().toArray()))
          .forEach(part::addColumn);
      groups.add(part);
    }
    return new ParquetMetadata(
        new FileMetaData(exact, Map.of(), footer.getFileMetaData().getCreatedBy()), groups);
  }

  private static boolean isExact(Type field, Schema table) {
    if (!field.isPrimitive()) {
      return field.asGroupType().getFields().stream().allMatch(inner -> isExact(inner, table));
    }
    if (field.getId() == null || !isPlain(field.asPrimitiveType())) {
      return false;
    }
    int id = field.getId().intValue();
    return !field.isRepetition(Type.Repetition.REPEATED)
        && ParquetSchemaUtil.convert(new MessageType("one", field))
            .findType(id)
            .equals(table.findType(id));
  }

  /** Whether its raw values are in the unit and order of the Iceberg type that it converts to. */
  private static boolean isPlain(PrimitiveType stored) {
    LogicalTypeAnnotation meaning = stored.getLogicalTypeAnnotation();
    if (meaning instanceof TimestampLogicalTypeAnnotation timestamp) {
      return timestamp.getUnit() == TimeUnit.MICROS;
    }
    if (meaning instanceof TimeLogicalTypeAnnotation time) {
      return time.getUnit() == TimeUnit.MICROS;
    }
    if (meaning instanceof IntLogicalTypeAnnotation number) {
      return number.isSigned();
    }
    return meaning == null
        ? stored.getPrimitiveTypeName() != PrimitiveType.PrimitiveTypeName.INT96
        : meaning instanceof StringLogicalTypeAnnotation
            || meaning instanceof DateLogicalTypeAnnotation
            || meaning instanceof DecimalLogicalTypeAnnotation;
  }
}
