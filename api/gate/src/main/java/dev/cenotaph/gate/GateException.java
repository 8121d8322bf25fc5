package dev.cenotaph.gate;

/** The gate gave no verdict, so nothing may be written or shown. */
public final class GateException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final int status;

  public GateException(int status, String message) {
    super(message);
    this.status = status;
  }

  /** The HTTP status of a hub that turned the call down, or 503 if none answered in time. */
  public int status() {
    return status;
  }

  /** Whether the same call may succeed later. Otherwise the token, store or input is wrong. */
  public boolean temporary() {
    return status == 503;
  }
}
