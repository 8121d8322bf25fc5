package dev.cenotaph.participant;

import org.jspecify.annotations.Nullable;

/** One erasure that this node has begun and not yet confirmed. Gate loop only. */
final class Sweep {
  final long position;
  final String subject;

  /** In the present pass: the rows removed, whether the sweeper claims the last, and any error. */
  long rowsRemoved;

  boolean claimsDone;
  @Nullable String error;

  /** Passes that have failed in a row, and when the next is due. */
  int failures;

  long dueAt;

  Sweep(long position, String subject) {
    this.position = position;
    this.subject = subject;
  }

  boolean verifiable() {
    return claimsDone && error == null;
  }
}
