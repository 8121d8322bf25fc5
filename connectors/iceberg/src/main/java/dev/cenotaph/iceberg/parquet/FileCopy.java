package dev.cenotaph.iceberg.parquet;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Maps;
import java.io.IOException;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.MetricsConfig;
import org.apache.iceberg.Schema;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.OutputFile;
import org.apache.iceberg.io.PositionOutputStream;
import org.apache.iceberg.parquet.ParquetUtil;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.column.ColumnReader;
import org.apache.parquet.column.ColumnWriteStore;
import org.apache.parquet.column.ColumnWriter;
import org.apache.parquet.column.ParquetProperties;
import org.apache.parquet.conf.PlainParquetConfiguration;
import org.apache.parquet.hadoop.CodecFactory;
import org.apache.parquet.hadoop.ColumnChunkPageWriteStore;
import org.apache.parquet.hadoop.ParquetFileReader;
import org.apache.parquet.hadoop.ParquetFileWriter;
import org.apache.parquet.hadoop.metadata.BlockMetaData;
import org.apache.parquet.hadoop.metadata.ColumnChunkMetaData;
import org.apache.parquet.hadoop.metadata.ColumnPath;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;
import org.jspecify.annotations.Nullable;

/**
 * Copies a file without some of its rows, one column of one row group at a time. It moves physical
 * values and their levels, and builds no row, so it need not understand any type. The copy keeps
 * the file's schema, order, row groups and codecs. Its dictionaries, statistics and Bloom filters
 * are made afresh, since the old ones hold the rows that go.
 */
public final class FileCopy {
  /** What a manifest says of the copy. */
  public record Written(long bytes, Metrics metrics, List<Long> splits) {}

  private static final int ROWS_BETWEEN_CHECKS = 64;

  private final ParquetFileReader in;
  private final MessageType schema;
  private final BitSet dropped;
  private final Room room;
  private final CodecFactory codecs =
      new CodecFactory(new PlainParquetConfiguration(), ParquetProperties.DEFAULT_PAGE_SIZE);

  /** By field id, for each column of floats. */
  private final Map<Integer, Long> nans = new HashMap<>();

  private FileCopy(ParquetFileReader in, BitSet dropped, Room room) {
    this.room = room;
    this.in = in;
    this.dropped = dropped;
    schema = in.getFileMetaData().getSchema();
  }

  /** At least one row must be left. */
  public static Written without(
      BitSet dropped, InputFile from, OutputFile to, Schema table, MetricsConfig config)
      throws IOException, InterruptedException {
    try (ParquetFileReader in = ParquetFiles.open(from);
        Room room = Room.toCopy(from, in)) {
      FileCopy copy = new FileCopy(in, dropped, room);
      try (PositionOutputStream out = to.create()) {
        return copy.write(out, table, config);
      } finally {
        copy.codecs.release();
      }
    }
  }

  private Written write(PositionOutputStream stream, Schema table, MetricsConfig config)
      throws IOException {
    ParquetFileWriter out =
        new ParquetFileWriter(
            ParquetFiles.into(stream),
            schema,
            ParquetFileWriter.Mode.CREATE,
            0,
            0,
            null,
            ParquetProperties.builder().build());
    out.start();
    int first = 0;
    for (int group = 0; group < in.getRowGroups().size(); group++) {
      BlockMetaData block = in.getRowGroups().get(group);
      int rows = Math.toIntExact(block.getRowCount());
      BitSet gone = dropped.get(first, first + rows);
      first += rows;
      if (gone.cardinality() < rows) {
        out.startBlock(rows - gone.cardinality());
        Map<ColumnPath, ColumnChunkMetaData> chunks =
            Maps.uniqueIndex(block.getColumns(), ColumnChunkMetaData::getPath);
        for (ColumnDescriptor column : schema.getColumns()) {
          var chunk = Objects.requireNonNull(chunks.get(ColumnPath.get(column.getPath())));
          copyChunk(ParquetFiles.column(in, group, column), chunk, gone, rows, out);
        }
        out.endBlock();
      }
    }
    out.end(in.getFileMetaData().getKeyValueMetaData());
    return new Written(
        stream.getPos(),
        CopyMetrics.of(out.getFooter(), nans, table, config),
        ParquetUtil.getSplitOffsets(out.getFooter()));
  }

  private void copyChunk(
      ColumnReader reader, ColumnChunkMetaData chunk, BitSet gone, int rows, ParquetFileWriter out)
      throws IOException {
    ColumnDescriptor column = reader.getDescriptor();
    MessageType alone = ParquetFiles.only(schema, column);
    ParquetProperties properties =
        ParquetProperties.builder()
            .withDictionaryEncoding(chunk.hasDictionaryPage())
            .withBloomFilterEnabled(chunk.getBloomFilterOffset() > 0)
            // One row may be as large as a page.
            .withMinRowCountForPageSizeCheck(1)
            .withAdaptiveBloomFilterEnabled(true)
            .build();
    try (var pages =
            new ColumnChunkPageWriteStore(
                codecs.getCompressor(chunk.getCodec()),
                alone,
                properties.getAllocator(),
                properties.getColumnIndexTruncateLength(),
                /* pageWriteChecksumEnabled= */ true);
        ColumnWriteStore store = properties.newColumnWriteStore(alone, pages, pages)) {
      ColumnWriter writer = store.getColumnWriter(column);
      PrimitiveTypeName type = column.getPrimitiveType().getPrimitiveTypeName();
      int present = column.getMaxDefinitionLevel();
      long left = chunk.getValueCount();
      long notNumbers = 0;
      for (int row = 0; row < rows; row++) {
        boolean kept = !gone.get(row);
        checkState(left > 0, "A column has fewer rows than its row group");
        do {
          int repetition = reader.getCurrentRepetitionLevel();
          int definition = reader.getCurrentDefinitionLevel();
          if (definition == present) {
            notNumbers += move(type, reader, kept ? writer : null, repetition, definition) ? 1 : 0;
          } else if (kept) {
            writer.writeNull(repetition, definition);
          }
          reader.consume();
        } while (--left > 0 && reader.getCurrentRepetitionLevel() > 0);
        if (kept) {
          store.endRecord();
        }
        if (row % ROWS_BETWEEN_CHECKS == 0) {
          room.coverOutput(store.getAllocatedSize());
        }
      }
      checkState(left == 0, "A column has more rows than its row group");
      store.flush();
      pages.flushToFileWriter(out);
      var id = column.getPrimitiveType().getId();
      if (id != null && (type == PrimitiveTypeName.FLOAT || type == PrimitiveTypeName.DOUBLE)) {
        nans.merge(id.intValue(), notNumbers, Long::sum);
      }
    }
  }

  /** Reads a value, writes it if there is a writer, and says whether it wrote a NaN. */
  private static boolean move(
      PrimitiveTypeName type,
      ColumnReader from,
      @Nullable ColumnWriter to,
      int repetition,
      int definition) {
    if (to == null) {
      from.writeCurrentValueToConverter();
      return false;
    }
    switch (type) {
      case BOOLEAN -> to.write(from.getBoolean(), repetition, definition);
      case INT32 -> to.write(from.getInteger(), repetition, definition);
      case INT64 -> to.write(from.getLong(), repetition, definition);
      case BINARY, FIXED_LEN_BYTE_ARRAY, INT96 ->
          to.write(from.getBinary(), repetition, definition);
      case FLOAT -> {
        float value = from.getFloat();
        to.write(value, repetition, definition);
        return Float.isNaN(value);
      }
      case DOUBLE -> {
        double value = from.getDouble();
        to.write(value, repetition, definition);
        return Double.isNaN(value);
      }
    }
    return false;
  }
}
