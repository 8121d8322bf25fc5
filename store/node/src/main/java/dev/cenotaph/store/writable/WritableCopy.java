package dev.cenotaph.store.writable;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.base.Suppliers;
import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import dev.cenotaph.core.DiskBudget;
import dev.cenotaph.core.Fatal;
import dev.cenotaph.core.Io;
import dev.cenotaph.participant.GateClosedException;
import dev.cenotaph.protocol.levels.Levels;
import dev.cenotaph.protocol.v1.Cut;
import dev.cenotaph.protocol.v1.LogMark;
import dev.cenotaph.protocol.v1.PlaceReport;
import dev.cenotaph.protocol.v1.PlaceRuling;
import dev.cenotaph.protocol.v1.SplitPhase;
import dev.cenotaph.protocol.v1.TurnedAway;
import dev.cenotaph.store.Batch;
import dev.cenotaph.store.Outcomes;
import dev.cenotaph.store.RepairOptions;
import dev.cenotaph.store.RepairReport;
import dev.cenotaph.store.ShardWriter;
import dev.cenotaph.store.StoreStatus;
import dev.cenotaph.store.Upload;
import dev.cenotaph.store.Write;
import dev.cenotaph.store.data.Answers;
import dev.cenotaph.store.data.Backup;
import dev.cenotaph.store.data.CopyContext;
import dev.cenotaph.store.data.NodeRole;
import dev.cenotaph.store.data.StagedUpload;
import dev.cenotaph.store.data.StoreIncarnation;
import dev.cenotaph.store.log.GroupCommit;
import dev.cenotaph.store.log.JobIds;
import dev.cenotaph.store.log.Lineage;
import dev.cenotaph.store.log.WriteLog;
import dev.cenotaph.store.replication.NotPrimaryException;
import dev.cenotaph.store.replication.Retention;
import dev.cenotaph.store.replication.Snapshot;
import dev.cenotaph.store.split.ChildStart;
import dev.cenotaph.store.split.Portion;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A copy of a shard in a store that takes clients' writes, which it does while it leads. */
public final class WritableCopy implements NodeRole {
  private static final long RECORD_LOSS_PATIENCE_S = 30;
  private static final long CONFIRM_PATIENCE_S = 5;
  private static final int MEMBERS_TO_ASK = 5;
  private static final String HEIR_LACKS_ROWS =
      "A shard that was split from this one may lack its rows";
  private static final Logger LOG = LoggerFactory.getLogger(WritableCopy.class);

  private final CopyContext context;
  private final Function<PlaceReport, PlaceRuling> authority;
  private final WriteChecks checks;
  private final Survivors survivors = new Survivors();
  private final Multiset<Path> rebuilds = ConcurrentHashMultiset.create();
  private volatile CopyIncarnation current;

  public WritableCopy(CopyContext context, Function<PlaceReport, PlaceRuling> authority)
      throws IOException {
    this.authority = authority;
    this.context = context;
    checks = new WriteChecks(context.identity(), context.ownership());
    current = new CopyIncarnation(context);
  }

  @Override
  public StoreIncarnation incarnation() {
    return current.store();
  }

  @Override
  public @Nullable String loss() {
    return current.whyOut();
  }

  @Override
  public CompletableFuture<Void> confirmPrimary() {
    CopyIncarnation now = current;
    return now.whyOut() == null
        ? now.log().confirmPrimary()
        : CompletableFuture.failedFuture(new NotPrimaryException());
  }

  @Override
  public @Nullable String primary() {
    return current.log().primary();
  }

  @Override
  public ShardWriter writer() {
    CompletableFuture<Void> takeover = current.log().takeoverEnded();
    return takeover.isDone() ? presentWriter() : new ParkedWriter(takeover, this::presentWriter);
  }

  private ShardWriter presentWriter() {
    CopyIncarnation now = current;
    GroupCommit log = now.log().writer();
    if (now.log().loss() == null) {
      return (writes, outcomes) -> write(now, log, writes, outcomes);
    }
    // It has taken no write, so a stream may as well go on once the log is repaired.
    Supplier<ShardWriter> repaired = Suppliers.memoize(this::writer);
    return (writes, outcomes) -> {
      if (current == now) {
        write(now, null, writes, outcomes);
      } else {
        repaired.get().write(writes, outcomes);
      }
    };
  }

  @Override
  public Upload upload(StagedUpload staged) {
    CopyIncarnation now = current;
    return now.log().writer() == null || context.level().getAsInt() < Levels.OF_0_6
        ? staged
        : now.link().forwarder().forwarding(staged, new OtherCopies(context).names());
  }

  @Override
  public void recall(LogMark told) {
    CopyIncarnation now = current;
    // Only a log that takes writes speaks for the shard.
    if (now.log().writer() != null) {
      now.recall(told);
    }
  }

  @Override
  public LogMark confirmed() {
    return current.confirmed();
  }

  private void write(
      CopyIncarnation now, @Nullable GroupCommit log, List<Write> writes, Outcomes outcomes) {
    Answers answers =
        new Answers(now.answers().holding(outcomes, () -> log != null && !log.isClosed()));
    Batch sound = checks.sound(Batch.of(writes), answers);
    if (sound.isEmpty()) {
      return;
    }
    String full = now.lackOfRoom();
    if (log == null || log.isClosed()) {
      answers.notPrimary(sound);
    } else if (full != null && sound.stream().anyMatch(write -> write.value() != null)) {
      answers.turnAway(
          sound,
          TurnedAway.Cause.OVERLOADED,
          full + ", so only deletes are taken. Free some space");
    } else {
      Repeats repeats = now.repeats(log);
      var refusals = new LoggedRefusals(log, repeats, now.store()::opened);
      now.store()
          .fencing()
          .gate()
          .write(
              new ClientBatch(
                  sound, answers, log, repeats, refusals, now.log()::confirmUnlessAlone));
    }
  }

  @Override
  public CompletableFuture<List<Long>> ack(List<Long> jobIds) {
    CopyIncarnation now = current;
    WriteLog log = now.log().log();
    GroupCommit writer = now.whyOut() == null ? now.log().writer() : null;
    if (writer == null && now.log().loss() == null) {
      return CompletableFuture.failedFuture(new NotPrimaryException());
    }
    return log == null || writer == null || !now.store().opened()
        ? CompletableFuture.failedFuture(
            new GateClosedException(GateClosedException.Kind.QUARANTINED, whyOut(now)))
        : now.acks().log(jobIds, log, writer).thenCompose(this::onceConfirmed);
  }

  @Override
  public List<Long> inherited(List<Long> jobIds) {
    Portion portion = context.ownership().portion();
    WriteLog log = current.log().log();
    if (!portion.hasSplit() || log == null) {
      return portion.hasSplit() ? jobIds : List.of();
    }
    JobIds ids = new JobIds(log.lineage());
    LongPredicate shared = offset -> offset > 0 && portion.inherited(offset);
    return jobIds.stream()
        .filter(id -> shared.test(ids.offsetOf(id, log.durableOffset())))
        .toList();
  }

  /** A primary that has been replaced does not know the jobs that its successor has handed out. */
  private CompletableFuture<List<Long>> onceConfirmed(List<Long> unknownIds) {
    return unknownIds.isEmpty()
        ? CompletableFuture.completedFuture(unknownIds)
        : confirmPrimary().thenApply(leads -> unknownIds);
  }

  private static String whyOut(CopyIncarnation now) {
    return Objects.requireNonNullElse(now.log().loss(), "The node is starting or stopping");
  }

  @Override
  public Optional<Cut> cut() {
    CopyIncarnation now = current;
    WriteLog log = now.log().log();
    GroupCommit writer = now.log().writer();
    if (log == null || writer == null || !now.store().opened()) {
      return Optional.empty();
    }
    String node = context.identity().node();
    // Passing the gate first puts the cut behind the refusals that it is logging.
    return now.store()
        .pass(CompletableFuture.completedFuture(null))
        .thenCompose(passed -> Acks.blank(writer))
        .thenApply(at -> Optional.of(ChildStart.cutAt(log.lineage(), at, node, new SecureRandom())))
        .orTimeout(CONFIRM_PATIENCE_S, TimeUnit.SECONDS)
        .exceptionally(replaced -> Optional.empty())
        .join();
  }

  @Override
  public RepairReport acceptLoss(RepairOptions options) throws IOException {
    boolean alone = current.log().loss() != null;
    if (!alone) {
      checkStopped();
    }
    Repair repair;
    long highestRecorded;
    try {
      repair = new Repair(context, current, survivors, options);
      if (!alone) {
        recordLoss();
      }
      highestRecorded = alone ? 0 : highestRecorded();
      if (!alone) {
        checkStopped();
      }
    } catch (IOException | RuntimeException e) {
      if (!current.reseed().underWay()) {
        context.data().tidy();
      }
      throw e;
    }
    RepairReport report = reopenAfter(true, () -> repair.carryOut(highestRecorded));
    if (!alone) {
      current.log().acceptLoss();
    }
    return report;
  }

  /** A copy that never led has no record of its own. Each failure passes to another member. */
  private long highestRecorded() {
    PlaceReport question =
        PlaceReport.newBuilder()
            .setNode(context.identity().node())
            .setShard(context.identity().shard())
            .build();
    for (int asked = 1; ; asked++) {
      try {
        return authority.apply(question).getHighestOffset();
      } catch (StatusRuntimeException e) {
        checkState(
            asked < MEMBERS_TO_ASK,
            "The authority does not say how far the shard's log went. Ask again");
      }
    }
  }

  private void checkStopped() {
    checkState(
        current.shardHasStopped(),
        "This node has not lost its log, and its shard has not stopped%s",
        current.log().gap() == null
            ? ""
            : " yet. Start another copy, empty if its disk is gone, and ask again");
    checkState(!current.reseed().underWay(), "This copy is being rebuilt. Ask again");
  }

  /** A shard with one copy needs no such call, because the mark of its new log shows the loss. */
  private void recordLoss() {
    boolean recorded =
        current
            .store()
            .fencing()
            .recordLoss()
            .thenApply(committed -> true)
            .completeOnTimeout(false, RECORD_LOSS_PATIENCE_S, TimeUnit.SECONDS)
            .join();
    checkState(
        recorded, "The authority has not recorded the loss, so the shard stays stopped. Ask again");
  }

  @Override
  public Backup backup() throws IOException {
    return ConfirmedBackup.take(current.store(), context.backups(), this::confirmedEnd);
  }

  /** A primary has given its engine each write by the time that it confirms it. */
  private OptionalLong confirmedEnd() {
    String primary = primary();
    if (context.identity().node().equals(primary)) {
      return confirmPrimary()
          .thenApply(leads -> OptionalLong.of(0))
          .orTimeout(CONFIRM_PATIENCE_S, TimeUnit.SECONDS)
          .exceptionally(replaced -> OptionalLong.empty())
          .join();
    }
    return Optional.ofNullable(primary)
        .flatMap(context.peers()::node)
        .map(new OtherCopies(context)::endOf)
        .orElse(OptionalLong.empty());
  }

  @Override
  public void maintain() throws IOException {
    context.staging().forwarded().tidy();
    if (current.log().loss() != null) {
      current.replicas().logIsLost();
    }
    String primary = primary();
    if (primary != null || current.shardHasStopped()) {
      current.reseed().keepOnlyFrom(primary);
    }
    if (primary != null) {
      current.tellOfLoss();
    }
    askForSoundRows(primary);
    Reseed.Seed seeded = current.reseed().ready();
    if (seeded != null && !current.isObsolete()) {
      replace(
          seeded.lineage(),
          Succession.askHeirs(context, current) == Succession.Heirs.HAVE_THEM
              ? null
              : HEIR_LACKS_ROWS,
          seeded.keepsLog()
              ? () -> current.mending().carryOut(seeded.lineage())
              : () -> SeedSwap.carryOut(context, seeded.lineage(), current.log()));
    } else if (primary != null && current.isObsolete()) {
      new OtherCopies(context).ask(primary).ifPresent(this::wipe);
    }
    WriteLog log = current.log().log();
    StoreIncarnation store = current.store();
    if (log == null || !store.opened()) {
      return;
    }
    current.compareWithAuthority();
    context
        .room()
        .owe(
            context.identity().shard(),
            2 * context.tuning().segmentBytes() + log.bytesAfter(store.checkpointOffset()));
    if (context.damage().isFresh()) {
      return;
    }
    dropDamage(log, store);
    var retention =
        new Retention(context.tuning().backupAfterBytes(), context.tuning().keepLogBytes());
    // A backup that stays only because a replica is fetching it must not hold the log back.
    List<Backup> displaced = context.backups().displaced();
    List<Snapshot> backups =
        context.backups().restorable().stream()
            .filter(backup -> !displaced.contains(backup) || rebuilds.contains(backup.folder()))
            .map(Backup::snapshot)
            .toList();
    if (DiskBudget.node().spares(0)) {
      retention.trim(log, backups, store.checkpointOffset());
    }
    boolean mended =
        context.damage().found() == null
            && context.backups().newest().filter(Backup::isDamaged).isPresent();
    if (mended
        || Retention.lacksBase(log, backups)
        || retention.backupIsDue(log, backups)
        || context.backups().anotherIsDue()) {
      store.backup();
    }
  }

  /**
   * A primary whose rows are damaged first gives way. While a split is cutting, a parent's rows are
   * what its child is made from, so they stay.
   */
  private void askForSoundRows(@Nullable String primary) throws IOException {
    Portion portion = context.ownership().portion();
    WriteLog log = current.log().log();
    if (log != null
        && primary != null
        && !primary.equals(context.identity().node())
        && !current.isObsolete()
        && (portion.split() != SplitPhase.CUTTING || portion.isChild())) {
      current.mending().step(log, primary);
    }
  }

  /**
   * A damaged segment can be neither purged nor sent. Once the data and a new backup are beyond it,
   * nothing needs it, so it goes with all before it.
   */
  private void dropDamage(WriteLog log, StoreIncarnation store) throws IOException {
    long end = log.closeOffDamage();
    String primary = primary();
    if (end > 0 && store.applier().offset() > end) {
      LOG.warn("The log is damaged before offset {}. Taking a backup, and dropping that part", end);
      store.checkpoint();
      store.backup();
      log.dropThrough(end + 1, 0);
    } else if (end == Long.MAX_VALUE && context.identity().node().equals(primary)) {
      logBlank();
    } else if (end == Long.MAX_VALUE && primary != null) {
      new OtherCopies(context).askForRecord(primary);
    }
  }

  /** Logs a record that changes no row, if this copy leads. */
  void logBlank() {
    CopyIncarnation now = current;
    GroupCommit writer = now.log().writer();
    if (writer != null && now.store().opened()) {
      var unused = Acks.blank(writer);
    }
  }

  /** To wait for a primary that can show no sound backup would keep the shard a copy short. */
  private void wipe(Holding primary) {
    Io.run(context::refuseLinks);
    Succession.Heirs heirs = Succession.askHeirs(context, current);
    if (heirs == Succession.Heirs.MAY_NEED_THEM) {
      return;
    }
    Status proof = proofFrom(primary.node());
    if (!proof.isOk() && proof.getCode() != Status.Code.DATA_LOSS) {
      return;
    }
    LOG.warn("This copy of shard {} was written off. Wiping it", context.identity().shard());
    String doubt = heirs == Succession.Heirs.HAVE_THEM ? null : HEIR_LACKS_ROWS;
    replace(
        primary.lineage(),
        proof.isOk() ? doubt : primary.node() + " shows no sound backup: " + proof.getDescription(),
        () -> CopyFiles.wipe(context, primary.lineage()));
  }

  private Status proofFrom(String primary) {
    try {
      new OtherCopies(context).backUp(primary, 0);
      return Status.OK;
    } catch (StatusRuntimeException e) {
      return e.getStatus();
    }
  }

  @Override
  public @Nullable String whyIrreplaceable() {
    return Succession.whyUnproven(context, current);
  }

  /** {@code doubt} says why all its rows are first to be set aside, if they are. */
  private void replace(Lineage primary, @Nullable String doubt, Io.Action change) {
    reopenAfter(
        doubt != null || current.isGivenUpBy(primary),
        () -> {
          if (doubt != null) {
            context.setAllAside(doubt);
          }
          change.run();
          return true;
        });
  }

  /** See {@link CopyIncarnation#close(boolean)}. */
  private <T> T reopenAfter(boolean applyAll, Io.Call<T> change) {
    try {
      current.close(applyAll);
      T result = change.call();
      current = new CopyIncarnation(context);
      return result;
    } catch (IOException | RuntimeException e) {
      Fatal.halt("Cannot replace the copy's data and log", e);
      throw new IllegalStateException(e);
    }
  }

  @Override
  public StoreStatus status() {
    CopyIncarnation now = current;
    WriteLog log = now.log().log();
    long applied = now.store().applier().offset();
    return new StoreStatus(
        now.notServing(),
        null,
        log == null ? applied : log.durableOffset(),
        applied,
        log == null ? applied : log.startOffset(),
        0,
        context.counts().replayed().get(),
        context.counts().refused().get());
  }

  CopyContext context() {
    return context;
  }

  CopyIncarnation current() {
    return current;
  }

  /** The folders of the backups that other copies are fetching, and will need the log after. */
  Multiset<Path> rebuilds() {
    return rebuilds;
  }

  Survivors survivors() {
    return survivors;
  }

  CompletableFuture<Void> leave() {
    CopyIncarnation now = current;
    return now.log().leave().thenCompose(left -> now.answers().finish());
  }

  @Override
  public void close() throws IOException {
    current.close();
  }
}
