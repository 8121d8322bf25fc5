package dev.cenotaph.store.writable;

import com.google.common.base.Ticker;
import java.time.InstantSource;
import java.util.concurrent.TimeUnit;

/**
 * The time of day against which idempotency keys' dates are judged. It is the later of the node's
 * clock and the authority's. A slow one would make a forgotten key pass for new, while a fast one
 * only has a new key refused. Thread-safe.
 */
final class KeyClock {
  private static final long UNHEARD = Long.MIN_VALUE;

  private final InstantSource own;
  private final Ticker ticker;

  /** The authority's time less the ticker's. */
  private long authorityLeadMs = UNHEARD;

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
    return nowMs() - dateMs;
  }

  synchronized long nowMs() {
    return authorityLeadMs == UNHEARD
        ? own.millis()
        : Math.max(own.millis(), tickerMs() + authorityLeadMs);
  }

  private long tickerMs() {
    return TimeUnit.NANOSECONDS.toMillis(ticker.read());
  }
}
