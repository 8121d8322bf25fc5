package dev.cenotaph.authority.service;

import dev.cenotaph.authority.state.View;
import java.util.Optional;

/** This node cannot answer now. A change may or may not take effect. */
public final class UnavailableException extends RuntimeException {
  public UnavailableException(String message) {
    super(message);
  }

  public UnavailableException(String message, Throwable cause) {
    super(message, cause);
  }

  public static UnavailableException callerLeft() {
    return new UnavailableException(
        "The caller hung up, so the call was dropped. Keep the connection open for the answer");
  }

  /** Gives the state, unless it is known to be from old disks, and so may lack erasures. */
  public static View unlessRolledBack(View view) {
    Optional<String> why = view.controls().holds().rollback();
    if (why.isPresent()) {
      throw new UnavailableException(why.get());
    }
    return view;
  }

  static UnavailableException tooMany(String what) {
    return new UnavailableException("Too many " + what + " are waiting on this authority node");
  }
}
