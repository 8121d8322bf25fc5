package dev.cenotaph.engines;

import java.io.IOException;
import java.nio.file.Path;

/**
 * A file of the log, from which an engine may borrow values so as not to write them again. The
 * bytes of applied records are synced, and never change. What follows them may.
 */
public interface LogSegment {
  /** A file's name in an engine's folder. The log, which knows no paths, only passes it on. */
  record Name(Path file) {}

  /**
   * Gives the file another name, and says whether it has. From then on the log neither reuses it
   * nor cuts it short of those records.
   */
  boolean linkAs(Name link) throws IOException;
}
