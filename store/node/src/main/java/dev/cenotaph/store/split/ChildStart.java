package dev.cenotaph.store.split;

import dev.cenotaph.engines.LogMarker;
import dev.cenotaph.protocol.shards.Cuts;
import dev.cenotaph.protocol.v1.Cut;
import dev.cenotaph.protocol.v1.LogMark;
import dev.cenotaph.store.log.Lineage;
import dev.cenotaph.store.log.LogFolder;
import dev.cenotaph.store.log.WriteLog;
import java.util.random.RandomGenerator;

/** Where every copy of a split's child begins: with its parent's lineage as far as the cut. */
public record ChildStart(Cut cut) {
  /** For the committed record at this offset, which the named node logged. */
  public static Cut cutAt(Lineage log, long offset, String node, RandomGenerator random) {
    return Cut.newBuilder()
        .setOffset(offset)
        .setEpochId(log.writerOf(offset))
        .setChildEpochId(WriteLog.newHistory(offset, random).logId())
        .setPrimary(node)
        .build();
  }

  /** What the child's data is labelled with. */
  public LogMarker marker() {
    LogMark start = Cuts.childStart(cut);
    return new LogMarker(start.getEpochId(), start.getOffset());
  }

  /** Whether the parent's history has the cut, as it does unless a loss was accepted. */
  private boolean isIn(Lineage parent) {
    return parent.includes(new LogMarker(cut.getEpochId(), cut.getOffset()));
  }

  /** Whether a parent's data that has got this far has the child's rows as they were at the cut. */
  public boolean isHeldBy(Lineage parent, LogMarker applied) {
    return isIn(parent)
        && parent.includes(applied)
        && applied.offset() >= cut.getOffset()
        && applied.offset() < marker().offset();
  }

  /** The parent's epochs lose their numbers, since the child counts its own from 1. */
  public Lineage inherit(Lineage parent) {
    return parent.until(cut.getOffset()).unnumbered();
  }

  public void createLog(LogFolder place, Lineage parent, RandomGenerator random) {
    WriteLog.create(place, marker(), inherit(parent), random);
  }
}
