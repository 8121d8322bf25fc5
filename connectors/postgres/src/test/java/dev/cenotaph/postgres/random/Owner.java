package dev.cenotaph.postgres.random;

import org.jspecify.annotations.Nullable;

/** One life of a subject. */
record Owner(int subject, long generation) {
  /** Whether the other is this life or an earlier one, which an erasure of this one covers. */
  boolean follows(@Nullable Owner other) {
    return other != null && other.subject == subject && other.generation <= generation;
  }

  @Override
  public String toString() {
    return generation + ":" + subject;
  }
}
