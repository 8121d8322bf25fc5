package dev.cenotaph.authority.service;

/** The present state does not allow the request, and nothing changed. The message says why. */
public final class ConflictException extends RuntimeException {
  public ConflictException(String message) {
    super(message);
  }
}
