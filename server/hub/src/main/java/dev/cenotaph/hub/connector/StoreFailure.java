package dev.cenotaph.hub.connector;

import java.io.IOException;

/**
 * A call that gave no usable answer. The message reaches erasures' status and the audit log, so it
 * never quotes what the store said, which may be personal data.
 */
public final class StoreFailure extends IOException {
  private static final long serialVersionUID = 1;

  private final boolean timedOut;

  public StoreFailure(String message) {
    this(message, /* timedOut= */ false);
  }

  public StoreFailure(String message, boolean timedOut) {
    super(message);
    this.timedOut = timedOut;
  }

  public boolean timedOut() {
    return timedOut;
  }

  @Override
  @SuppressWarnings("OverrideThrowableToString") // Operators read it, without the class's name.
  public String toString() {
    return String.valueOf(getMessage());
  }
}
