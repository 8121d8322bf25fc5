package dev.cenotaph.service;

import dev.cenotaph.gate.HubGate;

/** A write's subject, and the generation that it carries. */
record Claim(String subject, long generation) {
  static final long FIRST = 1;

  Claim {
    checked(subject);
    if (generation < 0) {
      throw new IllegalArgumentException("A generation cannot be negative");
    }
  }

  static String checked(String subject) {
    if (!HubGate.isSubject(subject)) {
      throw new IllegalArgumentException(
          "A subject's id is 1 to 128 printable ASCII characters, with no space");
    }
    return subject;
  }

  static boolean isTombstone(long generation) {
    return generation % 2 == 0;
  }
}
