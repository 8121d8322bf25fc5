package dev.cenotaph.authority.service;

/** Nothing changed, because the caller's token was revoked before its call reached the log. */
public final class RevokedException extends RuntimeException {
  RevokedException() {
    super("The token was revoked");
  }
}
