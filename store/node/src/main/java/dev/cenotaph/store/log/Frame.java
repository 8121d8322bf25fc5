package dev.cenotaph.store.log;

import com.google.protobuf.ByteString;
import dev.cenotaph.engines.LogSegment;
import dev.cenotaph.participant.Tombstones;
import dev.cenotaph.store.v1.LogFrame;
import java.io.IOException;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The records of one group commit, still encoded.
 *
 * @param after the last offset of the frame before
 * @param fencePosition the highest at which any of the records was admitted
 * @param lowestFencePosition the lowest at which any was, or {@link Long#MAX_VALUE} if none needed
 *     the gate. A log's files do not keep it, so it may be {@link #UNKNOWN}.
 * @param stored where this node has synced just these records, if it is known
 */
public record Frame(
    long after,
    long last,
    long fencePosition,
    ByteString records,
    long lowestFencePosition,
    @Nullable Stored stored) {
  public static final long UNKNOWN = -1;

  /** A segment, and the position of a frame's first record in it. */
  public record Stored(LogSegment segment, long position) {}

  public Frame(
      long after, long last, long fencePosition, ByteString records, long lowestFencePosition) {
    this(after, last, fencePosition, records, lowestFencePosition, null);
  }

  public Frame(long after, long last, long fencePosition, ByteString records) {
    this(after, last, fencePosition, records, UNKNOWN);
  }

  public static Frame from(LogFrame sent) {
    return new Frame(
        sent.getAfter(),
        sent.getLast(),
        sent.getFencePosition(),
        sent.getRecords(),
        sent.hasLowestFencePosition() ? sent.getLowestFencePosition() : UNKNOWN);
  }

  Frame storedAt(Stored place) {
    return new Frame(after, last, fencePosition, records, lowestFencePosition, place);
  }

  public LogFrame toMessage() {
    return LogFrame.newBuilder()
        .setLowestFencePosition(lowestFencePosition)
        .setAfter(after)
        .setLast(last)
        .setFencePosition(fencePosition)
        .setRecords(records)
        .build();
  }

  /**
   * The frame without the records that tombstones cover.
   *
   * @param withSideFile gains the offsets of the other records that have a side file
   */
  public Frame without(Tombstones tombstones, Set<Long> withSideFile) throws IOException {
    return Objects.requireNonNullElse(RecordCodec.without(this, tombstones, withSideFile), this);
  }
}
