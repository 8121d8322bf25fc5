package dev.cenotaph.protocol;

import static com.google.common.base.Preconditions.checkArgument;

/** The rule for the version of a stored JSON file. */
public final class Formats {
  private Formats() {}

  /** Throws {@link IllegalArgumentException} unless a file's version is the one that is known. */
  public static void check(int found, int known) {
    checkArgument(found == known, "this release reads format %s, not %s", known, found);
  }
}
