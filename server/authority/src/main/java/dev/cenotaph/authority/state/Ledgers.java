package dev.cenotaph.authority.state;

import dev.cenotaph.authority.hosting.GuardLedger;
import dev.cenotaph.authority.placement.CopyLedger;
import dev.cenotaph.authority.placement.ShardLedger;
import dev.cenotaph.authority.progress.InspectionLedger;
import dev.cenotaph.authority.progress.NodeLedger;
import dev.cenotaph.authority.progress.ProgressTable;
import dev.cenotaph.authority.state.v1.Intent;
import dev.cenotaph.authority.state.v1.Stamp;
import dev.cenotaph.authority.stores.DirectiveLedger;
import dev.cenotaph.core.FenceLog;

/** The parts of a {@link FenceState}, for the classes that apply its commands. */
public record Ledgers(
    FenceLog log,
    ProgressTable records,
    NodeLedger nodes,
    CopyLedger copies,
    ShardLedger shards,
    InspectionLedger inspections,
    DirectiveLedger orders,
    ControlLedger controls,
    GuardLedger guards,
    Revision revision) {

  /** Counts the changes that barriers must reflect. See {@link View#revision}. */
  public static final class Revision {
    private final FenceLog log;
    private long now;

    Revision(FenceLog log, long now) {
      this.log = log;
      this.now = now;
    }

    long now() {
      return now;
    }

    long next() {
      return ++now;
    }

    void leapTo(long number) {
      now = number;
    }

    /** Raises the revision, and records who did so and where the fence log ended. */
    public Stamp stamp(Intent intent) {
      return Stamp.newBuilder()
          .setIntent(intent)
          .setPosition(log.position())
          .setRevision(next())
          .build();
    }
  }
}
