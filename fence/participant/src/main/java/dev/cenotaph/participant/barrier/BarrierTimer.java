package dev.cenotaph.participant.barrier;

import dev.cenotaph.core.Alarm;
import dev.cenotaph.core.Loop;

/**
 * Remembers that someone wants a {@link Barrier} round, and wakes the barrier when the {@link
 * BarrierPacer} lets that round leave. Gate loop only.
 */
final class BarrierTimer {
  private final BarrierPacer pacer;
  private final Alarm alarm;
  private boolean wanted;
  private long wantedAt;

  BarrierTimer(Loop loop, BarrierPacer pacer, Runnable wake) {
    this.pacer = pacer;
    alarm = new Alarm(loop, wake);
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

  void wakeAt(long nanos) {
    alarm.set(nanos);
  }

  /** No round is wanted, and none is left to hedge. */
  void rest() {
    alarm.clear();
  }

  /** A round that serves this many callers is about to be sent. */
  void sending(int callers) {
    pacer.sending(callers);
    wanted = false;
  }
}
