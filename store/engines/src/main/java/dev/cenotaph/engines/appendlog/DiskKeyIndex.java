package dev.cenotaph.engines.appendlog;

import static java.nio.file.StandardOpenOption.READ;

import dev.cenotaph.core.BulkFiles;
import dev.cenotaph.core.Checksum;
import dev.cenotaph.core.DurableFiles;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;

/**
 * The key index of a sealed segment, in a file that never changes.
 *
 * <p>The head is the header, a CRC-32C, the number of entries, and each block's last hash, which
 * stays in memory. A block is a CRC-32C and then entries of a hash and a place, by hash and then
 * newest first. So a look-up costs one read.
 */
final class DiskKeyIndex implements KeyIndex, Closeable {
  private static final int CHECKSUM_AT = FileHeader.BYTES;
  private static final int COUNT_AT = CHECKSUM_AT + Integer.BYTES;
  private static final int HASHES_AT = COUNT_AT + Integer.BYTES;
  private static final int ENTRY_BYTES = Integer.BYTES + Long.BYTES;
  private static final int BLOCK_ENTRIES = 341;
  private static final int BLOCK_BYTES = Integer.BYTES + BLOCK_ENTRIES * ENTRY_BYTES;

  private final SharedFile file;
  private final int count;
  private final int[] lastHashes;

  DiskKeyIndex(Path path) throws IOException {
    file = SharedFile.open(path, READ);
    try {
      ByteBuffer start = file.read(0, HASHES_AT);
      FileHeader.KEYS.check(start, path);
      count = start.getInt(COUNT_AT);
      if (count < 0 || (long) count * ENTRY_BYTES > file.channel().size()) {
        throw FileHeader.damaged(path);
      }
      ByteBuffer head = file.read(0, headBytes(count));
      if (!Checksum.holds(head, 0, head.limit(), CHECKSUM_AT)) {
        throw FileHeader.damaged(path);
      }
      lastHashes = new int[blocks(count)];
      head.position(HASHES_AT).asIntBuffer().get(lastHashes);
    } catch (IOException e) {
      file.close();
      throw e;
    }
  }

  /** The file appears only when it is whole and synced. */
  static void write(MemoryKeyIndex source, Path path) throws IOException {
    long[] handles = source.sorted();
    ByteBuffer head = ByteBuffer.allocate(headBytes(handles.length));
    FileHeader.KEYS.write(head).putInt(0).putInt(handles.length);
    for (int first = 0; first < handles.length; first += BLOCK_ENTRIES) {
      int last = Math.min(first + BLOCK_ENTRIES, handles.length) - 1;
      head.putInt(MemoryKeyIndex.hashIn(handles[last]));
    }
    Checksum.put(head, 0, head.limit(), CHECKSUM_AT);
    Path draft = path.resolveSibling(path.getFileName() + ".new");
    Files.deleteIfExists(draft);
    try (OutputStream out = new BufferedOutputStream(BulkFiles.create(draft), 64 * BLOCK_BYTES)) {
      out.write(head.array());
      ByteBuffer block = ByteBuffer.allocate(BLOCK_BYTES);
      long[] places = new long[BLOCK_ENTRIES];
      for (int first = 0; first < handles.length; first += BLOCK_ENTRIES) {
        int entries = Math.min(BLOCK_ENTRIES, handles.length - first);
        // In a loop of their own, these reads miss the processor's cache together.
        for (int i = 0; i < entries; i++) {
          places[i] = source.placeOf(handles[first + i]);
        }
        block.clear().putInt(0);
        for (int i = 0; i < entries; i++) {
          block.putInt(MemoryKeyIndex.hashIn(handles[first + i])).putLong(places[i]);
        }
        Checksum.put(block, 0, block.position(), 0);
        out.write(block.array(), 0, block.position());
      }
    }
    DurableFiles.rename(draft, path);
  }

  @Override
  public void visit(int hash, Visitor visitor) throws IOException {
    for (int number = firstBlockOf(hash); number < lastHashes.length; number++) {
      ByteBuffer block = readBlock(number);
      for (int at = Integer.BYTES; at < block.limit(); at += ENTRY_BYTES) {
        int found = block.getInt(at);
        if (found > hash || (found == hash && !visitor.visit(block.getLong(at + Integer.BYTES)))) {
          return;
        }
      }
    }
  }

  void check() throws IOException {
    for (int number = 0; number < lastHashes.length; number++) {
      readBlock(number);
    }
  }

  @Override
  public void close() throws IOException {
    file.close();
  }

  private int firstBlockOf(int hash) {
    int found = Arrays.binarySearch(lastHashes, hash);
    int block = found < 0 ? -found - 1 : found;
    while (block > 0 && lastHashes[block - 1] == hash) {
      block--;
    }
    return block;
  }

  private ByteBuffer readBlock(int number) throws IOException {
    int entries = Math.min(BLOCK_ENTRIES, count - number * BLOCK_ENTRIES);
    long position = headBytes(count) + (long) number * BLOCK_BYTES;
    ByteBuffer block = file.read(position, Integer.BYTES + entries * ENTRY_BYTES);
    if (!Checksum.holds(block, 0, block.limit(), 0)) {
      throw FileHeader.damaged(file.path());
    }
    return block;
  }

  private static int blocks(int entries) {
    return (entries + BLOCK_ENTRIES - 1) / BLOCK_ENTRIES;
  }

  private static int headBytes(int entries) {
    return HASHES_AT + Integer.BYTES * blocks(entries);
  }
}
