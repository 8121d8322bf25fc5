package dev.cenotaph.participant.barrier;

import dev.cenotaph.core.Loop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Remembers that someone wants a {@link Barrier} round, and wakes the barrier when the {@link
 * BarrierPacer} lets that round leave. Gate loop only.
 */
final class BarrierTimer {
  private final Loop loop;
  private final BarrierPacer pacer;
  private final Runnable wake;

  /** When the timers that are set will fire, the soonest first. None can be cancelled. */
  private final Deque<Long> timers = new ArrayDeque<>();

  private boolean wanted;
  private long wantedAt;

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
    if (!timers.isEmpty() && nanos - timers.element() >= 0) {
      return;
    }
    timers.push(nanos);
    loop.schedule(
        Duration.ofNanos(nanos - loop.nanos()),
        () -> {
          timers.remove(nanos);
          wake.run();
        });
  }

  /** A round that serves this many callers is about to be sent. */
  void sending(int callers) {
    pacer.sending(callers);
    wanted = false;
  }
}
