package dev.cenotaph.authority.service;

/** This node cannot answer now. A change may or may not take effect, and asking again is safe. */
public final class UnavailableException extends RuntimeException {
  public UnavailableException(String message) {
    super(message);
  }

  public UnavailableException(String message, Throwable cause) {
    super(message, cause);
  }

  static UnavailableException tooMany(String what) {
    return new UnavailableException("Too many " + what + " are waiting on this authority node");
  }
}
