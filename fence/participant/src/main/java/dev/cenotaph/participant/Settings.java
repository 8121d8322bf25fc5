package dev.cenotaph.participant;

import java.time.Duration;

/**
 * A participant's limits. None affects safety.
 *
 * @param deadline how long a request waits for a barrier before it is refused as unverified
 * @param barrierInterval the least mean time between two barriers while several requests share each
 * @param memoryBytes what unsettled requests may hold; beyond it new ones are turned away
 * @param spoolBytes the size of the audit spool at which writes are turned away
 */
public record Settings(
    Duration deadline, Duration barrierInterval, long memoryBytes, long spoolBytes) {
  public static final Settings DEFAULT =
      new Settings(
          Duration.ofSeconds(10),
          Duration.ofMillis(2),
          Math.min(192L << 20, Runtime.getRuntime().maxMemory() / 3),
          256L << 20);
}
