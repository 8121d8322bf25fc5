package dev.cenotaph.simulation.store;

import dev.cenotaph.engines.Change;
import dev.cenotaph.engines.LogMarker;
import dev.cenotaph.participant.Participant;
import dev.cenotaph.simulation.world.Promise;
import dev.cenotaph.simulation.world.SimLoop;
import dev.cenotaph.simulation.world.World;
import dev.cenotaph.store.replication.Applier;
import dev.cenotaph.store.replication.OpenData;
import dev.cenotaph.store.replication.Replayer;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/** A {@link SimEngine} behind the production applier and replayer. */
final class SimData implements OpenData {
  private final World world;
  private final SimEngine engine;
  private final StoreDisks disks;
  private final SimValues values;
  private final Consumer<Change> observer;
  private final Applier applier;
  private Participant participant;
  private Replayer replayer;
  private long epochId;
  private boolean opened;

  SimData(
      World world,
      SimEngine engine,
      StoreDisks disks,
      SimLoop engineLoop,
      SimValues values,
      Consumer<Change> observer) {
    this.world = world;
    this.observer = observer;
    this.engine = engine;
    this.disks = disks;
    this.values = values;
    epochId = disks.marker().logId();
    applier = new Applier(this::apply, engineLoop, disks.marker().offset(), () -> {});
  }

  void attach(Participant started) {
    participant = started;
    var counts = new Replayer.Counts(new AtomicLong(), new AtomicLong());
    replayer =
        new Replayer(
            started.gate(),
            (changes, through) -> {
              if (counts.refused().getAndSet(0) > 0) {
                world.count("state: replay refuses records");
              }
              return applier.apply(changes, through);
            },
            counts,
            applier.offset());
  }

  Applier applier() {
    return applier;
  }

  DataFolder snapshot() {
    return engine.snapshot(applied());
  }

  /** Takes a backup that the node itself keeps. */
  DataFolder backUp() {
    DataFolder backup = snapshot();
    disks.keep(backup);
    return backup;
  }

  @Override
  public Replayer replayer() {
    return replayer;
  }

  @Override
  public long epochId() {
    return epochId;
  }

  @Override
  public void follow(long nextEpochId) {
    if (nextEpochId != epochId) {
      epochId = nextEpochId;
      checkpoint();
    }
  }

  @Override
  public void followOn(long nextEpochId) {
    epochId = nextEpochId;
    disks.data = disks.data.at(new LogMarker(epochId, checkpointOffset()));
  }

  @Override
  public long checkpointOffset() {
    return disks.marker().offset();
  }

  @Override
  public void checkpoint() {
    engine.checkpoint(applied());
  }

  @Override
  public void open() {
    opened = true;
    participant.open();
  }

  @Override
  public boolean opened() {
    return opened;
  }

  private LogMarker applied() {
    return new LogMarker(epochId, applier.offset());
  }

  private void apply(List<Change> changes) {
    for (Change change : changes) {
      if (change.stamp() != null) {
        engine.stamps().add(change.stamp());
      }
      if (change instanceof Change.Blank) {
        continue;
      }
      observer.accept(change);
      Row row = SimValues.row(change);
      Row spelled = values.spelled(change);
      world.require(
          row.equals(spelled) && !engine.rows().containsEntry(row.subject(), row),
          Promise.RECORD_IS_APPLIED_ONCE,
          "%s is applied again, or with the value of %s",
          row,
          spelled);
      engine.apply(List.of(row));
    }
  }
}
