package dev.cenotaph.core;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

/** Marks the check of a bug that is still open, and is in docs/known-issues.md. */
public final class KnownBug {
  private KnownBug() {}

  /**
   * Expects {@code rightBehaviour} to fail an assertion. The set-up belongs outside it, so that a
   * failure for any other reason fails the test. So does a fix, until this mark is removed.
   *
   * @param id the start of the name of the bug's file in {@code journal/bugs}
   */
  public static void expectedToFail(String id, Check rightBehaviour) {
    assertThatThrownBy(
            rightBehaviour::run, "%s no longer shows: remove its mark and its known issue", id)
        .isInstanceOf(AssertionError.class);
  }

  /** Asserts what the product should do. */
  @FunctionalInterface
  public interface Check {
    void run() throws Exception;
  }
}
