package dev.cenotaph.hub.connector;

import java.io.IOException;

/**
 * A call that gave no usable answer. The message reaches erasures' status and the audit log, so it
 * never quotes what the store said, which may be personal data.
 */
public final class StoreFailure extends IOException {
  private static final long serialVersionUID = 1;

  private final boolean timedOut;
  private final boolean mayStillRun;

  public StoreFailure(String message) {
    this(message, /* timedOut= */ false);
  }

  public StoreFailure(String message, boolean timedOut) {
    this(message, timedOut, /* mayStillRun= */ timedOut);
  }

  private StoreFailure(String message, boolean timedOut, boolean mayStillRun) {
    super(message);
    this.timedOut = timedOut;
    this.mayStillRun = mayStillRun;
  }

  /** For a call that may have reached the store, and whose end was not seen. */
  public static StoreFailure unanswered(String message) {
    return new StoreFailure(message, /* timedOut= */ false, /* mayStillRun= */ true);
  }

  /** This failure of an earlier step, as that of a call which was therefore never sent. */
  public StoreFailure beforeTheCall() {
    return new StoreFailure(toString(), timedOut, /* mayStillRun= */ false);
  }

  /** Whether the store may yet act on the call. */
  public boolean mayStillRun() {
    return mayStillRun;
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
