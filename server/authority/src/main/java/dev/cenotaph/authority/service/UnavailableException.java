package dev.cenotaph.authority.service;

/** This node cannot answer now. A change may or may not take effect. */
public final class UnavailableException extends RuntimeException {
  public UnavailableException(String message) {
    super(message);
  }

  public UnavailableException(String message, Throwable cause) {
    super(message, cause);
  }

  public static UnavailableException callerLeft() {
    return new UnavailableException(
        "The caller hung up, so the call was dropped. Keep the connection open for the answer");
  }

  static UnavailableException loadingSnapshot() {
    return new UnavailableException("This authority node is loading a snapshot");
  }

  static UnavailableException tooMany(String what) {
    return new UnavailableException("Too many " + what + " are waiting on this authority node");
  }
}
