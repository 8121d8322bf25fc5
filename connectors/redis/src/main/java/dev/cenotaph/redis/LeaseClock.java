package dev.cenotaph.redis;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.base.Splitter;
import com.google.common.base.Ticker;
import java.time.Duration;
import java.util.List;

/**
 * Times the server's lease by the app's own clock, since a script can read only a time of day,
 * which can stand still or be set back. Thread-safe.
 *
 * <p>It reckons what the server's clock would show had it run on, starting from the app's time of
 * day plus the lead that the server had over the agent. Any answer moves the reckoning forward.
 * Only a lease that is known to have begun after an earlier call moves it back, so a server whose
 * clock is merely behind costs one wait.
 */
final class LeaseClock {
  /** Long enough for two renewals. */
  private static final Duration PATIENCE = Duration.ofSeconds(2);

  static final List<String> UNTIMED = List.of("0", "false", "");

  private final Ticker ticker;
  private long offsetMs;

  /** The server's lead that the reckoning includes. */
  private long leadMs;

  /** The fences' serial that a call found, and when that call was sent. */
  private long seenSerial = Long.MAX_VALUE;

  private long seenAtMs;
  private boolean doubting;
  private long doubtedSinceMs;

  LeaseClock(Ticker ticker, long timeOfDayMs) {
    this.ticker = ticker;
    offsetMs = timeOfDayMs - ownMs();
  }

  long ownMs() {
    return NANOSECONDS.toMillis(ticker.read());
  }

  /** What {@code app.lua} needs to judge a call that is sent at this time. */
  synchronized List<String> arguments(long sentMs) {
    return List.of(
        Long.toString(serverMs(sentMs)), Boolean.toString(patient()), Long.toString(leadMs));
  }

  private long serverMs(long ownMs) {
    return ownMs + offsetMs;
  }

  /** Whether a call should still wait for a renewal of a lease that this clock finds ended. */
  private boolean patient() {
    return !doubting || ownMs() - doubtedSinceMs < PATIENCE.toMillis();
  }

  /**
   * @param reading as {@code app.lua} gives it, or empty if the server itself is closed
   */
  synchronized void learn(long sentMs, String reading) {
    if (reading.isEmpty()) {
      return;
    }
    List<Long> numbers = Splitter.on(' ').splitToStream(reading).map(Long::valueOf).toList();
    long nowMs = numbers.get(0);
    long tillMs = numbers.get(1);
    long serial = numbers.get(2);
    long leaseSerial = numbers.get(3);
    long leaseBeganMs = numbers.get(4);
    long newLeadMs = numbers.get(5);
    offsetMs += Math.max(0, newLeadMs - leadMs);
    leadMs = Math.max(leadMs, newLeadMs);
    boolean renewed = leaseSerial > seenSerial;
    if (renewed && leaseBeganMs - seenAtMs < offsetMs) {
      offsetMs = leaseBeganMs - seenAtMs;
      leadMs = newLeadMs;
    }
    if (renewed || serial <= seenSerial) {
      seenSerial = serial;
      seenAtMs = sentMs;
    }
    long ownMs = ownMs();
    offsetMs = Math.max(offsetMs, nowMs - ownMs);
    doubtedSinceMs = doubting ? doubtedSinceMs : ownMs;
    doubting = serverMs(sentMs) >= tillMs;
  }
}
