package dev.cenotaph.authority.recovery;

import java.util.List;

/** A recovery's checks failed, and it has changed nothing. */
public final class RecoveryRefusedException extends RuntimeException {
  RecoveryRefusedException(String... reasons) {
    super("Nothing was changed, because:\n  " + String.join("\n  ", reasons));
  }

  static void throwIfAny(List<String> reasons) {
    if (!reasons.isEmpty()) {
      throw new RecoveryRefusedException(reasons.toArray(String[]::new));
    }
  }
}
