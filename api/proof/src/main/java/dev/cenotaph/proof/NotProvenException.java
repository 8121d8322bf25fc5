package dev.cenotaph.proof;

/** A document is not shown to be one that the cluster issued. The message says why. */
public sealed class NotProvenException extends RuntimeException permits UnconfirmedException {
  public NotProvenException(String why) {
    super(why);
  }
}
