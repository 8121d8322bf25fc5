package dev.cenotaph.participant.saga;

import java.util.List;
import java.util.Queue;
import java.util.function.Predicate;

/**
 * Erasures that wait for another pass, and how many of them the next one takes. Gate loop only.
 *
 * <p>The batch doubles with each pass, and is small again whenever an erasure comes back. So a
 * store that fails gets small batches, and one that has recovered gets its backlog in few calls. A
 * batch that has grown is filled without regard to back-offs, which would end a few at a time.
 */
final class Line {
  private static final int LARGEST_BATCH = 512;
  private static final int MOST_DOUBLINGS = 9;

  final Queue<Sweep> sweeps;
  private int doublings;

  Line(Queue<Sweep> sweeps) {
    this.sweeps = sweeps;
  }

  /** Says that a pass has left an erasure of this line's kind unfinished. */
  void cameBack() {
    doublings = 0;
  }

  /** The size of a pass that begins now. */
  int nextBatch(int smallest) {
    int batch = Math.min(LARGEST_BATCH, smallest << doublings);
    doublings = Math.min(MOST_DOUBLINGS, doublings + 1);
    return batch;
  }

  /** Moves erasures to a pass that begins now, until that is full. */
  void fill(List<Sweep> pass, int smallest, Predicate<Sweep> isDue) {
    int batch = nextBatch(smallest);
    boolean grown = batch > smallest;
    while (pass.size() < batch && !sweeps.isEmpty() && (grown || isDue.test(sweeps.element()))) {
      pass.add(sweeps.remove());
    }
  }
}
