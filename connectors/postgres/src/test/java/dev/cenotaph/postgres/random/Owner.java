package dev.cenotaph.postgres.random;

/** One life of a subject. */
record Owner(int subject, long generation) {
  @Override
  public String toString() {
    return generation + ":" + subject;
  }
}
