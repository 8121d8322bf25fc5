package dev.cenotaph.protocol.shards;

import dev.cenotaph.protocol.v1.Cut;
import dev.cenotaph.protocol.v1.LogMark;

/** Where the log of a split's child begins. */
public final class Cuts {
  /** No split gives a store more. */
  public static final int MAX_SHARDS = 1024;

  /**
   * A child's files may have rows that its parent wrote after the cut, so its own offsets begin
   * this far beyond. Every split that a store can have, together, skips less than one accepted
   * loss.
   */
  private static final long OFFSETS_SKIPPED = 1L << 35;

  private Cuts() {}

  public static LogMark childStart(Cut cut) {
    return LogMark.newBuilder()
        .setEpochId(cut.getChildEpochId())
        .setOffset(cut.getOffset() + OFFSETS_SKIPPED)
        .build();
  }
}
