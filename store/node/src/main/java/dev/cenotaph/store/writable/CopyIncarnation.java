package dev.cenotaph.store.writable;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.MapMaker;
import com.google.common.collect.Streams;
import dev.cenotaph.core.Io;
import dev.cenotaph.core.ThreadLoop;
import dev.cenotaph.engines.Change;
import dev.cenotaph.engines.LogMarker;
import dev.cenotaph.engines.Value;
import dev.cenotaph.participant.Condition;
import dev.cenotaph.protocol.Marks;
import dev.cenotaph.protocol.config.StoreSpec;
import dev.cenotaph.protocol.rpc.NetworkThread;
import dev.cenotaph.protocol.v1.LogMark;
import dev.cenotaph.protocol.v1.ShardState;
import dev.cenotaph.store.StoreStatus;
import dev.cenotaph.store.copies.CopyHost;
import dev.cenotaph.store.copies.CopyLog;
import dev.cenotaph.store.copies.CopyLoops;
import dev.cenotaph.store.copies.FollowersRoom;
import dev.cenotaph.store.data.Backup;
import dev.cenotaph.store.data.CopyContext;
import dev.cenotaph.store.data.StoreIncarnation;
import dev.cenotaph.store.log.Frame;
import dev.cenotaph.store.log.GroupCommit;
import dev.cenotaph.store.log.JobIds;
import dev.cenotaph.store.log.Lineage;
import dev.cenotaph.store.log.LogDamagedException;
import dev.cenotaph.store.log.LogEnvironment;
import dev.cenotaph.store.log.LogReader;
import dev.cenotaph.store.log.WriteLog;
import dev.cenotaph.store.replication.NotPrimaryException;
import dev.cenotaph.store.replication.Recovery;
import dev.cenotaph.store.replication.Replayer;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * A copy's open data together with its log, on real threads, files and connections. Even if writes
 * are lost and it stays out, it sweeps and confirms erasures.
 */
final class CopyIncarnation implements CopyHost, Closeable {
  private static final Duration STUCK_AFTER = Duration.ofSeconds(4);

  private final NetworkThread network;
  private final ThreadLoop control;
  private final ThreadLoop feed = new ThreadLoop("copy-feed");
  private final ThreadLoop apply = new ThreadLoop("log-apply");
  private final LogThreads threads;
  private final CopyContext context;
  private final CopyLog log;

  /** The log that continues the data, even if its end is damaged. */
  private final @Nullable WriteLog records;

  private final CheckedShard shard;
  private final StoreIncarnation store;
  private final Acks acks;
  private final KeyClock keyClock = KeyClock.system();
  private final Map<GroupCommit, Repeats> repeats = new MapMaker().weakKeys().makeMap();
  private final GrpcCopyLink link;
  private final Reseed reseed;
  private final Mending mending;
  private final SeedCheck seedCheck;
  private final Succession succession;
  private final KnownReplicas replicas;
  private final ConfirmedMark confirmed;

  private final HeardAnswers answers;
  private final LostWrites losses;
  private volatile boolean obsolete;
  private volatile boolean compared;

  /** The last frame whose mark went ahead of its commit. */
  private volatile LogMark written = LogMark.getDefaultInstance();

  CopyIncarnation(CopyContext context) throws IOException {
    Recovery.Result recovered =
        Recovery.recover(context.writeLog(), new ClosedData(context), new SecureRandom());
    this.context = context;
    threads = new LogThreads(context.identity().store().kind(), context.syncs());
    network = NetworkThread.shared(context.identity().shard());
    control = ThreadLoop.sharing(network.executor());
    replicas = new KnownReplicas(context);
    records = recovered instanceof Recovery.Ready ready ? ready.log() : null;
    Lineage atStart = records == null ? Lineage.NONE : records.lineage();
    confirmed = new ConfirmedMark(context.layout().auditSpool(), context.identity().shard());
    if (recovered instanceof Recovery.Ready ready) {
      ready.log().onCommit(mark -> committed(ready.log().lineage(), mark));
      ready.log().onWrite(this::written);
    }
    LogEnvironment env =
        threads.environment(control, context.tuning().segmentBytes(), context.logSyncNanos());
    log =
        new CopyLog(
            context.identity(), recovered, new CopyLoops(control, feed, apply, env), this::apply);
    store = new StoreIncarnation(context, new CopyFiles(context, log));
    losses = new LostWrites(context, store.fencing(), atStart, log::stayOut);
    answers =
        new HeardAnswers(
            control, () -> cleared().thenCompose(cleared -> store.fencing().commitsHeard()));
    store.fencing().authorityTime().thenAccept(keyClock::heardAuthority);
    acks = new Acks(context.ownership(), store::subjectsOfJobs);
    link = new GrpcCopyLink(context, network, threads.network(), log);
    reseed = new Reseed(context, store.fencing());
    mending = new Mending(context, reseed);
    seedCheck = new SeedCheck(context, store, log);
    succession = new Succession(context);
    shard =
        new CheckedShard(
            store.fencing().shard(),
            context.identity(),
            () -> records == null ? 0 : records.epochNumber());
    var registry =
        new WitnessedLog(
            store.fencing(),
            confirmed.get(),
            () -> records == null ? Lineage.NONE : records.lineage());
    losses.recall(atStart);
    log.start(new CopyLog.Links(store, registry, shard, link, this));
  }

  /** A start commits the log again from its data on, so only an alert lets the mark go back. */
  private void committed(Lineage lineage, LogMark mark) {
    LogMark before = confirmed.get();
    boolean behind = before.getOffset() > mark.getOffset();
    if (behind || before.getEpochId() != mark.getEpochId()) {
      losses.compare(lineage, before, "This copy");
    }
    if (!behind || lineage.dropped(before)) {
      confirmed.set(mark);
    }
    if (!compared || before.getEpochId() != mark.getEpochId()) {
      // This precedes the data's opening, so the loss is on record before any count is exact.
      losses.compareWithMembers(lineage);
      var unused = cleared();
    }
    tellAuthority();
    answers.committed(mark);
  }

  /**
   * A copy that commits alone sends a mark only after the commit. No other could vouch for its log,
   * so each power cut would look like a loss.
   */
  private void written(LogMark end) {
    if (log.hasCompany() && store.fencing().membersKeepWritten()) {
      written = end.toBuilder().clearOffset().setWritten(end.getOffset()).build();
      tellAuthority();
      answers.written(end);
    }
  }

  /** A copy says nothing before its first comparison, so that no mark displaces the evidence. */
  private synchronized void tellAuthority() {
    if (compared) {
      store.fencing().committed(furthest(), log.writer() != null);
    }
  }

  private LogMark furthest() {
    LogMark sure = confirmed.get();
    LogMark ahead = written;
    if (ahead.getEpochId() == sure.getEpochId()) {
      return Marks.joined(ahead, sure);
    }
    return ahead.getEpoch() > sure.getEpoch() ? ahead : sure;
  }

  /** See {@link LostWrites#cleared}. */
  private CompletableFuture<Void> cleared() {
    return losses.cleared(Objects.requireNonNull(records).lineage()).thenRun(this::beginTelling);
  }

  /** Whoever returns from this finds the mark told, though another thread has begun. */
  private synchronized void beginTelling() {
    if (!compared) {
      compared = true;
      tellAuthority();
    }
  }

  /** For each round of upkeep while it serves. */
  void compareWithAuthority() {
    losses.compareWithMembers(Objects.requireNonNull(records).lineage());
    if (!compared || log.writer() != null) {
      var unused = cleared();
    }
  }

  HeardAnswers answers() {
    return answers;
  }

  /** How far the log is known to be committed. */
  LogMark confirmed() {
    return confirmed.get();
  }

  /** Raises an alert if the log has gone on without writes that an app says were confirmed. */
  void recall(LogMark told) {
    if (records != null) {
      losses.compareWithWriter(records.lineage(), told);
    }
  }

  /**
   * Stops the shard if the log has gone on without writes that another copy knows were confirmed.
   */
  void learn(LogMark lost, String from) {
    if (records != null) {
      losses.compare(records.lineage(), lost, from);
    }
  }

  /** The copy that knows of a loss need not be the one that leads. It blocks. */
  void tellOfLoss() {
    losses.lost().ifPresent(new OtherCopies(context)::tellOfLoss);
  }

  @Override
  public long lostEnd() {
    return losses.lost().map(LogMark::getOffset).orElse(0L);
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
    losses.compare(lineage, confirmed.get(), "This copy");
    reseed.request(primary, lineage);
  }

  @Override
  public void wipe() {
    obsolete = true;
  }

  @Override
  public boolean isQuarantined() {
    return store.fencing().condition() == Condition.QUARANTINED;
  }

  @Override
  public boolean isCrowded() {
    return store.fencing().crowded();
  }

  @Override
  public boolean leavesSlowDisk() {
    return context.tuning().leavesSlowDisk();
  }

  @Override
  public boolean isFull() {
    return context.room().full(context.layout()) != null;
  }

  /** Why the shard takes only deletes, or null. */
  @Nullable String lackOfRoom() {
    int number = context.identity().shard();
    Path own = context.room().full(context.layout());
    FollowersRoom followers = log.followersRoom();
    if (followers == FollowersRoom.SOME) {
      // That follower takes over if need be.
      return null;
    }
    if (own != null) {
      return "The disk of " + own + " is nearly full";
    }
    // An only copy can go on without the copy that it is moving to.
    return followers == FollowersRoom.ALL_FULL
            && context.peers().copiesOf(number).size() >= StoreSpec.REPLICATED
        ? "The disks of the shard's other copies are nearly full"
        : null;
  }

  @Override
  public boolean isDamaged() {
    return context.damage().found() != null;
  }

  @Override
  public boolean isStuck() {
    return store.applier().standstill().compareTo(STUCK_AFTER) > 0
        || context.staging().standstill().compareTo(STUCK_AFTER) > 0;
  }

  private CompletableFuture<Void> apply(List<Change> changes, long through) {
    return store.applier().apply(changes, through);
  }

  @Override
  public Value.@Nullable InFile claimForwarded(String name) {
    return context.staging().forwarded().claim(name);
  }

  GrpcCopyLink link() {
    return link;
  }

  SeedCheck seedCheck() {
    return seedCheck;
  }

  /** See {@link Succession#prove}. */
  CompletableFuture<Holding> prove(long offset) {
    return succession.prove(this, offset);
  }

  /** Whether {@link #holding} counts all that the log has. */
  boolean hasReadableLog() {
    return records != null;
  }

  StoreIncarnation store() {
    return store;
  }

  Acks acks() {
    return acks;
  }

  /** The table of one epoch's writer, which lasts as long as that does. */
  Repeats repeats(GroupCommit writer) {
    return repeats.computeIfAbsent(
        writer, first -> new Repeats(store::storedWrites, context.ownership(), keyClock));
  }

  Mending mending() {
    return mending;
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

  /** Whether the shard waits for a copy to return, or for an operator. */
  boolean shardHasStopped() {
    return shard.hasStopped() && log.primary() == null;
  }

  /** Why it answers no client, whoever leads. */
  @Nullable String whyOut() {
    return log.loss() == null ? shard.whyBarred() : log.loss();
  }

  /** How far the data goes together with the log, which a follower applies only in part. */
  Holding holding() {
    return holdingThrough(records == null ? 0 : records.durableOffset());
  }

  /** The ends of all that this copy's files hold and that is known to have been confirmed. */
  List<LogMarker> confirmedEnds() {
    LogMark noted = confirmed.get();
    return Streams.concat(
            Stream.of(store.applied()),
            Stream.of(new LogMarker(noted.getEpochId(), noted.getOffset()))
                .filter(end -> holding().contains(end) || remains().contains(end)),
            context.backups().restorable().stream().map(Backup::marker))
        .toList();
  }

  /**
   * Whether a copy that serves with this lineage has gone on without confirmed writes of this
   * one's.
   */
  boolean isGivenUpBy(Lineage other) {
    LogMarker end = holding().reaches();
    return other.wasRepairedWithout(end)
        || (!other.includesRecordsOf(end) && !other.includesRecordsOf(store.applied()));
  }

  /**
   * Where the log's last sound frame ends, even if the log does not continue the data. It reads
   * files.
   */
  Holding remains() {
    return Io.call(() -> LogRemains.reach(context));
  }

  /** The same, after reading the log to find any damage. */
  Holding soundHolding() throws IOException {
    return holdingThrough(
        records == null || log.loss() != null
            ? 0
            : Recovery.readableEnd(records, store.applier().offset()));
  }

  private Holding holdingThrough(long logEnd) {
    String node = context.identity().node();
    LogMarker applied = store.applied();
    if (records == null || log.loss() != null) {
      return new Holding(node, null, applied, context.data().lineage());
    }
    Lineage lineage = records.lineage();
    LogMarker end = new LogMarker(lineage.writerOf(logEnd), logEnd);
    return new Holding(node, null, logEnd > applied.offset() ? end : applied, lineage);
  }

  @Nullable String notServing() {
    if (store.fencing().condition() == Condition.DIVERGED) {
      // It comes first, because no repair of the store helps until the authority is recovered.
      return store.notServing();
    }
    if (whyOut() != null) {
      return whyOut();
    }
    if (isStuck()) {
      return "Its engine or an upload stands still. A disk may have hung";
    }
    String refusal = reseed.refusal();
    if (refusal != null) {
      return refusal;
    }
    if (reseed.isRebuilding()) {
      return "It is being rebuilt from another copy";
    }
    if (!log.awaitsAuthority() && log.primary() == null) {
      return "Its shard has no primary" + (log.gap() == null ? "" : ". " + log.gap());
    }
    return log.awaitsAuthority() && store.fencing().condition() == Condition.STARTING
        ? StoreStatus.AWAITING_AUTHORITY
        : store.notServing();
  }

  KnownReplicas replicas() {
    return replicas;
  }

  /** How far this node's log is known to have reached before this start. */
  long recordedOffset() {
    CompletableFuture<Optional<LogMark>> recorded = store.fencing().recordedLog();
    checkState(
        recorded.isDone(),
        "The node has yet to hear from the authority what it has lost; try again");
    return Streams.concat(
            recorded.join().stream(),
            Stream.of(confirmed.get()),
            losses.lost().stream(),
            store.fencing().membersMarks().stream())
        .mapToLong(Marks::reach)
        .max()
        .orElse(0);
  }

  @Override
  public void close() throws IOException {
    close(false);
  }

  /**
   * @param applyAll whether the data is first to take in the rest of the log, because that is about
   *     to go and may hold the last copy of confirmed writes
   */
  void close(boolean applyAll) throws IOException {
    log.stop().join();
    answers.finish().join();
    reseed.close();
    link.close();
    context.staging().forwarded().dropAll();
    control.close();
    feed.close();
    apply.close();
    try (confirmed;
        log;
        threads;
        store) {
      if (applyAll && records != null && log.loss() == null) {
        applyRest(records);
      }
    }
  }

  /** Through the gate, which leaves out erased subjects' records. */
  private void applyRest(WriteLog from) throws IOException {
    Replayer replayer = store.replayer();
    context.data().keep(from.lineage());
    try (LogReader reader = from.readAfter(replayer.offset())) {
      for (List<Frame> frames = reader.read(); !frames.isEmpty(); frames = reader.read()) {
        replayer.replay(frames, from.valueFiles());
        store.followOn(from.lineage().writerOf(replayer.offset()));
        replayer.room().join();
      }
    } catch (LogDamagedException e) {
      LoggerFactory.getLogger(CopyIncarnation.class).error("The rest of the log is lost", e);
    }
    replayer.applied().join();
  }
}
