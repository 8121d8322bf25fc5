package dev.cenotaph.engines.search;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.util.ArrayUtil;

/**
 * Scratch memory that is reused from one segment build to the next. If it were allocated afresh, it
 * would pass through the old generation and make the heap grow and shrink, and writes would wait
 * for that.
 */
final class Scratch {
  final BufferedRows sortedRows = new BufferedRows();
  final BufferedRows keptRows = new BufferedRows();
  final Longs sortKeys = new Longs();
  final Longs textPostings = new Longs();
  final Longs subjectPostings = new Longs();
  final Longs idPostings = new Longs();

  private int[] tokens = {};
  private final List<ByteBuffer> blocks = new ArrayList<>();
  private int blocksInUse;

  /** One reusable array. */
  static final class Longs {
    private long[] array = {};

    /** An array of at least this length, with whatever it held before. */
    long[] atLeast(int count) {
      array = ArrayUtil.growNoCopy(array, count);
      return array;
    }
  }

  /** An array of at least this length, with whatever it held before. */
  int[] tokens(int count) {
    tokens = ArrayUtil.growNoCopy(tokens, count);
    return tokens;
  }

  /** Every call must ask for the same size. */
  ByteBuffer block(int bytes) {
    if (blocksInUse == blocks.size()) {
      blocks.add(ByteBuffer.allocate(bytes));
    }
    return blocks.get(blocksInUse++).clear();
  }

  void releaseBlocks() {
    blocksInUse = 0;
  }
}
