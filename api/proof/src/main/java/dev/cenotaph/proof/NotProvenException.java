package dev.cenotaph.proof;

/** A document is not what a key of the cluster signed. The message says how. */
public final class NotProvenException extends RuntimeException {
  public NotProvenException(String why) {
    super(why);
  }
}
