package dev.cenotaph.core;

import java.io.IOException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Ends the process after a failed sync or a broken invariant, when carrying on could be wrong. */
public final class Fatal {
  private static final Logger LOG = LoggerFactory.getLogger(Fatal.class);
  private static final int EXIT_CODE = 70;

  /**
   * A watchdog command. Its input closes when this process exits, and if that takes more than a
   * second, it kills this process.
   */
  private static final String KILLER = "timeout 1 cat || kill -9 $PPID";

  private Fatal() {}

  public static void halt(String why, Throwable cause) {
    try {
      LOG.error("{}. Stopping.", why, cause);
    } finally {
      halt(EXIT_CODE);
    }
  }

  /**
   * Ends the process with no shutdown hooks. Even that runs native exit handlers, and RocksDB's
   * waits for its compactions, which may be waiting for the stopped JVM. No thread of ours runs by
   * then, so another process must stand by.
   */
  public static void halt(int exitCode) {
    try {
      new ProcessBuilder("/bin/sh", "-c", KILLER).start();
    } catch (IOException e) {
      LOG.warn("Nothing will kill this process if it cannot exit", e);
    } finally {
      Runtime.getRuntime().halt(exitCode);
    }
  }
}
