package dev.cenotaph.store.api;

/** A read of a subject that another node owns. An empty answer would be a wrong one. */
final class WrongShardException extends RuntimeException {
  private static final long serialVersionUID = 1;

  WrongShardException(String owner) {
    super("This subject belongs to " + owner, null, false, false);
  }
}
