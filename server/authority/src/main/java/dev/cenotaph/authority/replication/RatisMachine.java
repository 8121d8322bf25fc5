package dev.cenotaph.authority.replication;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.cenotaph.core.Fatal;
import dev.cenotaph.core.Io;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Supplier;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftGroupMemberId;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.server.storage.RaftStorageMetadata;
import org.apache.ratis.statemachine.StateMachineStorage;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.util.CodeInjectionForTesting;
import org.apache.ratis.util.LifeCycle;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Presents a {@link Machine} to Ratis. If the machine or the log fails, the process halts. */
final class RatisMachine extends BaseStateMachine {
  private static final Logger LOG = LoggerFactory.getLogger(RatisMachine.class);

  /** Ratis's own hooks for tests include none in a sync. */
  static final String BEFORE_SYNC = "RatisMachine.flush";

  private static final Duration WHILE_SYNCING = Duration.ofMillis(1);

  /**
   * A start applies again all that follows the last snapshot, and stores accept nothing until a
   * majority has. So commands that took this long earn a snapshot, however few and small they are.
   */
  private static final long LONGEST_REPLAY_NANOS = Duration.ofMillis(500).toNanos();

  private final Machine machine;
  private final MemberConfig memberConfig;
  private final Snapshots snapshots;
  private final Retention retention = new Retention();
  private final LogFolder logFolder;
  private final AppliedIndex applied;
  private final List<Runnable> commitWatchers = new CopyOnWriteArrayList<>();
  private volatile boolean installing;
  private volatile boolean closing;

  // After the start, only the thread that applies commands uses these fields.
  private long purgedThrough;
  private long bytesSinceSnapshot;
  private long nanosSinceSnapshot;
  private long commandsInInterval;
  private long bytesInInterval;

  /** The log of a whole interval stays for followers, whatever snapshots came in between. */
  private long intervalStart;

  private long previousIntervalStart;

  RatisMachine(
      MemberConfig memberConfig, Machine machine, LogFolder logFolder, AppliedIndex applied) {
    this.memberConfig = memberConfig;
    this.machine = machine;
    this.logFolder = logFolder;
    this.applied = applied;
    snapshots = new Snapshots(memberConfig.folder());
  }

  /** Ratis shades protobuf, so bytes change type on the way in and out. */
  static Message message(ByteString bytes) {
    return Message.valueOf(
        org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations.unsafeWrap(
            bytes.asReadOnlyByteBuffer()));
  }

  static ByteString bytes(org.apache.ratis.thirdparty.com.google.protobuf.ByteString shaded) {
    return UnsafeByteOperations.unsafeWrap(shaded.toByteArray());
  }

  /**
   * Makes the member vote for itself in its present term, if it has not voted. Ratis loads "no
   * vote" as a vote for a nameless member, which {@link RatisServer#followFrom} could not name.
   */
  @Override
  public void initialize(RaftServer server, RaftGroupId groupId, RaftStorage storage)
      throws IOException {
    super.initialize(server, groupId, storage);
    RaftStorageMetadata saved = storage.getMetadataFile().getMetadata();
    if (saved.getVotedFor().toString().isEmpty()) {
      storage
          .getMetadataFile()
          .persist(RaftStorageMetadata.valueOf(saved.getTerm(), server.getId()));
    }
  }

  /** Runs a quick task before each committed entry is applied, until the result is run. */
  Runnable watchCommits(Runnable task) {
    commitWatchers.add(task);
    return () -> commitWatchers.remove(task);
  }

  Retention retention() {
    return retention;
  }

  void load() throws IOException {
    LogPosition loaded = snapshots.load(machine);
    retention.loaded(loaded.index());
    purgedThrough = loaded.index();
    intervalStart = loaded.index();
    beginInterval(loaded.index());
    bytesSinceSnapshot = 0;
    nanosSinceSnapshot = 0;
    setLastAppliedTermIndex(TermIndex.valueOf(loaded.term(), loaded.index()));
    applied.advanceByCommand(loaded);
  }

  @Override
  public synchronized CompletableFuture<Message> applyTransaction(TransactionContext transaction) {
    commitWatchers.forEach(Runnable::run);
    LogEntryProto entry = transaction.getLogEntry();
    ByteString command = bytes(entry.getStateMachineLogEntry().getLogData());
    CompletableFuture<Message> answer = new CompletableFuture<>();
    long beganNanos = System.nanoTime();
    orHalt(
        "apply a command",
        () -> answer.complete(message(machine.apply(entry.getIndex(), command))));
    nanosSinceSnapshot += System.nanoTime() - beganNanos;
    commandsInInterval++;
    bytesInInterval += command.size();
    bytesSinceSnapshot += command.size();
    updateLastAppliedTermIndex(entry.getTerm(), entry.getIndex());
    applied.advanceByCommand(new LogPosition(entry.getTerm(), entry.getIndex()));
    return answer;
  }

  synchronized <T> T betweenCommands(Supplier<T> reader) {
    return reader.get();
  }

  @Override
  public void notifyTermIndexUpdated(long term, long index) {
    commitWatchers.forEach(Runnable::run);
    super.notifyTermIndexUpdated(term, index);
    applied.advance(new LogPosition(term, index));
  }

  /** Ratis asks after every batch, and purges its log up to the answer, which must never fall. */
  @Override
  public synchronized long takeSnapshot() {
    if (installing || (!intervalIsOver() && nanosSinceSnapshot < LONGEST_REPLAY_NANOS)) {
      return RaftLog.INVALID_LOG_INDEX;
    }
    orHalt("take a snapshot", this::snapshotAndPrune);
    return purgedThrough;
  }

  private void snapshotAndPrune() throws IOException {
    LogPosition position = applied.position();
    long sizeBytes = snapshots.take(machine, position);
    Retention.Keep keep = retention.taken(position.index(), bytesSinceSnapshot, sizeBytes);
    snapshots.prune(position, keep.snapshots());
    if (intervalIsOver()) {
      beginInterval(position.index());
    }
    purgedThrough =
        Math.max(purgedThrough, Math.min(keep.purgeThrough(), previousIntervalStart - 1));
    bytesSinceSnapshot = 0;
    nanosSinceSnapshot = 0;
  }

  private boolean intervalIsOver() {
    return commandsInInterval >= memberConfig.snapshots().commands()
        || bytesInInterval >= memberConfig.snapshots().bytes();
  }

  private void beginInterval(long index) {
    previousIntervalStart = intervalStart;
    intervalStart = index;
    commandsInInterval = 0;
    bytesInInterval = 0;
  }

  /** Saves the state, between two commands, in the layout of a group's folder. */
  synchronized void saveTo(Path folder) throws IOException {
    if (installing) {
      throw new IOException(
          "The " + memberConfig.group() + " group is loading a snapshot; try again");
    }
    new Snapshots(folder).replace(machine, applied.position());
  }

  /** Whether a leader may begin to send a snapshot: not while the last one is being loaded. */
  boolean prepareToReceive() {
    if (installing) {
      return false;
    }
    orHalt("make room for a snapshot", snapshots::clearIncoming);
    return true;
  }

  /** Ratis calls this when a leader's snapshot has arrived, before it swaps the folders. */
  @Override
  public synchronized void pause() {
    installing = true;
    orHalt("sync the leader's snapshot", snapshots::sealIncoming);
  }

  @Override
  public void reinitialize() {
    orHalt("load the leader's snapshot", this::load);
    installing = false;
    LOG.info(
        "The {} group loaded the leader's snapshot at {}",
        memberConfig.group(),
        applied.position());
  }

  @Override
  public LifeCycle.State getLifeCycleState() {
    return installing ? LifeCycle.State.PAUSED : LifeCycle.State.RUNNING;
  }

  @Override
  public StateMachineStorage getStateMachineStorage() {
    return snapshots;
  }

  /** Ratis calls this before each sync of its log. */
  @Override
  public CompletableFuture<Void> flush(long logIndex) {
    CodeInjectionForTesting.execute(BEFORE_SYNC, memberConfig.config().name(), null);
    orHalt("sync its log", logFolder::syncNewSegments);
    return CompletableFuture.completedFuture(null);
  }

  /**
   * Blocks until the log is synced this far, or no longer reaches there. Ratis acknowledges at once
   * an entry that it is sent again, even while the first copy still waits for the disk.
   */
  void awaitSynced(long index) {
    RaftLog log = raftLog();
    while (log.getFlushIndex() < index && log.getNextIndex() > index && !closing) {
      Uninterruptibles.sleepUninterruptibly(WHILE_SYNCING);
    }
  }

  private RaftLog raftLog() {
    return Io.call(() -> getServer().join().getDivision(getGroupId())).getRaftLog();
  }

  @Override
  public void notifyLeaderChanged(RaftGroupMemberId self, RaftPeerId leader) {
    LOG.info("{} leads the {} group", leader, memberConfig.group());
  }

  @Override
  public void notifyLogFailed(Throwable cause, @Nullable LogEntryProto entry) {
    halt("write its log", cause);
  }

  /** From now on a failure is taken for part of the shutdown. */
  void expectClose() {
    closing = true;
  }

  void halt(String step, Throwable cause) {
    if (!closing) {
      Fatal.halt("The " + memberConfig.group() + " group cannot " + step, cause);
    }
  }

  private void orHalt(String step, Io.Action action) {
    try {
      action.run();
    } catch (IOException | RuntimeException | Error e) {
      halt(step, e);
      throw new IllegalStateException("Cannot " + step, e);
    }
  }
}
