package dev.cenotaph.core;

import org.slf4j.LoggerFactory;

/** Ends the process after a failed sync or a broken invariant, when carrying on could be wrong. */
public final class Fatal {
  private static final int EXIT_CODE = 70;

  private Fatal() {}

  public static void halt(String why, Throwable cause) {
    try {
      LoggerFactory.getLogger(Fatal.class).error("{}. Stopping.", why, cause);
    } finally {
      Runtime.getRuntime().halt(EXIT_CODE);
    }
  }
}
