package dev.cenotaph.engines.kv;

import dev.cenotaph.engines.Change;
import dev.cenotaph.engines.PackedPut;
import dev.cenotaph.engines.SharedHeap;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.rocksdb.RocksDBException;

/**
 * Holds changes back so that RocksDB gets them in key order. Inserted at random, a row misses the
 * processor's cache all the way down the memtable's skip list, and again when that is flushed.
 *
 * <p>Nothing reads the changes here: whoever is about to read the table first writes out those that
 * concern it. A subject's changes keep their order. Thread-safe, inside {@link Rocks#call}.
 */
final class Staging implements AutoCloseable {
  /** A bin takes a range of subjects' hashes, and so of keys. */
  private static final int BIN_BITS = 7;

  /** Writing out a bin takes about a millisecond. */
  private static final int BIN_BYTES = 256 << 10;

  /** The low bits of a slot, which say where in the bin its change is. The rest is hash. */
  private static final long POSITION_MASK = BIN_BYTES - 1;

  private static final SharedHeap BINS = new SharedHeap(8, 512 << 10, BIN_BYTES << BIN_BITS);

  private final SharedHeap.Share heap = BINS.join();
  private final Table table;
  private final EncodedBatch adding;
  private final List<Bin> bins = Stream.generate(Bin::new).limit(1 << BIN_BITS).toList();

  /**
   * A change is its length and then its record for the batch. Each bin is its own lock, because
   * thousands of reads a second queue up behind a single one.
   */
  private static final class Bin {
    ByteBuffer changes = ByteBuffer.allocate(0);
    long[] slots = new long[16];
    int size;

    /**
     * Taken first, by whoever writes changes out. Adding one need not wait for a reader's write.
     */
    final Object writing = new Object();
  }

  Staging(Table table) {
    this.table = table;
    adding = table.newEncodedBatch();
  }

  /** One thread at a time may add. */
  void add(PackedPut put) throws IOException {
    byte[] key = RowKeys.of(put);
    int length = KeyValueEngine.HEADER_BYTES + put.valueLength;
    Bin bin = binWithRoom(key, length);
    synchronized (bin) {
      reserve(bin, key, length)
          .putLong(put.generation)
          .putLong(put.offset)
          .put(put.bytes, put.valueAt, put.valueLength);
    }
  }

  void add(Change.Delete delete) throws IOException {
    byte[] key = RowKeys.of(delete.subject(), delete.key());
    Bin bin = binWithRoom(key, EncodedBatch.DELETION);
    synchronized (bin) {
      reserve(bin, key, EncodedBatch.DELETION);
    }
  }

  /** Writes out these subjects' changes. */
  void release(List<String> subjects) throws RocksDBException {
    EncodedBatch batch = table.newEncodedBatch();
    for (String subject : subjects) {
      long hash = RowKeys.hash(RowKeys.prefix(subject));
      Bin bin = binOf(hash);
      synchronized (bin.writing) {
        release(bin, hash & ~POSITION_MASK, batch);
      }
    }
  }

  static boolean shareABin(byte[] key, byte[] other) {
    return (RowKeys.hash(key) ^ RowKeys.hash(other)) >>> (Long.SIZE - BIN_BITS) == 0;
  }

  /** Runs work while no change in this key's bin can reach the table. */
  <T> T whileHeldBack(byte[] key, Rocks.Work<T> work) throws RocksDBException, IOException {
    synchronized (binOf(RowKeys.hash(key)).writing) {
      return work.run();
    }
  }

  /** Writes out every change that was added before the call. Others may run between bins. */
  void releaseAll() throws RocksDBException {
    EncodedBatch batch = table.newEncodedBatch();
    for (Bin bin : bins) {
      empty(bin, batch);
    }
  }

  /**
   * Returns the key's bin with room for the change. The room cannot be taken meanwhile, because
   * only one thread adds.
   */
  private Bin binWithRoom(byte[] key, int valueLength) throws IOException {
    Bin bin = binOf(RowKeys.hash(key));
    int bytes = Integer.BYTES + adding.recordBytes(key, valueLength);
    synchronized (bin) {
      if (bin.changes.position() + bytes <= binBytes()) {
        return bin;
      }
    }
    try {
      empty(bin, adding);
    } catch (RocksDBException e) {
      throw new IOException("Cannot write out staged rows", e);
    }
    return bin;
  }

  /** Returns the buffer to which the value must next be added. */
  private ByteBuffer reserve(Bin bin, byte[] key, int valueLength) {
    int recordBytes = adding.recordBytes(key, valueLength);
    int bytes = Integer.BYTES + recordBytes;
    if (bin.changes.remaining() < bytes) {
      int needed = bin.changes.position() + bytes;
      bin.changes =
          ByteBuffer.allocate(Math.max(needed, Math.min(2 * needed, binBytes())))
              .put(bin.changes.flip());
    }
    if (bin.size == bin.slots.length) {
      bin.slots = Arrays.copyOf(bin.slots, 2 * bin.size);
    }
    bin.slots[bin.size++] = (RowKeys.hash(key) & ~POSITION_MASK) | bin.changes.position();
    return adding.startRecord(key, valueLength, bin.changes.putInt(recordBytes));
  }

  /** A slot goes only after the write, so a reader's failure loses nothing. */
  private static void release(Bin bin, long hashBits, EncodedBatch batch) throws RocksDBException {
    int first = 0;
    int end;
    synchronized (bin) {
      end = bin.size;
      while (first < end && (bin.slots[first] & ~POSITION_MASK) != hashBits) {
        first++;
      }
      if (first == end) {
        return;
      }
      batch.begin();
      for (int i = first; i < end; i++) {
        if ((bin.slots[i] & ~POSITION_MASK) == hashBits) {
          addToBatch(bin, bin.slots[i], batch);
        }
      }
    }
    batch.write();
    synchronized (bin) {
      int kept = first;
      for (int i = first; i < bin.size; i++) {
        if (i >= end || (bin.slots[i] & ~POSITION_MASK) != hashBits) {
          bin.slots[kept++] = bin.slots[i];
        }
      }
      bin.size = kept;
    }
  }

  private void empty(Bin bin, EncodedBatch batch) throws RocksDBException {
    synchronized (bin.writing) {
      synchronized (bin) {
        Arrays.sort(bin.slots, 0, bin.size);
        batch.begin();
        for (int i = 0; i < bin.size; i++) {
          addToBatch(bin, bin.slots[i], batch);
        }
        batch.write();
        bin.size = 0;
        // A single large value makes a bin outgrow its size, and so do more copies on the node.
        boolean outgrown = bin.changes.capacity() > binBytes();
        bin.changes = outgrown ? ByteBuffer.allocate(0) : bin.changes.clear();
      }
    }
  }

  private static void addToBatch(Bin bin, long slot, EncodedBatch batch) {
    int at = (int) (slot & POSITION_MASK);
    batch.add(bin.changes.array(), at + Integer.BYTES, bin.changes.getInt(at));
  }

  private int binBytes() {
    return (int) (heap.bytes() >> BIN_BITS);
  }

  @Override
  public void close() {
    heap.close();
  }

  private Bin binOf(long hash) {
    return bins.get((int) (hash >>> (Long.SIZE - BIN_BITS)));
  }
}
