package dev.cenotaph.store.data;

import dev.cenotaph.core.HistoryTag;
import dev.cenotaph.core.Io;
import dev.cenotaph.engines.Change;
import dev.cenotaph.engines.JournaledEngine;
import dev.cenotaph.participant.Tombstones;
import dev.cenotaph.store.log.Frame;
import dev.cenotaph.store.log.LogDamagedException;
import dev.cenotaph.store.log.RecordCodec;
import dev.cenotaph.store.log.ValueFiles;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import org.slf4j.LoggerFactory;

/**
 * Applies a log's frames to an engine that no gate guards, leaving out erased subjects' records.
 */
public final class RollForward {
  private RollForward() {}

  /**
   * The node's tombstones, if they include every erasure that the engine counts as swept. No sweep
   * would follow the records of one that they lacked.
   */
  public static Tombstones tombstonesFor(JournaledEngine engine, Optional<Tombstones> ofNode)
      throws IOException {
    return ofNode
        .filter(held -> held.position() >= HistoryTag.lastFence(engine.progress()))
        .orElseThrow(
            () ->
                new IOException(
                    "the node's copy of the fence log lacks erasures that those rows were swept of"));
  }

  /** Goes on until the frames end or are damaged, and gives the offset that it has reached. */
  public static long apply(
      JournaledEngine engine, Io.Call<List<Frame>> log, ValueFiles values, Tombstones tombstones)
      throws IOException {
    long end = engine.marker().offset();
    try {
      for (List<Frame> frames = log.call(); !frames.isEmpty(); frames = log.call()) {
        List<Change> changes = new ArrayList<>();
        for (Frame frame : frames) {
          RecordCodec.decode(frame.without(tombstones, new HashSet<>()), values, changes);
        }
        engine.apply(changes);
        end = frames.get(frames.size() - 1).last();
      }
    } catch (LogDamagedException e) {
      LoggerFactory.getLogger(RollForward.class)
          .error("The records after offset {} are lost: {}", end, e.getMessage());
    }
    return end;
  }
}
