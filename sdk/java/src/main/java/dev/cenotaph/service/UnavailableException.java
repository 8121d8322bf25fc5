package dev.cenotaph.service;

/** The read or write cannot be judged now. It may be tried again in a new transaction. */
public sealed class UnavailableException extends RuntimeException permits Writes.Leftovers {
  private static final long serialVersionUID = 1;

  UnavailableException(String message) {
    super(message);
  }

  UnavailableException(String message, Throwable cause) {
    super(message, cause);
  }
}
