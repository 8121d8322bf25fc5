package dev.cenotaph.store.log;

import java.io.IOException;

/** A reader's next record has been dropped from the log, and is now only in a backup. */
public final class LogTrimmedException extends IOException {
  private static final long serialVersionUID = 1;

  LogTrimmedException(long after) {
    super("The log no longer holds the records after offset " + after);
  }
}
