package dev.cenotaph.iceberg.parquet;

import dev.cenotaph.hub.connector.Fences;
import dev.cenotaph.iceberg.files.Uncovered;
import java.io.IOException;
import java.util.BitSet;
import java.util.List;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.MetadataColumns;
import org.apache.iceberg.Schema;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.data.parquet.GenericParquetReaders;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.parquet.Parquet;
import org.apache.iceberg.types.TypeUtil;
import org.apache.iceberg.types.Types;
import org.apache.parquet.hadoop.ParquetFileReader;
import org.apache.parquet.schema.MessageType;

/** Finds the rows that a copy leaves out, with Iceberg's reader, as a query would see them. */
public final class DeadRows {
  private static final Schema POSITIONS =
      new Schema(MetadataColumns.DELETE_FILE_PATH, MetadataColumns.DELETE_FILE_POS);

  private final FileIO io;
  private final Schema owners;
  private final Fences fences;

  public DeadRows(FileIO io, Schema table, OwnerColumns columns, Fences fences) {
    this.io = io;
    this.fences = fences;
    owners =
        new Schema(
            Types.NestedField.optional(columns.subject(), "s", table.findType(columns.subject())),
            Types.NestedField.optional(columns.generation(), "g", Types.LongType.get()));
  }

  /** The positions of the rows whose generation has ended. */
  public BitSet in(DataFile file) throws IOException {
    BitSet dead = new BitSet();
    int position = 0;
    try (CloseableIterable<Record> rows = read(io.newInputFile(file), owners)) {
      for (Record row : rows) {
        Object subject = row.get(0);
        Long generation = row.get(1, Long.class);
        if (subject != null
            && fences.of(
                    subject.toString(),
                    generation == null ? OwnerColumns.NO_GENERATION : generation)
                == Fences.Fate.DEAD) {
          dead.set(position);
        }
        position = Math.incrementExact(position);
      }
    }
    if (position != file.recordCount()) {
      throw Uncovered.file(
          file.location(),
          "has another number of rows than its manifest says. Rewrite it with your engine");
    }
    return dead;
  }

  /** The positions that the table's own deletes hide. No delete would apply to a copy. */
  @SuppressWarnings("try")
  public BitSet hiddenIn(DataFile file, List<DeleteFile> deletes)
      throws IOException, InterruptedException {
    BitSet hidden = new BitSet();
    for (DeleteFile delete : deletes) {
      InputFile input = io.newInputFile(delete);
      try (ParquetFileReader footer = ParquetFiles.open(input);
          Room room = Room.toRead(input, footer, TypeUtil.getProjectedIds(POSITIONS));
          CloseableIterable<Record> rows = read(input, POSITIONS)) {
        for (Record row : rows) {
          long position = row.get(1, Long.class);
          if (file.location().equals(row.get(0)) && position < file.recordCount()) {
            hidden.set(Math.toIntExact(position));
          }
        }
      }
    }
    return hidden;
  }

  private static CloseableIterable<Record> read(InputFile file, Schema columns) {
    return Parquet.read(file)
        .project(columns)
        .reuseContainers()
        .createReaderFunc((MessageType type) -> GenericParquetReaders.buildReader(columns, type))
        .build();
  }
}
