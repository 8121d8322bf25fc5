package dev.cenotaph.simulation.store;

import com.google.common.collect.Iterables;
import dev.cenotaph.core.Io;
import dev.cenotaph.core.Positions;
import dev.cenotaph.engines.Change;
import dev.cenotaph.engines.LogMarker;
import dev.cenotaph.participant.Participant;
import dev.cenotaph.participant.Throttle;
import dev.cenotaph.participant.Tombstones;
import dev.cenotaph.protocol.v1.LogMark;
import dev.cenotaph.simulation.world.Promise;
import dev.cenotaph.simulation.world.SimLoop;
import dev.cenotaph.simulation.world.SimProcess;
import dev.cenotaph.simulation.world.World;
import dev.cenotaph.store.Write;
import dev.cenotaph.store.copies.CopyLog;
import dev.cenotaph.store.copies.CopyLoops;
import dev.cenotaph.store.log.Frame;
import dev.cenotaph.store.log.GroupCommit;
import dev.cenotaph.store.log.LogEnvironment;
import dev.cenotaph.store.log.LogFolder;
import dev.cenotaph.store.log.LogReader;
import dev.cenotaph.store.log.RecordCodec;
import dev.cenotaph.store.log.WriteLog;
import dev.cenotaph.store.replication.FeedStream;
import dev.cenotaph.store.replication.LogFeed;
import dev.cenotaph.store.replication.LogRegistry;
import dev.cenotaph.store.replication.Recovery;
import dev.cenotaph.store.replication.ReplicationException;
import dev.cenotaph.store.replication.Retention;
import dev.cenotaph.store.replication.Snapshot;
import dev.cenotaph.store.writable.Repeats;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/** The production log of a copy, alone or one of three, on a simulated disk, loops and network. */
final class SimPrimary implements SimRole {
  static final String WRITES = "writes";
  private static final String PURGED = "purged";

  private final World world;
  private final StoreProcess process;
  private final StoreHost host;
  private final StoreDisks disks;
  private final SimValues values;
  private final SimLoop logLoop;
  private final SimLoop feedLoop;
  private final Recovery.Result recovered;
  private final SimCopyHost around;
  private final WriteLog opened;
  private final long mustReach;
  private CopyLog log;
  private GroupCommit writer;
  private Repeats repeats;
  private SimData data;
  private Participant participant;
  private boolean served;
  private long trimmedTo;

  /** Recovers the disks, which may replace the data folder. */
  SimPrimary(World world, StoreProcess process) {
    this.world = world;
    this.process = process;
    host = process.host();
    disks = process.disks();
    values = new SimValues(() -> disks.log.folder(WRITES).folder(LogFolder.VALUES));
    SimProcess running = process.inbox().process();
    logLoop = running.loop("log");
    feedLoop = running.loop("feed");
    mustReach = host.logs().recordedOffset();
    SimSeedSwap.finishAtStart(world, host, disks);
    DataFolder before = disks.data;
    recovered =
        Io.call(
            () ->
                Recovery.recover(new LogFolder(disks.log, WRITES, values), disks, world.random()));
    if (!disks.marker().equals(before.marker())) {
      world.note("state: primary restores its newest backup", host, disks.marker());
    }
    opened = recovered instanceof Recovery.Ready ready ? ready.log() : null;
    world.require(
        opened != null || !disks.justRebuilt,
        Promise.SOUND_LOG_SERVES,
        "%s has lost its log to a crash while it was rebuilt",
        host);
    disks.justRebuilt = false;
    around = new SimCopyHost(world, process);
    trimmedTo = opened == null ? 0 : opened.startOffset();
    host.shard().ifPresent(shard -> disks.log.delaySyncs(logLoop, this::awaitDisk));
    SimLoop aside = logLoop.process().loop("slow-sync");
    disks.log.syncAsideOn(sync -> aside.schedule(syncTime(), sync));
  }

  private Duration syncTime() {
    return host.ailments().slowLog ? world.between(50, 900) : world.between(0.1, 5);
  }

  /** A long wait inside another task's would slow that one's disk too, so it comes afterwards. */
  private void awaitDisk() {
    if (world.running() != logLoop) {
      return;
    }
    Duration time = syncTime();
    if (host.ailments().slowLog && world.anyTaskWaits()) {
      logLoop.pause(time);
    } else {
      logLoop.block(time);
    }
  }

  @Override
  public SimValues values() {
    return values;
  }

  @Override
  public void begin(SimData open) {
    data = open;
    SimLoop preparer = logLoop.process().loop("log-prepare");
    SimLoop control = logLoop.process().loop("control");
    var env =
        new LogEnvironment(
            control, logLoop, preparer, world.random(), host.logs().sizes(), nanos -> {});
    SimProcess running = logLoop.process();
    var loops = new CopyLoops(control, running.loop("copy-feed"), running.loop("log-apply"), env);
    log = Io.call(() -> new CopyLog(host.identity(), recovered, loops, this::synced));
    host.shard().ifPresent(shard -> shard.observer().opened(host, log.log() != null));
  }

  @Override
  public void start(SimData open, Participant started) {
    participant = started;
    log.start(
        new CopyLog.Links(open, new Registry(), around.watching(started.shard()), around, around));
  }

  @Override
  public void maintain() {
    if (around.swapInSeed()) {
      return;
    }
    // A copy of a raised store may think itself alone, until it hears the shard's state.
    boolean alone = host.shard().map(shard -> shard.state().getInSyncCount() == 1).orElse(true);
    if (alone && log.loss() != null && !process.abandoned() && world.chance(0.3)) {
      world.note("state: primary stays out", host, log.loss());
      host.logs().repair(log.loss(), participant.logMarks().atStart().getNow(null));
    } else if (data.opened() && log.log() != null && !logLoop.inTask() && world.chance(0.3)) {
      Retention retention = host.logs().retention();
      List<Snapshot> backups = disks.backups.stream().map(DataFolder::snapshot).toList();
      retention.trim(opened, backups, data.checkpointOffset());
      if (opened.startOffset() > trimmedTo) {
        trimmedTo = opened.startOffset();
        world.note("state: log trimmed", host, trimmedTo);
      }
      if (retention.backupIsDue(opened, backups)) {
        data.backUp();
      }
    }
  }

  /** To be called after every event, so that it sees the moment at which the node opens. */
  void checkOpening() {
    if (!served && host.shard().isEmpty() && data != null && data.opened()) {
      served = true;
      world.require(
          opened.durableOffset() >= mustReach,
          Promise.SHORT_LOG_STAYS_OUT,
          "%s serves a log that ends at %d, though the authority had recorded %d",
          host,
          opened.durableOffset(),
          mustReach);
      if (!process.abandoned()) {
        host.logs().forgetCopy();
      }
    }
  }

  /** The log, if it could be opened, whatever has been found out about it since. */
  Optional<WriteLog> log() {
    return Optional.ofNullable(opened);
  }

  /** Every row of which the log's files hold anything. */
  Stream<Row> rowsInFiles() {
    if (!logLoop.inTask()) {
      checkReadable();
    }
    return disks.log.allContents().flatMap(SimValues::spelledIn);
  }

  private void checkReadable() {
    List<Change> records = new ArrayList<>();
    try (LogReader reader = opened.readAfter(opened.startOffset())) {
      for (List<Frame> frames = reader.read(); !frames.isEmpty(); frames = reader.read()) {
        for (Frame frame : frames) {
          RecordCodec.decode(frame, opened.valueFiles(), records);
        }
      }
    } catch (IOException e) {
      world.require(false, Promise.NO_WRITE_IS_LOST, "%s cannot read its log: %s", host, e);
    }
  }

  CopyLog copyLog() {
    return log;
  }

  @Override
  public CompletableFuture<Void> confirmPrimary() {
    return log.confirmPrimary();
  }

  CompletableFuture<List<Verdict>> write(List<Write> writes, Runnable admitted) {
    if (writer != log.writer()) {
      writer = log.writer();
      repeats = new Repeats(process.engine().stamps()::copy, process.ownership());
    }
    var batch =
        new SimWrites(
            world,
            process,
            writes,
            writer,
            repeats,
            () -> {
              admitted.run();
              if (host.shard().isEmpty()) {
                // A lone copy's syncs take no time, so the wait for the disk comes before them.
                logLoop.pause(world.between(0.2, 20));
              }
            });
    if (writer == null || writer.isClosed()) {
      batch.turnAway(writes, "The node has lost its log, or does not lead");
    } else {
      participant.gate().write(batch);
    }
    return batch.answer();
  }

  LogFeed feed(LogMarker from, FeedStream out) {
    return new LogFeed(log, from, feedLoop, out);
  }

  /** The backup that a replica at this position gets. */
  DataFolder seed(LogMarker from) throws ReplicationException {
    if (!LogFeed.canSeed(log.forReplicas(), from, disks.newestBackup())) {
      data.backUp();
    }
    return Iterables.getLast(disks.backups).asSeed();
  }

  @Override
  public void awaitApplied() {
    BooleanSupplier applied = log.tailApplied();
    var throttle = new Impatient();
    while (!applied.getAsBoolean() || around.holdsSeed()) {
      throttle.pause();
    }
  }

  @Override
  public void purge(Positions swept, Tombstones tombstones) throws IOException {
    if (log.log() == null || logLoop.inTask()) {
      throw new IOException("The log is lost, or a sync holds its lock");
    }
    opened.purge(data.checkpointOffset(), tombstones, new Impatient());
    disks.log.folder(WRITES).replace(PURGED, swept.toMessage().toByteArray());
  }

  @Override
  public Positions purgedOf(Positions inData) {
    byte[] mark =
        opened == null || around.holdsSeed() ? null : disks.log.folder(WRITES).contents(PURGED);
    return mark == null
        ? Positions.NONE
        : inData.intersect(
            Positions.from(
                Io.call(() -> Positions.NONE.toMessage().getParserForType().parseFrom(mark))));
  }

  private CompletableFuture<Void> synced(List<Change> changes, long through) {
    changes.stream().filter(Change.Put.class::isInstance).forEach(host::committed);
    return data.applier().apply(changes, through);
  }

  /** A purge that would hold up another task, or has waited long, gives up and is tried again. */
  private final class Impatient implements Throttle {
    private int pausesLeft = 30;
    private boolean dawdles = world.chance(0.3);

    @Override
    public void rest() {
      if (dawdles && host.shard().isPresent() && !world.anyTaskWaits() && world.chance(0.1)) {
        dawdles = false;
        world.running().block(world.between(1, 1500));
      }
    }

    @Override
    public void pause() {
      if (world.anyTaskWaits() || pausesLeft-- == 0) {
        throw new UncheckedIOException(new IOException("The purge has waited for too long"));
      }
      world.running().block(Duration.ofMillis(10));
    }
  }

  private final class Registry implements LogRegistry {
    @Override
    public CompletableFuture<Optional<LogMark>> recordedLog() {
      return participant.logMarks().atStart();
    }

    @Override
    public CompletableFuture<Void> recordLog(LogMark mark) {
      return participant.logMarks().record(mark).thenRun(() -> host.logs().recorded(mark));
    }

    @Override
    public long incarnation() {
      return process.incarnation();
    }
  }
}
