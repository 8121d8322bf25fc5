package dev.cenotaph.authority.service;

/** Nothing changed, because the caller had not seen the latest decision on the same target. */
public final class OvertakenException extends RuntimeException {
  OvertakenException() {
    super("Nothing was done. Ask for the revision, and send the call again with it");
  }
}
