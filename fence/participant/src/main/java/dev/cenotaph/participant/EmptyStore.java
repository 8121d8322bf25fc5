package dev.cenotaph.participant;

import java.io.IOException;

/** Tells a store that has no row, at a bounded cost. */
final class EmptyStore {
  /** A store whose scan has not ended after this many stretches is not taken to be empty. */
  private static final int EMPTY_STRETCHES = 64;

  private EmptyStore() {}

  static boolean holdsNoRow(RowScan scan) throws IOException {
    RowScan.Stretch stretch = scan.scan("", 1);
    for (int i = 1; i < EMPTY_STRETCHES && stretch.rows().isEmpty(); i++) {
      if (stretch.next().isEmpty()) {
        return true;
      }
      stretch = scan.scan(stretch.next(), 1);
    }
    return false;
  }
}
