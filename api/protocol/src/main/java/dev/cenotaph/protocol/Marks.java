package dev.cenotaph.protocol;

import dev.cenotaph.protocol.v1.LogMark;

/** What store nodes and the authority agree on about a {@link LogMark}. */
public final class Marks {
  private Marks() {}

  /** The last offset of the mark's epoch that may have been confirmed on the strength of it. */
  public static long reach(LogMark mark) {
    return Math.max(mark.getOffset(), mark.getWritten());
  }

  /** All that two marks of one epoch say between them, without any fields of a later release. */
  public static LogMark joined(LogMark one, LogMark other) {
    long offset = Math.max(one.getOffset(), other.getOffset());
    long reach = Math.max(reach(one), reach(other));
    return LogMark.newBuilder()
        .setEpochId(other.getEpochId())
        .setEpoch(other.getEpoch())
        .setOffset(offset)
        .setWritten(reach > offset ? reach : 0)
        .build();
  }
}
