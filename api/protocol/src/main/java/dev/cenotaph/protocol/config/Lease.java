package dev.cenotaph.protocol.config;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.time.Duration;

/**
 * A store's choice to trust its copy of the fences for a while after each barrier. That is right
 * only while the node's clock runs at no less than nine tenths of the authority's.
 *
 * @param seconds how long a loss of the whole authority the store rides out
 */
public record Lease(int seconds, Use use) {
  public static final int MAX_SECONDS = 60;

  /** How often a node with nothing else to ask renews its lease. */
  public static final Duration RENEWAL = Duration.ofMillis(500);

  /** When requests rely on the lease instead of on a barrier of their own. */
  public enum Use {
    @JsonProperty("outage")
    OUTAGE,
    @JsonProperty("always")
    ALWAYS
  }

  public Lease {
    checkArgument(
        seconds >= 1 && seconds <= MAX_SECONDS,
        "a lease is 1 to %s seconds, not %s",
        MAX_SECONDS,
        seconds);
    checkArgument(use != null, "a lease needs a use: outage or always");
  }

  public static Lease forOutage(int seconds) {
    return new Lease(seconds, Use.OUTAGE);
  }

  /** How long the fences may be trusted, counted from the sending of a barrier. */
  public Duration length() {
    return RENEWAL.plusSeconds(seconds);
  }
}
