package dev.cenotaph.store.api;

import com.google.common.primitives.Doubles;

/**
 * How much the callers that overload a shard may have in flight together. It aims at a wait of 150
 * ms, and allows a longer one only while that gets more written. The node decides this, because a
 * single caller always gains by a longer queue, at the others' cost. Not thread-safe.
 *
 * <p>The rate alone cannot tell a shard that does less from one that its window starves. So the
 * window is narrow and wide by turns, and grows if the wide turn wrote clearly more.
 * journal/overload.md has the alternatives.
 */
final class OverloadWindow {
  private static final double NANOS_PER_S = 1e9;
  private static final double NARROW_WAIT_S = 0.12;
  private static final double WIDENING = 1.5;
  private static final long LEAST_BYTES = 1 << 20;
  private static final double SHORTEST_TURN_S = 0.4;
  private static final double LONGEST_SETTLING_S = 3;

  // As logarithms of the wide turn's rate over the narrow one's. The bounds keep out stalls.
  private static final double CLEAR_GAIN = 0.17;
  private static final double LEAST_GAIN = -0.1;
  private static final double MOST_GAIN = 0.45;

  private static final double STEP_UP = 1.5;
  private static final double STEP_DOWN = 2;

  private static final double CALM_RISE = 1.3;

  private long turnBeganAt;

  /** A change of the window shows only once the writes that it lets in are answered. */
  private double settlingS;

  private double turnBytes;
  private boolean overloaded;
  private double narrowBytes = LEAST_BYTES;
  private boolean wide = true;
  private double wideBytesPerS;

  /**
   * Where an overload starts from. It rises slowly, since the last waits may be its first queue.
   */
  private double calmWaitS;

  OverloadWindow(long nowNanos) {
    turnBeganAt = nowNanos;
  }

  long bytes() {
    // A burst may be the first to show what the shard can do.
    double narrow = Math.max(narrowBytes, NARROW_WAIT_S * turnBytes / turnS());
    return (long) (wide ? WIDENING * narrow : narrow);
  }

  /**
   * Notes accepted writes.
   *
   * @param inFlightBytes all that the node has yet to answer for the shard, these included
   * @param inForce whether any caller is held to this window now
   */
  void accepted(long bytes, long inFlightBytes, boolean inForce, long nowNanos) {
    overloaded |= inForce;
    double measuredS = (nowNanos - turnBeganAt) / NANOS_PER_S - settlingS;
    turnBytes += measuredS > 0 ? bytes : 0;
    if (measuredS < turnS() || turnBytes == 0) {
      return;
    }
    double bytesPerS = turnBytes / measuredS;
    if (overloaded) {
      endTurn(bytesPerS);
    } else {
      calmWaitS =
          Math.min(inFlightBytes / bytesPerS, Math.max(NARROW_WAIT_S, CALM_RISE * calmWaitS));
      narrowTo(bytesPerS * calmWaitS, bytesPerS);
      settlingS = 0;
      wide = true;
    }
    turnBeganAt = nowNanos;
    turnBytes = 0;
    overloaded = false;
  }

  private void endTurn(double bytesPerS) {
    if (wide) {
      wideBytesPerS = bytesPerS;
      narrowTo(narrowBytes, bytesPerS);
    } else {
      double gain =
          Doubles.constrainToRange(Math.log(wideBytesPerS / bytesPerS), LEAST_GAIN, MOST_GAIN);
      double factor = Math.exp((gain > CLEAR_GAIN ? STEP_UP : STEP_DOWN) * (gain - CLEAR_GAIN));
      narrowTo(narrowBytes * factor, (wideBytesPerS + bytesPerS) / 2);
    }
    wide = !wide;
    settlingS = Math.min(LONGEST_SETTLING_S, WIDENING * narrowBytes / bytesPerS);
  }

  private void narrowTo(double bytes, double bytesPerS) {
    narrowBytes = Doubles.max(bytes, NARROW_WAIT_S * bytesPerS, LEAST_BYTES);
  }

  private double turnS() {
    return Math.max(SHORTEST_TURN_S, settlingS);
  }
}
