package dev.cenotaph.iceberg.parquet;

import java.io.IOException;
import java.util.List;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.PositionOutputStream;
import org.apache.parquet.ParquetReadOptions;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.column.ColumnReader;
import org.apache.parquet.column.impl.ColumnReadStoreImpl;
import org.apache.parquet.column.page.PageReadStore;
import org.apache.parquet.conf.PlainParquetConfiguration;
import org.apache.parquet.example.DummyRecordConverter;
import org.apache.parquet.hadoop.ParquetFileReader;
import org.apache.parquet.io.DelegatingPositionOutputStream;
import org.apache.parquet.io.DelegatingSeekableInputStream;
import org.apache.parquet.io.OutputFile;
import org.apache.parquet.io.SeekableInputStream;
import org.apache.parquet.schema.GroupType;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.Type;

/** Gives Iceberg's files to Parquet's own reader and writer. */
final class ParquetFiles {
  private ParquetFiles() {}

  static ParquetFileReader open(InputFile file) throws IOException {
    return ParquetFileReader.open(
        new org.apache.parquet.io.InputFile() {
          @Override
          public long getLength() {
            return file.getLength();
          }

          @Override
          public SeekableInputStream newStream() {
            var stream = file.newStream();
            return new DelegatingSeekableInputStream(stream) {
              @Override
              public long getPos() throws IOException {
                return stream.getPos();
              }

              @Override
              public void seek(long to) throws IOException {
                stream.seek(to);
              }
            };
          }
        },
        ParquetReadOptions.builder(new PlainParquetConfiguration())
            .usePageChecksumVerification(true)
            .build());
  }

  static OutputFile into(PositionOutputStream stream) {
    return new OutputFile() {
      @Override
      public org.apache.parquet.io.PositionOutputStream create(long blockSize) {
        return new DelegatingPositionOutputStream(stream) {
          @Override
          public long getPos() throws IOException {
            return stream.getPos();
          }
        };
      }

      @Override
      public org.apache.parquet.io.PositionOutputStream createOrOverwrite(long blockSize) {
        return create(blockSize);
      }

      @Override
      public boolean supportsBlockSize() {
        return false;
      }

      @Override
      public long defaultBlockSize() {
        return 0;
      }
    };
  }

  /** Reads one column of one row group into memory, still compressed. */
  static ColumnReader column(ParquetFileReader file, int rowGroup, ColumnDescriptor column)
      throws IOException {
    file.setRequestedSchema(List.of(column));
    PageReadStore pages = file.readRowGroup(rowGroup);
    MessageType schema = only(file.getFileMetaData().getSchema(), column);
    return new ColumnReadStoreImpl(
            pages,
            new DummyRecordConverter(schema).getRootConverter(),
            schema,
            file.getFileMetaData().getCreatedBy())
        .getColumnReader(column);
  }

  /** A schema with one column, nested as before, so that its levels mean the same. */
  static MessageType only(MessageType schema, ColumnDescriptor column) {
    return new MessageType(schema.getName(), branch(schema, column.getPath(), 0));
  }

  private static Type branch(GroupType parent, String[] path, int depth) {
    Type field = parent.getType(path[depth]);
    return field.isPrimitive()
        ? field
        : new GroupType(
            field.getRepetition(), field.getName(), branch(field.asGroupType(), path, depth + 1));
  }
}
