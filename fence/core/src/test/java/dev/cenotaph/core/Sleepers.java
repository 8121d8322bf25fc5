package dev.cenotaph.core;

import java.util.stream.Stream;

/** Lets a test wait until the code has come to a safeguard, and not for a time that should do. */
public final class Sleepers {
  private Sleepers() {}

  /** Whether some thread sleeps or is parked within this method. */
  public static boolean anyIn(Class<?> type, String method) {
    return Thread.getAllStackTraces().values().stream()
        .filter(stack -> stack.length > 0 && stack[0].getMethodName().matches("sleep.*|park"))
        .flatMap(Stream::of)
        .anyMatch(
            at -> at.getClassName().equals(type.getName()) && at.getMethodName().equals(method));
  }
}
