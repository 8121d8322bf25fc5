package dev.cenotaph.protocol;

/**
 * What a generation means. A subject starts live at 1, and erasing and reopening each add one, so
 * the even generations are the tombstones.
 */
public final class Generations {
  /** The generation of a subject that has never been erased. */
  public static final long FIRST = 1;

  /** The generation that a subject's first erasure gives it. */
  public static final long FIRST_TOMBSTONE = 2;

  /** Stands for the generation of a write that carried none. */
  public static final long MISSING = 0;

  private Generations() {}

  public static boolean isTombstone(long generation) {
    return generation % 2 == 0;
  }

  /** The highest generation whose rows must be gone while a subject is at {@code current}. */
  public static long deadThrough(long current) {
    return isTombstone(current) ? Long.MAX_VALUE : current - 1;
  }
}
