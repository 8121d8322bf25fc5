package dev.cenotaph.authority.state;

import dev.cenotaph.authority.state.v1.Intent;
import dev.cenotaph.authority.state.v1.Stamp;
import dev.cenotaph.core.FenceLog;

/** The parts of a {@link FenceState}, for the classes that apply its commands. */
record Ledgers(
    FenceLog log,
    ProgressTable records,
    NodeLedger nodes,
    CopyLedger copies,
    ShardLedger shards,
    InspectionLedger inspections,
    DirectiveLedger orders,
    ControlLedger controls,
    Revision revision) {

  /** Counts the changes that barriers must reflect. See {@link View#revision}. */
  static final class Revision {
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
    Stamp stamp(Intent intent) {
      return Stamp.newBuilder()
          .setIntent(intent)
          .setPosition(log.position())
          .setRevision(next())
          .build();
    }
  }
}
