package dev.cenotaph.store.log;

import com.google.protobuf.ByteString;
import dev.cenotaph.participant.Tombstones;
import dev.cenotaph.store.v1.LogFrame;
import java.io.IOException;
import java.util.Objects;
import java.util.Set;

/**
 * The records of one group commit, still encoded.
 *
 * @param after the last offset of the frame before
 * @param fencePosition the highest at which any of the records was admitted
 */
public record Frame(long after, long last, long fencePosition, ByteString records) {
  public static Frame from(LogFrame sent) {
    return new Frame(sent.getAfter(), sent.getLast(), sent.getFencePosition(), sent.getRecords());
  }

  public LogFrame toMessage() {
    return LogFrame.newBuilder()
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
