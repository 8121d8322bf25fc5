package dev.cenotaph.iceberg.parquet;

import dev.cenotaph.iceberg.files.Uncovered;
import java.io.IOException;
import java.util.Set;
import java.util.concurrent.Semaphore;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.SeekableInputStream;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageType;
import org.apache.parquet.format.Util;
import org.apache.parquet.hadoop.ParquetFileReader;
import org.apache.parquet.hadoop.metadata.BlockMetaData;
import org.apache.parquet.hadoop.metadata.ColumnChunkMetaData;
import org.apache.parquet.schema.Type;

/**
 * The heap that work on one file may take, claimed before any page is unpacked. A hub that runs out
 * of heap exits, so a file that cannot fit is refused. A thread holds one claim at a time.
 */
public final class Room implements AutoCloseable {
  private static final long HEAP = Runtime.getRuntime().maxMemory();

  /** All claims share a third of the heap. One that needs up to half of it runs alone. */
  private static final int SHARED_MIB = (int) ((HEAP / 3) >> 20);

  private static final Semaphore FREE = new Semaphore(SHARED_MIB, /* fair= */ true);

  /** For a copy's own pages and dictionaries, and an upload's part. */
  private static final long TO_WRITE = 20 << 20;

  /** A column that unpacks to no more is taken for one page, which saves reading the headers. */
  private static final long SMALL = 8 << 20;

  /** A codec's output, the page that is made of it, and a value that is copied out of that. */
  private static final int COPIES_OF_A_PAGE = 3;

  private final String location;
  private long bytes;
  private int mib;

  private Room(String location, long bytes) throws InterruptedException {
    this.location = location;
    this.bytes = bytes;
    requireFit(bytes);
    mib = share(bytes);
    FREE.acquire(mib);
  }

  /** To read some top-level columns side by side. */
  static Room toRead(InputFile input, ParquetFileReader file, Set<Integer> ids)
      throws IOException, InterruptedException {
    long most = 0;
    for (BlockMetaData group : file.getRowGroups()) {
      long all = 0;
      for (ColumnChunkMetaData chunk : group.getColumns()) {
        Type.ID id = file.getFileMetaData().getSchema().getType(chunk.getPath().toArray()).getId();
        if (id != null && ids.contains(id.intValue())) {
          all += toRead(input, chunk);
        }
      }
      most = Math.max(most, all);
    }
    return new Room(input.location(), most);
  }

  /** To copy each column in turn. */
  static Room toCopy(InputFile input, ParquetFileReader file)
      throws IOException, InterruptedException {
    long most = 0;
    for (BlockMetaData group : file.getRowGroups()) {
      for (ColumnChunkMetaData chunk : group.getColumns()) {
        most = Math.max(most, toRead(input, chunk) + chunk.getTotalSize() * 5 / 4);
      }
    }
    return new Room(input.location(), TO_WRITE + most);
  }

  /** A reader holds the packed column, its dictionary and one page. */
  private static long toRead(InputFile input, ColumnChunkMetaData chunk) throws IOException {
    if (chunk.getTotalUncompressedSize() <= SMALL) {
      return chunk.getTotalSize() + COPIES_OF_A_PAGE * chunk.getTotalUncompressedSize();
    }
    long dictionary = 0;
    long page = 0;
    try (SeekableInputStream in = input.newStream()) {
      long at = chunk.getStartingPos();
      while (at < chunk.getStartingPos() + chunk.getTotalSize()) {
        in.seek(at);
        PageHeader header = Util.readPageHeader(in);
        if (header.getType() == PageType.DICTIONARY_PAGE) {
          dictionary = header.getUncompressed_page_size();
        } else {
          page = Math.max(page, header.getUncompressed_page_size());
        }
        at = in.getPos() + header.getCompressed_page_size();
      }
    }
    return chunk.getTotalSize() + COPIES_OF_A_PAGE * (dictionary + page);
  }

  /** A copy can outgrow its original, if it does without a dictionary that the original had. */
  void coverOutput(long written) {
    if (written > bytes) {
      long wanted = written + bytes;
      requireFit(wanted);
      // It cannot wait, since the others may be waiting for what it holds.
      if (!FREE.tryAcquire(share(wanted) - mib)) {
        throw tooLarge(wanted);
      }
      mib = share(wanted);
      bytes = wanted;
    }
  }

  private static int share(long bytes) {
    return (int) Math.min(SHARED_MIB, (bytes >> 20) + 1);
  }

  private void requireFit(long wanted) {
    if (wanted > HEAP / 2) {
      throw tooLarge(wanted);
    }
  }

  private Uncovered tooLarge(long wanted) {
    return Uncovered.file(
        location,
        "needs %s MiB of memory once it is unpacked, which this hub cannot spare. Give the hubs a heap of over twice that, or rewrite the file with smaller pages and row groups"
            .formatted(wanted >> 20));
  }

  @Override
  public void close() {
    FREE.release(mib);
  }
}
