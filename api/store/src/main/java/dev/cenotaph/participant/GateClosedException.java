package dev.cenotaph.participant;

/** A read that the gate did not let through. Trying again later is safe. */
public final class GateClosedException extends RuntimeException {
  private static final long serialVersionUID = 1;

  /** Why the gate refused the read. */
  public enum Kind {
    OVERLOADED,
    UNVERIFIED,
    QUARANTINED
  }

  private final Kind kind;

  public GateClosedException(Kind kind, String message) {
    super(message, null, false, false);
    this.kind = kind;
  }

  public Kind kind() {
    return kind;
  }
}
