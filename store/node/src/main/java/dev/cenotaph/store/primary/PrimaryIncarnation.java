package dev.cenotaph.store.primary;

import static com.google.common.base.Preconditions.checkState;

import dev.cenotaph.core.ThreadLoop;
import dev.cenotaph.engines.Change;
import dev.cenotaph.engines.LogMarker;
import dev.cenotaph.participant.Condition;
import dev.cenotaph.protocol.v1.LogMark;
import dev.cenotaph.store.StoreStatus;
import dev.cenotaph.store.data.Backup;
import dev.cenotaph.store.data.CopyContext;
import dev.cenotaph.store.data.StoreIncarnation;
import dev.cenotaph.store.log.JobIds;
import dev.cenotaph.store.log.WriteLog;
import dev.cenotaph.store.replication.PrimaryLog;
import dev.cenotaph.store.replication.Recovery;
import dev.cenotaph.store.replication.Snapshot;
import dev.cenotaph.store.replication.StoredData;
import java.io.Closeable;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A primary's open data together with its log, on real threads and files. Even if writes are lost
 * and it stays out, it sweeps and confirms erasures.
 */
final class PrimaryIncarnation implements Closeable {
  private final ThreadLoop startLoop = new ThreadLoop("log-start");
  private final LogThreads threads = new LogThreads();
  private final PrimaryLog log;
  private final StoreIncarnation store;
  private final Acks acks = new Acks();
  private final Repeats repeats;

  PrimaryIncarnation(CopyContext context) throws IOException {
    Recovery.Result recovered =
        Recovery.recover(context.layout().writeLog(), new Folders(context), new SecureRandom());
    log = new PrimaryLog(recovered, startLoop, context.identity().store().shards());
    log.begin(
        this::apply, threads.environment(context.tuning().segmentBytes(), context.logSyncNanos()));
    store = new StoreIncarnation(context, new PrimaryFiles(context, log::sound));
    WriteLog sound = log.sound();
    if (sound != null) {
      context.data().keep(sound.lineage());
      store.handOutJobs(new JobIds(sound.lineage()), jobs -> acks.deadLetter(jobs, sound));
    }
    repeats = new Repeats(store::storedWrites);
    log.start(store, store.fencing());
  }

  private CompletableFuture<Void> apply(List<Change> changes, long through) {
    return store.applier().apply(changes, through);
  }

  StoreIncarnation store() {
    return store;
  }

  Acks acks() {
    return acks;
  }

  Repeats repeats() {
    return repeats;
  }

  PrimaryLog log() {
    return log;
  }

  @Nullable String notServing() {
    if (log.loss() != null) {
      return log.loss();
    }
    return log.awaitsAuthority() && store.fencing().condition() == Condition.STARTING
        ? StoreStatus.AWAITING_AUTHORITY
        : store.notServing();
  }

  /** How far the authority knows this node's log to have reached before this start. */
  long recordedOffset() {
    CompletableFuture<Optional<LogMark>> recorded = store.fencing().recordedLog();
    checkState(
        recorded.isDone(),
        "The node has yet to hear from the authority what it has lost; try again");
    return recorded.join().map(LogMark::getOffset).orElse(0L);
  }

  @Override
  public void close() throws IOException {
    log.stop().join();
    startLoop.close();
    try (log;
        threads) {
      store.close();
    }
  }

  private record Folders(CopyContext context) implements StoredData {
    @Override
    public LogMarker marker() throws IOException {
      return context.data().marker();
    }

    @Override
    public Optional<Snapshot> newestBackup() {
      return context.backups().newest().map(Backup::snapshot);
    }

    @Override
    public void restoreNewestBackup() throws IOException {
      context.data().restore(context.backups().newest().orElseThrow());
    }
  }
}
