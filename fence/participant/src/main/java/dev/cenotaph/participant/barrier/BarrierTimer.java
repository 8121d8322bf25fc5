package dev.cenotaph.participant.barrier;

import dev.cenotaph.core.Loop;
import java.time.Duration;

/**
 * Remembers that someone wants a {@link Barrier} round, and wakes the barrier when the {@link
 * BarrierPacer} lets that round leave. Gate loop only.
 */
final class BarrierTimer {
  private final Loop loop;
  private final BarrierPacer pacer;
  private final Runnable wake;
  private boolean wanted;
  private long wantedAt;
  private boolean timerSet;
  private long timerAt;

  BarrierTimer(Loop loop, BarrierPacer pacer, Runnable wake) {
    this.loop = loop;
    this.pacer = pacer;
    this.wake = wake;
  }

  /** Asks for a round at this time. Of several requests, the earliest counts. */
  void want(long nanos) {
    if (!wanted || nanos - wantedAt < 0) {
      wantedAt = nanos;
    }
    wanted = true;
  }

  boolean wanted() {
    return wanted;
  }

  /** When the wanted round may leave. */
  long dueAt() {
    return pacer.allowedFrom(wantedAt);
  }

  /** Wakes the barrier at this time, unless it will be woken sooner anyway. */
  void wakeAt(long nanos) {
    if (timerSet && nanos - timerAt >= 0) {
      return;
    }
    timerSet = true;
    timerAt = nanos;
    loop.schedule(
        Duration.ofNanos(nanos - loop.nanos()),
        () -> {
          timerSet &= timerAt != nanos;
          wake.run();
        });
  }

  /** A round that serves this many callers is about to be sent. */
  void sending(int callers) {
    pacer.sending(callers);
    wanted = false;
  }
}
