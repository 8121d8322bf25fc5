package dev.cenotaph.store.log;

import java.io.IOException;

/** Part of the log that was once synced is missing or has changed. */
public final class LogDamagedException extends IOException {
  private static final long serialVersionUID = 1;

  LogDamagedException(String message) {
    super(message);
  }
}
