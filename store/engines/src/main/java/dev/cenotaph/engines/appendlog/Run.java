package dev.cenotaph.engines.appendlog;

import java.io.IOException;

/**
 * The {@link Place places} of one subject's successive records in one segment, all of the same
 * generation. It is never empty, and is for one thread.
 */
interface Run {
  int size();

  long place(int i) throws IOException;

  /** How many of the places are below this one. */
  default int countBelow(long place) throws IOException {
    if (place <= Place.FIRST) {
      return 0;
    }
    int low = 0;
    for (int high = size(); low < high; ) {
      int middle = (low + high) >>> 1;
      if (place(middle) < place) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
