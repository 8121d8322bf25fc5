package dev.cenotaph.store.writable;

import com.google.common.base.Ticker;
import com.google.common.primitives.Longs;
import java.time.InstantSource;
import java.util.concurrent.TimeUnit;

/**
 * The time of day against which idempotency keys' dates are judged. It is the middle one of three
 * clocks, so no single one that is wrong decides: the node's, the authority's, and the callers', as
 * the latest date so far shows it. Thread-safe.
 */
final class KeyClock {
  private static final long UNHEARD = Long.MIN_VALUE;

  private final InstantSource own;
  private final Ticker ticker;

  // Each is that clock's time less the ticker's.
  private long authorityLeadMs = UNHEARD;
  private long callersLeadMs = UNHEARD;

  KeyClock(InstantSource own, Ticker ticker) {
    this.own = own;
    this.ticker = ticker;
  }

  static KeyClock system() {
    return new KeyClock(InstantSource.system(), Ticker.systemTicker());
  }

  synchronized void heardAuthority(long nowMs) {
    authorityLeadMs = nowMs - tickerMs();
  }

  /** How long ago a key with this date was first sent. */
  synchronized long ageMs(long dateMs) {
    callersLeadMs = Math.max(callersLeadMs, dateMs - tickerMs());
    return nowMs() - dateMs;
  }

  synchronized long nowMs() {
    if (authorityLeadMs == UNHEARD || callersLeadMs == UNHEARD) {
      return own.millis();
    }
    long ticked = tickerMs();
    return Longs.constrainToRange(
        own.millis(),
        ticked + Math.min(authorityLeadMs, callersLeadMs),
        ticked + Math.max(authorityLeadMs, callersLeadMs));
  }

  private long tickerMs() {
    return TimeUnit.NANOSECONDS.toMillis(ticker.read());
  }
}
