package dev.cenotaph.store;

import com.google.common.base.Joiner;
import dev.cenotaph.core.Io;
import dev.cenotaph.core.ThreadLoop;
import dev.cenotaph.engines.StoredRow;
import dev.cenotaph.participant.Condition;
import dev.cenotaph.participant.GateClosedException;
import dev.cenotaph.protocol.Limits;
import dev.cenotaph.protocol.config.NodeSpec;
import dev.cenotaph.protocol.config.StoreKind;
import dev.cenotaph.protocol.config.StoreSpec;
import dev.cenotaph.protocol.v1.FenceCopyReply;
import dev.cenotaph.protocol.v1.LogMark;
import dev.cenotaph.protocol.v1.SplitPhase;
import dev.cenotaph.protocol.v1.TurnedAway;
import dev.cenotaph.store.data.Answers;
import dev.cenotaph.store.data.Backup;
import dev.cenotaph.store.data.CopyContext;
import dev.cenotaph.store.data.DiskId;
import dev.cenotaph.store.data.Fencing;
import dev.cenotaph.store.data.NodeRole;
import dev.cenotaph.store.data.Peers;
import dev.cenotaph.store.data.RowDamage;
import dev.cenotaph.store.data.Scrubber;
import dev.cenotaph.store.data.StagedUpload;
import dev.cenotaph.store.replication.NotPrimaryException;
import dev.cenotaph.store.split.CopySplit;
import dev.cenotaph.store.split.Portion;
import dev.cenotaph.store.split.SplitHost;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One copy of one shard, with its own participant, engine, log and backups. */
public final class ShardCopy implements Store, Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(ShardCopy.class);
  private static final Duration UPKEEP_INTERVAL = Duration.ofMillis(250);
  private static final Duration CROWDED_INTERVAL = Duration.ofSeconds(1);
  private static final Duration RESTING_INTERVAL = Duration.ofSeconds(2);
  private static final Duration UPKEEP_RETRY = Duration.ofSeconds(30);
  private static final CompletableFuture<Void> NOW = CompletableFuture.completedFuture(null);

  /** A take waits for this inside the gate, where it holds up the sweeps of later erasures. */
  private static final Duration CONFIRM_DEADLINE = Duration.ofSeconds(5);

  private final ThreadLoop upkeep;
  private final CopyContext context;
  private final StoreSpec spec;
  private final Scrubber scrubber;
  private final NodeRole role;
  private final CopySplit split;
  private @Nullable CompletableFuture<BackupInfo> nextBackup;
  private List<Backup> scrubbedFor = List.of();
  private boolean scrubbing;
  private long lastOffset = -1;
  private Duration interval = UPKEEP_INTERVAL;
  private volatile @Nullable String keptBecause;

  /** It closes the role and the context's upkeep thread. */
  ShardCopy(CopyContext context, NodeRole role, ThreadLoop upkeep, SplitHost node) {
    this.context = context;
    this.role = role;
    this.upkeep = upkeep;
    spec = context.identity().store();
    scrubber = new Scrubber(context);
    split = new CopySplit(context, role, node);
    upkeep.schedule(UPKEEP_INTERVAL, this::maintain);
    upkeep.schedule(UPKEEP_INTERVAL, this::watch);
  }

  @Override
  public int shard() {
    return context.identity().shard();
  }

  @Override
  public Portion portion() {
    return context.ownership().portion();
  }

  @Override
  public List<Long> inherited(List<Long> jobIds) {
    return role.inherited(jobIds);
  }

  @Override
  public boolean leads() {
    return context.identity().node().equals(role.primary());
  }

  /**
   * The other node that leads. The map may be ahead of the copy. A copy that has won turns calls
   * away until it serves, and must not send them to itself.
   */
  @Nullable NodeSpec primary() {
    Peers peers = context.peers();
    String name = role.loss() == null ? role.primary() : null;
    if (name == null) {
      name = peers.primaryOf(spec.name(), shard());
    }
    return name == null || name.equals(context.identity().node())
        ? null
        : peers.node(name).orElse(null);
  }

  @Override
  public ShardWriter writer() {
    ShardWriter writer = role.writer();
    return (writes, outcomes) -> {
      String loss = role.loss();
      if (loss == null) {
        writer.write(writes, outcomes);
      } else {
        new Answers(outcomes).turnAway(writes, TurnedAway.Cause.NOT_PRIMARY, loss);
      }
    };
  }

  @Override
  public void recall(LogMark told) {
    role.recall(told);
  }

  @Override
  public LogMark confirmed() {
    return role.confirmed();
  }

  @Override
  public Upload upload(String subject, long generation) {
    return role.upload(
        new StagedUpload(
            context.staging(),
            subject,
            generation,
            spec.kind() == StoreKind.BLOB ? Limits.BLOB_BYTES : Limits.VALUE_BYTES));
  }

  @Override
  public <T> CompletableFuture<T> read(Query<T> query, BooleanSupplier wanted) {
    return role.incarnation().read(confirmPrimary(), unlessOut(query), wanted);
  }

  @Override
  public CompletableFuture<?> passGate() {
    CompletableFuture<Void> leading =
        leads() ? CompletableFuture.completedFuture(null) : confirmPrimary();
    return role.incarnation().pass(leading).thenRun(this::requireNotOut);
  }

  @Override
  public CompletableFuture<long[]> count(List<String> subjects, BooleanSupplier wanted) {
    String loss = role.loss();
    return loss != null
        ? CompletableFuture.failedFuture(out(loss))
        : role.incarnation().read(NOW, unlessOut(Store.counting(subjects)), wanted);
  }

  private <T> Query<T> unlessOut(Query<T> query) {
    return (engine, filter, budget) -> {
      requireNotOut();
      return query.run(engine, filter, budget);
    };
  }

  /** The barrier that lets a call through may be the one that tells of a write-off. */
  private void requireNotOut() {
    String loss = role.loss();
    if (loss != null) {
      throw out(loss);
    }
  }

  @Override
  public CompletableFuture<List<StoredRow>> take(
      int max, Duration visibility, Duration wait, BooleanSupplier hasRoom) {
    if (spec.kind() != StoreKind.QUEUE || spec.primary() != null) {
      return noQueue();
    }
    return role.incarnation().take(this::confirmPrimary, max, visibility, wait, hasRoom);
  }

  @Override
  public CompletableFuture<List<Long>> ack(List<Long> jobIds) {
    return spec.kind() == StoreKind.QUEUE
        ? role.ack(jobIds).exceptionallyCompose(this::explain)
        : noQueue();
  }

  private CompletableFuture<Void> confirmPrimary() {
    if (role.loss() != null) {
      return CompletableFuture.failedFuture(notLeading());
    }
    CompletableFuture<Void> confirmed = role.confirmPrimary();
    return confirmed.isDone() && !confirmed.isCompletedExceptionally()
        ? confirmed
        : confirmed
            .copy()
            .orTimeout(CONFIRM_DEADLINE.toMillis(), TimeUnit.MILLISECONDS)
            .exceptionallyCompose(this::explain);
  }

  private <T> CompletableFuture<T> explain(Throwable failure) {
    Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
    if (cause instanceof NotPrimaryException) {
      return CompletableFuture.failedFuture(notLeading());
    }
    if (cause instanceof TimeoutException) {
      return CompletableFuture.failedFuture(
          new GateClosedException(
              GateClosedException.Kind.UNVERIFIED,
              "No other copy confirms that this one still leads"));
    }
    return CompletableFuture.failedFuture(failure);
  }

  private RuntimeException notLeading() {
    NodeSpec primary = primary();
    String loss = role.loss();
    if (context.peers().replicated() && (loss == null || primary != null)) {
      return MisdirectedException.notPrimary(shard(), primary);
    }
    return out(Objects.requireNonNullElse(loss, "The node is starting or stopping"));
  }

  private <T> CompletableFuture<T> noQueue() {
    return CompletableFuture.failedFuture(
        new IllegalArgumentException(spec.name() + " hands out no jobs"));
  }

  private static GateClosedException out(String why) {
    return new GateClosedException(GateClosedException.Kind.QUARANTINED, why);
  }

  /** Callers share a backup that has not begun yet, so at most one is ever waiting. */
  @Override
  public synchronized CompletableFuture<BackupInfo> backup() {
    if (nextBackup == null) {
      nextBackup =
          CompletableFuture.supplyAsync(this::takeBackup, upkeep)
              .thenCompose(
                  taken -> role.incarnation().fencing().reportBackups().thenApply(named -> taken));
    }
    return nextBackup.copy();
  }

  private BackupInfo takeBackup() {
    synchronized (this) {
      nextBackup = null;
    }
    return Io.call(role::backup).info();
  }

  /** Without the authority it goes by the fences that it holds. The result says how far that is. */
  @Override
  public CompletableFuture<List<BackupInfo>> scrub() {
    Fencing fencing = role.incarnation().fencing();
    return fencing
        .tombstones()
        .exceptionallyCompose(
            unverified ->
                fencing
                    .heldTombstones()
                    .map(CompletableFuture::completedFuture)
                    .orElseGet(() -> CompletableFuture.failedFuture(unverified)))
        .thenCompose(scrubber::scrub);
  }

  @Override
  public CompletableFuture<RepairReport> acceptLoss(RepairOptions options) {
    return CompletableFuture.supplyAsync(() -> Io.call(() -> role.acceptLoss(options)), upkeep);
  }

  @Override
  public StoreStatus status() {
    StoreStatus status = role.status();
    String kept = keptBecause;
    return kept == null || status.notServing() == null ? status : status.outBecause(kept);
  }

  /** Says why a copy that has left its shard is still here. */
  void keep(@Nullable String why) {
    keptBecause = why;
  }

  Condition condition() {
    return role.incarnation().fencing().condition();
  }

  long diskId() throws IOException {
    return DiskId.of(context.layout()).id();
  }

  /**
   * Why its files cannot be deleted, as when they may hold rows that no other node has, or null.
   */
  @Nullable String whyIrreplaceable() {
    try {
      context.refuseLinks();
    } catch (IOException e) {
      return e.getMessage();
    }
    List<Path> aside = context.backups().keptAside();
    if (!aside.isEmpty()) {
      return "It has backups that were set aside, in " + Joiner.on(" and ").join(aside);
    }
    return role.whyIrreplaceable();
  }

  private void watch() {
    // In a store whose shards move, it takes a ruling to tell a second process from a second copy.
    if (condition() == Condition.SUPERSEDED && !context.peers().replicated()) {
      throw superseded(context.config().name());
    }
    split.prompt();
    role.incarnation().checkpointIfDue();
    upkeep.schedule(interval, this::watch);
  }

  /** For a recovery of the authority, which may know nothing of this copy. */
  Optional<FenceCopyReply.NewestBackup> newestBackup() {
    return context
        .backups()
        .newest()
        .map(
            backup ->
                FenceCopyReply.NewestBackup.newBuilder()
                    .setTakenAtMs(backup.entry().takenAtMs())
                    .setModulus(backup.heldModulus())
                    .build());
  }

  static IllegalStateException superseded(String node) {
    return new IllegalStateException("Another process has started as " + node);
  }

  private void maintain() {
    try {
      context.backups().prune();
      maintainRole();
      scrubIfDue();
      interval = nextInterval();
      upkeep.schedule(interval, this::maintain);
    } catch (IOException | UncheckedIOException e) {
      LOG.error("Cannot back up or trim the node's files; trying again in {}", UPKEEP_RETRY, e);
      upkeep.schedule(UPKEEP_RETRY, this::maintain);
    }
  }

  /** Longer for a copy that serves on a crowded node, and longest if it has had no write. */
  private Duration nextInterval() {
    // A split's steps are prompted from here, and its writes wait for them.
    if (!role.incarnation().fencing().crowded() || portion().split() != SplitPhase.NOT_SPLITTING) {
      return UPKEEP_INTERVAL;
    }
    StoreStatus status = role.status();
    boolean unchanged = status.appliedOffset() == lastOffset;
    lastOffset = status.appliedOffset();
    if (status.notServing() != null || context.backups().isDeleting()) {
      return UPKEEP_INTERVAL;
    }
    return unchanged ? RESTING_INTERVAL : CROWDED_INTERVAL;
  }

  private void maintainRole() throws IOException {
    try {
      role.maintain();
    } catch (RowDamage.Refusal e) {
      LOG.debug("No backup is taken: {}", e.getMessage());
    }
    role.incarnation().checkIfDue();
  }

  /** One scrub that succeeds is enough, even if it found a backup clean and left it as it was. */
  private void scrubIfDue() {
    List<Backup> due = context.backups().dueForScrub();
    if (!scrubbing && !scrubbedFor.containsAll(due) && role.incarnation().notServing() == null) {
      scrubbing = true;
      role.incarnation()
          .fencing()
          .tombstones()
          .thenCompose(scrubber::scrub)
          .whenCompleteAsync(
              (scrubbed, error) -> {
                if (error == null) {
                  scrubbedFor = due;
                  scrubbing = false;
                } else {
                  LOG.error("Cannot scrub the backups that are set aside: {}", error.toString());
                  upkeep.schedule(UPKEEP_RETRY, () -> scrubbing = false);
                }
              },
              upkeep);
    }
  }

  void stopSplitting() {
    split.close();
  }

  /** Stops with a checkpoint, so that the next start has little to replay. */
  @Override
  public void close() throws IOException {
    split.close();
    scrubber.close();
    upkeep.close();
    role.close();
  }
}
