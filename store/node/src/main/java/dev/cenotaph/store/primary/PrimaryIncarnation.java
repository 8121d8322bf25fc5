package dev.cenotaph.store.primary;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.MapMaker;
import dev.cenotaph.core.ThreadLoop;
import dev.cenotaph.engines.Change;
import dev.cenotaph.engines.LogMarker;
import dev.cenotaph.participant.Condition;
import dev.cenotaph.protocol.rpc.NetworkThread;
import dev.cenotaph.protocol.v1.LogMark;
import dev.cenotaph.protocol.v1.ShardState;
import dev.cenotaph.store.StoreStatus;
import dev.cenotaph.store.copies.CopyHost;
import dev.cenotaph.store.copies.CopyLog;
import dev.cenotaph.store.copies.CopyLoops;
import dev.cenotaph.store.data.Backup;
import dev.cenotaph.store.data.CopyContext;
import dev.cenotaph.store.data.StoreIncarnation;
import dev.cenotaph.store.log.GroupCommit;
import dev.cenotaph.store.log.JobIds;
import dev.cenotaph.store.log.Lineage;
import dev.cenotaph.store.log.LogEnvironment;
import dev.cenotaph.store.replication.NotPrimaryException;
import dev.cenotaph.store.replication.Recovery;
import dev.cenotaph.store.replication.Snapshot;
import dev.cenotaph.store.replication.StoredData;
import java.io.Closeable;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A copy's open data together with its log, on real threads, files and connections. Even if writes
 * are lost and it stays out, it sweeps and confirms erasures.
 */
final class PrimaryIncarnation implements CopyHost, Closeable {
  private final NetworkThread network = new NetworkThread("copy");
  private final ThreadLoop control = new ThreadLoop(network.executor());
  private final ThreadLoop feed = new ThreadLoop("copy-feed");
  private final ThreadLoop apply = new ThreadLoop("log-apply");
  private final LogThreads threads = new LogThreads();
  private final CopyContext context;
  private final CopyLog log;
  private final StoreIncarnation store;
  private final Acks acks = new Acks();
  private final Map<GroupCommit, Repeats> repeats = new MapMaker().weakKeys().makeMap();
  private final GrpcCopyLink link;
  private final Reseed reseed;
  private volatile boolean obsolete;

  PrimaryIncarnation(CopyContext context) throws IOException {
    Recovery.Result recovered =
        Recovery.recover(context.layout().writeLog(), new Folders(context), new SecureRandom());
    this.context = context;
    LogEnvironment env =
        threads.environment(context.tuning().segmentBytes(), context.logSyncNanos());
    log =
        new CopyLog(
            context.identity(), recovered, new CopyLoops(control, feed, apply, env), this::apply);
    store = new StoreIncarnation(context, new PrimaryFiles(context, log));
    link = new GrpcCopyLink(context, network, log::disconnected);
    reseed = new Reseed(context);
    log.start(new CopyLog.Links(store, store.fencing(), store.fencing().shard(), link, this));
  }

  @Override
  public void heard(ShardState state) {
    context.peers().learnOwn(state);
  }

  @Override
  public void follow(Lineage lineage) {
    context.data().keep(lineage);
    store.handOutJobs(new JobIds(lineage), this::deadLetter);
  }

  private CompletableFuture<Void> deadLetter(List<Long> jobs) {
    GroupCommit writer = log.writer();
    return writer == null
        ? CompletableFuture.failedFuture(new NotPrimaryException())
        : acks.deadLetter(jobs, writer);
  }

  @Override
  public void seed(String primary, Lineage lineage) {
    reseed.request(primary, lineage);
  }

  @Override
  public void wipe() {
    obsolete = true;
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

  /** The table of one epoch's writer, which lasts as long as that does. */
  Repeats repeats(GroupCommit writer) {
    return repeats.computeIfAbsent(writer, first -> new Repeats(store::storedWrites));
  }

  Reseed reseed() {
    return reseed;
  }

  /** Whether its disk is written off, and the shard does without it. */
  boolean isObsolete() {
    return obsolete;
  }

  CopyLog log() {
    return log;
  }

  @Nullable String notServing() {
    if (log.loss() != null) {
      return log.loss();
    }
    if (reseed.underWay()) {
      return "It is being rebuilt from another copy";
    }
    if (!log.awaitsAuthority() && log.primary() == null) {
      return "Its shard has no primary" + (log.gap() == null ? "" : ". " + log.gap());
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
    reseed.close();
    link.close();
    control.close();
    feed.close();
    apply.close();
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
