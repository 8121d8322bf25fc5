package dev.cenotaph.hub;

/** A store has rows of the subject, and no call that would give them. */
final class NoExport extends RuntimeException {
  private static final long serialVersionUID = 1;

  NoExport() {
    super("it offers no export");
  }
}
