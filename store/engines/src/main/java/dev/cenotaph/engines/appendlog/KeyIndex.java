package dev.cenotaph.engines.appendlog;

import dev.cenotaph.engines.PackedPut;
import java.io.IOException;

/**
 * Finds a segment's records by subject and key. It leaves out the first few records of each {@link
 * Run}, which are as quick to read through, so small subjects cost it no time and no room.
 */
interface KeyIndex {
  int UNINDEXED_PER_RUN = 8;

  /** Receives a place, and says whether to go on. */
  interface Visitor {
    boolean visit(long place) throws IOException;
  }

  static int hash(long subjectHash, String key) {
    return Long.hashCode(subjectHash ^ Index.hash(key));
  }

  static int hash(long subjectHash, PackedPut put) {
    return Long.hashCode(subjectHash ^ Index.hash(put.bytes, put.keyAt, put.keyLength));
  }

  /** Visits the places that have this hash, newest first. Other keys may share it. */
  void visit(int hash, Visitor visitor) throws IOException;
}
