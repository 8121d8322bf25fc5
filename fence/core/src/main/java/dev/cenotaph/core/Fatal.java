package dev.cenotaph.core;

import java.io.IOException;
import java.io.OutputStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Ends the process after a failed sync or a broken invariant, when carrying on could be wrong. */
public final class Fatal {
  private static final Logger LOG = LoggerFactory.getLogger(Fatal.class);
  private static final int EXIT_CODE = 70;

  /**
   * A watchdog command. Its input closes when this process exits. If that takes more than a second
   * after a line has come, or if it cannot start the program that waits, it kills this process.
   */
  private static final String KILLER =
      "read -r line || exit; trap 'kill -9 $PPID' EXIT; timeout 1 cat && trap - EXIT";

  private static @Nullable Process killer;

  private Fatal() {}

  /**
   * Starts the process that stands by for a halt, unless it is running. A node calls this as it
   * starts, since whatever makes it halt may leave it no file, memory or process id for that.
   */
  public static synchronized Process standBy() throws IOException {
    if (killer == null || !killer.isAlive()) {
      killer = new ProcessBuilder("/bin/sh", "-c", KILLER).start();
    }
    return killer;
  }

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
      OutputStream input = standBy().getOutputStream();
      input.write('\n');
      input.flush();
    } catch (IOException e) {
      LOG.warn("Nothing will kill this process if it cannot exit", e);
    } finally {
      Runtime.getRuntime().halt(exitCode);
    }
  }
}
