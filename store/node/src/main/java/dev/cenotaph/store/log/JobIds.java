package dev.cenotaph.store.log;

import com.google.common.collect.Lists;
import java.math.BigInteger;

/**
 * Gives a queue's jobs the ids by which workers acknowledge them. Offsets would not do, as every
 * shard of every queue has the same ones, and a log that is cut back uses them again.
 *
 * <p>An id is the job's offset plus the random id of the epoch that wrote it, scrambled over 63
 * bits. So any other number names a job of this log only by a chance of its jobs in 2^63. An id
 * depends on no node or shard number, and holds wherever the log's lineage goes.
 */
public record JobIds(Lineage lineage) {
  private static final long MASK = Long.MAX_VALUE;

  /** 2^64 divided by the golden ratio. It is odd, so multiplying by it can be undone. */
  private static final long FACTOR = 0x9E3779B97F4A7C15L;

  private static final long INVERSE =
      BigInteger.valueOf(FACTOR).modInverse(BigInteger.ONE.shiftLeft(Long.SIZE)).longValue();

  public long idOf(long offset) {
    return scramble((lineage.writerOf(offset) + offset) & MASK, FACTOR);
  }

  /** The offset that an id names in a log with this end, or 0 if it names none. */
  public long offsetOf(long id, long logEnd) {
    long sum = scramble(id & MASK, INVERSE);
    for (Lineage.Span span : Lists.reverse(lineage.spans())) {
      long offset = (sum - span.epochId()) & MASK;
      // A split or a repair leaves a gap after an epoch, which may have gone on in another log.
      if (offset > 0 && offset <= Math.min(logEnd, span.last()) && idOf(offset) == id) {
        return offset;
      }
    }
    return 0;
  }

  /** A fold undoes itself, so the same steps with the inverse factor undo the whole. */
  private static long scramble(long number, long factor) {
    return fold((fold((fold(number) * factor) & MASK) * factor) & MASK);
  }

  private static long fold(long number) {
    return number ^ (number >>> Integer.SIZE);
  }
}
