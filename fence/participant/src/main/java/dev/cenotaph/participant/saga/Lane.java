package dev.cenotaph.participant.saga;

import com.google.common.math.IntMath;
import dev.cenotaph.participant.calls.Worker;
import java.math.RoundingMode;

/** Where the {@link Saga} runs one pass at a time. Gate loop only. */
final class Lane {
  final Worker worker;

  /** How many calls of one pass may fail. */
  final int patience;

  boolean busy;

  private Lane(Worker worker, int patience) {
    this.worker = worker;
    this.patience = patience;
  }

  /** Goes on until each subject of a pass has succeeded or has failed alone. */
  static Lane patient(Worker worker) {
    return new Lane(worker, Integer.MAX_VALUE);
  }

  /** Ends a pass soon after it has singled out one bad subject, since new erasures wait for it. */
  static Lane prompt(Worker worker, int batch) {
    return new Lane(worker, IntMath.log2(batch, RoundingMode.CEILING) + 2);
  }
}
