package dev.cenotaph.service;

/** The write is refused, and that is audited. Never send it again with a newer generation. */
public final class RefusedException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final String reason;
  private final long expectedGeneration;

  RefusedException(String reason, long expectedGeneration) {
    super("The write was refused: " + reason);
    this.reason = reason;
    this.expectedGeneration = expectedGeneration;
  }

  /** Such as {@code erased} or {@code stale_generation}. */
  public String reason() {
    return reason;
  }

  public long expectedGeneration() {
    return expectedGeneration;
  }
}
