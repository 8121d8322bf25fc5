package dev.cenotaph.iceberg.parquet;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.cenotaph.hub.connector.Fences;
import dev.cenotaph.hub.connector.Job;
import dev.cenotaph.iceberg.files.Uncovered;
import java.io.Closeable;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.apache.iceberg.io.InputFile;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.column.ColumnReader;
import org.apache.parquet.hadoop.ParquetFileReader;
import org.apache.parquet.hadoop.metadata.CompressionCodecName;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;
import org.apache.parquet.schema.Type;
import org.jspecify.annotations.Nullable;

/**
 * A file as Parquet's own column reader sees it, beneath delete files and statistics. It shares no
 * code with {@link DeadRows}, so it is the independent check of a rewrite.
 */
public final class RawFile implements Closeable {
  private static final String REWRITE =
      ". Rewrite such files with your engine, and expire the snapshots that have them";
  private static final Set<CompressionCodecName> CODECS =
      Set.of(
          CompressionCodecName.UNCOMPRESSED,
          CompressionCodecName.SNAPPY,
          CompressionCodecName.GZIP,
          CompressionCodecName.ZSTD,
          CompressionCodecName.LZ4_RAW);

  private final InputFile input;
  private final String location;
  private final ParquetFileReader file;
  private final MessageType schema;

  public RawFile(InputFile input) throws IOException {
    this.input = input;
    location = input.location();
    file = ParquetFiles.open(input);
    schema = file.getFileMetaData().getSchema();
  }

  /**
   * Throws unless this data file says whose its rows are.
   *
   * @param generationElsewhere whether its partition would stand in for a missing generation
   */
  public void requireData(OwnerColumns columns, boolean generationElsewhere) {
    if (schema.getFields().stream().anyMatch(field -> field.getId() == null)) {
      throw Uncovered.file(location, "was imported, and has no field ids" + REWRITE);
    }
    if (column(columns.subject()) == null) {
      throw Uncovered.file(
          location, "lacks the subject column, so its rows have no owner" + REWRITE);
    }
    if (generationElsewhere && column(columns.generation()) == null) {
      throw Uncovered.file(location, "has its generation only in its partition" + REWRITE);
    }
    requireCodecs();
  }

  /** Throws if this file of position deletes also holds the deleted rows. */
  public void requireOnlyPositions() {
    if (schema.getFieldCount() > 2) {
      throw Uncovered.file(location, "holds copies of deleted rows" + REWRITE);
    }
    requireCodecs();
  }

  private void requireCodecs() {
    for (var rowGroup : file.getRowGroups()) {
      for (var chunk : rowGroup.getColumns()) {
        if (!CODECS.contains(chunk.getCodec())) {
          throw Uncovered.file(location, "is compressed with " + chunk.getCodec() + REWRITE);
        }
      }
    }
  }

  /** Claims the memory that either reader needs for the two columns. */
  public Room roomFor(OwnerColumns columns) throws IOException, InterruptedException {
    return Room.toRead(input, file, Set.of(columns.subject(), columns.generation()));
  }

  /** The rows that are dead or disputed, in a file that {@link #requireData} has passed. */
  public Map<Job.Owner, Long> count(OwnerColumns columns, Fences fences) throws IOException {
    ColumnDescriptor subject = Objects.requireNonNull(column(columns.subject()));
    ColumnDescriptor generation = column(columns.generation());
    boolean text = subject.getPrimitiveType().getPrimitiveTypeName() == PrimitiveTypeName.BINARY;
    Map<Job.Owner, Long> found = new HashMap<>();
    for (int group = 0; group < file.getRowGroups().size(); group++) {
      long rows = file.getRowGroups().get(group).getRowCount();
      if (rows == 0) {
        continue;
      }
      ColumnReader subjects = ParquetFiles.column(file, group, subject);
      ColumnReader generations =
          generation == null ? null : ParquetFiles.column(file, group, generation);
      for (long row = 0; row < rows; row++) {
        long written = OwnerColumns.NO_GENERATION;
        if (generations != null) {
          written = hasValue(generations) ? number(generations) : written;
          generations.consume();
        }
        if (hasValue(subjects)) {
          byte[] id =
              text
                  ? subjects.getBinary().getBytesUnsafe()
                  : Long.toString(number(subjects)).getBytes(US_ASCII);
          if (fences.of(id, 0, id.length, written) != Fences.Fate.LIVE) {
            long shown = written == OwnerColumns.NO_GENERATION ? 1 : written;
            found.merge(new Job.Owner(new String(id, UTF_8), shown), 1L, Long::sum);
          }
        }
        subjects.consume();
      }
    }
    return found;
  }

  private static boolean hasValue(ColumnReader column) {
    return column.getCurrentDefinitionLevel() == column.getDescriptor().getMaxDefinitionLevel();
  }

  private static long number(ColumnReader column) {
    return column.getDescriptor().getPrimitiveType().getPrimitiveTypeName()
            == PrimitiveTypeName.INT32
        ? column.getInteger()
        : column.getLong();
  }

  private @Nullable ColumnDescriptor column(int id) {
    for (Type field : schema.getFields()) {
      if (field.getId().intValue() == id) {
        return schema.getColumnDescription(new String[] {field.getName()});
      }
    }
    return null;
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
