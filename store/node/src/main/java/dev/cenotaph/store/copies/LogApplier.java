package dev.cenotaph.store.copies;

import dev.cenotaph.core.Loop;
import dev.cenotaph.store.log.ChangeSink;
import dev.cenotaph.store.log.Frame;
import dev.cenotaph.store.log.LogDamagedException;
import dev.cenotaph.store.log.LogReader;
import dev.cenotaph.store.log.WriteLog;
import dev.cenotaph.store.replication.OpenData;
import dev.cenotaph.store.replication.Replayer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Takes the committed part of a copy's own log through the gate into its engine. It stands aside
 * while the copy leads, since a primary applies its writes as they commit. Any thread may call, and
 * its state belongs to the apply loop.
 */
final class LogApplier {
  static final long UNKNOWN = -1;

  /** No client waits for a follower's engine, and larger batches cost it less. */
  private static final Duration GATHERING = Duration.ofMillis(100);

  /** Each batch takes a barrier and wakes three threads, however few its records. */
  private static final Duration CROWDED_GATHERING = Duration.ofMillis(300);

  /** An engine replays this many records in about a second. */
  private static final long READY_WITHIN_RECORDS = 200_000;

  /** A number of records would not do, since each may be a large blob. */
  private static final long OPENS_WITHIN_NANOS = Duration.ofSeconds(2).toNanos();

  private final Loop loop;
  private final WriteLog log;
  private final OpenData data;
  private final Replayer replayer;
  private final ChangeSink sink;
  private final CopyHost host;
  private final Consumer<LogDamagedException> damaged;
  private final AtomicBoolean scheduled = new AtomicBoolean();
  private volatile long primaryCommitted = UNKNOWN;
  private volatile long submitted;
  private volatile long applied;
  private volatile long gatheredAtNanos;
  private volatile boolean stopped;

  private @Nullable LogReader reader;
  private @Nullable HandOff handOff;
  private boolean standingAside;
  private boolean awaitingRoom;

  /** How far the primary had committed at a moment since the start. */
  private long goal = UNKNOWN;

  private long goalAtNanos;

  private record HandOff(long epochId, CompletableFuture<Void> done) {}

  /** What it applies records to. */
  record Target(OpenData data, ChangeSink sink, CopyHost host) {}

  LogApplier(Loop loop, WriteLog log, Target target, Consumer<LogDamagedException> damaged) {
    this.loop = loop;
    this.log = log;
    this.damaged = damaged;
    data = target.data();
    sink = target.sink();
    host = target.host();
    replayer = data.replayer();
    submitted = replayer.offset();
    applied = submitted;
    gatheredAtNanos = loop.nanos();
  }

  /** Whether the data has caught up once, and is neither far behind nor stuck now. */
  boolean isReady() {
    return data.opened() && primaryCommitted - applied < READY_WITHIN_RECORDS && !host.isStuck();
  }

  /** The engine holds the log up to here, unless the copy leads. */
  long applied() {
    return applied;
  }

  /**
   * Says that more may be committed.
   *
   * @param committed how far an active primary has committed, or {@link #UNKNOWN}
   */
  void advance(long committed) {
    primaryCommitted = committed;
    boolean due = log.committedOffset() > submitted || (committed != UNKNOWN && !data.opened());
    if (due && scheduled.compareAndSet(false, true)) {
      loop.schedule(
          Duration.ofNanos(Math.max(0, gatheredAtNanos - loop.nanos())),
          () -> {
            gatheredAtNanos =
                loop.nanos() + (host.isCrowded() ? CROWDED_GATHERING : GATHERING).toNanos();
            scheduled.set(false);
            step();
          });
    }
  }

  /** Applies all that is committed, has the data follow the copy's own epoch, and stands aside. */
  CompletableFuture<Void> handOff(long epochId) {
    var done = new CompletableFuture<Void>();
    loop.execute(
        () -> {
          handOff = new HandOff(epochId, done);
          step();
        });
    return done;
  }

  /** Goes on after the copy has led, and given the engine the log up to here. */
  void resume(long end) {
    loop.execute(
        () -> {
          if (standingAside && end > replayer.offset()) {
            replayer.skipTo(end);
            submitted = end;
            sink.apply(List.of(), end).thenRun(() -> applied = end);
          }
          standingAside = false;
          handOff = null;
          step();
        });
  }

  void stop() {
    stopped = true;
    loop.execute(this::closeReader);
  }

  private void step() {
    if (stopped || standingAside || awaitingRoom) {
      return;
    }
    try {
      List<Frame> frames = read();
      if (!frames.isEmpty()) {
        replay(frames);
      } else if (handOff != null) {
        standAside(handOff);
      } else {
        openIfNearPrimary();
      }
    } catch (LogDamagedException e) {
      stop();
      damaged.accept(e);
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot read the log", e);
    }
  }

  /** Under load the data never quite reaches the primary's, so it opens on what that had lately. */
  private void openIfNearPrimary() {
    long committed = primaryCommitted;
    if (committed == UNKNOWN || data.opened() || replayer.offset() < goal) {
      return;
    }
    if (replayer.offset() >= committed
        || (goal != UNKNOWN && loop.nanos() - goalAtNanos < OPENS_WITHIN_NANOS)) {
      replayer.applied().thenRun(data::open);
    } else {
      goal = committed;
      goalAtNanos = loop.nanos();
    }
  }

  private List<Frame> read() throws IOException {
    if (reader == null) {
      reader = log.readCommittedAfter(replayer.offset());
    }
    return reader.read();
  }

  private void replay(List<Frame> frames) throws IOException {
    long through = frames.get(frames.size() - 1).last();
    follow(log.lineage().writerOf(through));
    replayer.replay(frames, log.valueFiles());
    submitted = through;
    replayer.applied().thenRun(() -> applied = through);
    boolean more = reader != null && reader.behind();
    if (!more) {
      openIfNearPrimary();
    }
    awaitingRoom = true;
    // A step is a task of its own, because a future would swallow a disk's failure.
    replayer.room().thenRun(() -> loop.execute(() -> goOn(more)));
  }

  private void goOn(boolean more) {
    awaitingRoom = false;
    if (more || handOff != null) {
      step();
    } else {
      advance(primaryCommitted);
    }
  }

  private void standAside(HandOff asked) {
    standingAside = true;
    closeReader();
    follow(asked.epochId());
    long end = replayer.offset();
    replayer
        .applied()
        .thenCompose(all -> sink.apply(List.of(), end))
        .thenAccept(asked.done()::complete);
  }

  /** Only an epoch that has committed something is named, since no primary will drop that one. */
  private void follow(long epochId) {
    if (epochId != data.epochId()) {
      host.follow(log.lineage());
      data.followOn(epochId);
    }
  }

  private void closeReader() {
    if (reader != null) {
      reader.close();
      reader = null;
    }
  }
}
