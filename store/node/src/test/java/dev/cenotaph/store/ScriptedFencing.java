package dev.cenotaph.store;

import dev.cenotaph.core.ThreadLoop;
import dev.cenotaph.participant.Claim;
import dev.cenotaph.participant.Condition;
import dev.cenotaph.participant.Gate;
import dev.cenotaph.participant.GateClosedException;
import dev.cenotaph.participant.ReadFilter;
import dev.cenotaph.participant.ShardChannel;
import dev.cenotaph.participant.Tombstones;
import dev.cenotaph.participant.Writes;
import dev.cenotaph.protocol.v1.LogMark;
import dev.cenotaph.protocol.v1.Refused;
import dev.cenotaph.store.data.Fencing;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;
import java.util.function.ObjLongConsumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Stands in for the participant and the authority: it refuses a set of subjects, and never sweeps.
 */
final class ScriptedFencing implements Fencing, Gate {
  private final ThreadLoop loop = new ThreadLoop("gate");
  private final Set<String> erased;
  private final NodeRecord record;
  private final Optional<LogMark> logAtStart;
  private final List<LogMark> committedBefore;
  private final long incarnation;
  private final ShardChannel shard;
  private volatile boolean open;

  /** What the authority keeps of one node. */
  static final class NodeRecord {
    volatile boolean reachable = true;
    volatile long withheldFences;

    /** The incarnation that the registry no longer has. */
    volatile long unregistered = -1;

    /** Runs as a read passes the gate. */
    volatile Runnable onBarrier = () -> {};

    /** What its members have only in memory. */
    volatile List<LogMark> committed = List.of();

    volatile Supplier<CompletableFuture<Void>> commitsHeard =
        () -> CompletableFuture.completedFuture(null);

    volatile boolean keepsWritten = true;
    volatile List<LogMark> ofLateMember = List.of();
    volatile CompletableFuture<Void> marksGathered = CompletableFuture.completedFuture(null);
    volatile CompletableFuture<Void> lossReported = CompletableFuture.completedFuture(null);

    /** Each mark that was reported lost, and whether that was before the start. */
    final Map<LogMark, Boolean> losses = new ConcurrentHashMap<>();

    /** The subject of each record that was left out with no gate, and audited. */
    final List<String> auditedReplays = new CopyOnWriteArrayList<>();

    String node;

    /** Null if the node holds its shard's only copy. */
    ScriptedShard shard;

    long incarnation;
    volatile Optional<LogMark> log = Optional.of(LogMark.getDefaultInstance());
  }

  ScriptedFencing(Set<String> erased, NodeRecord record) {
    this.erased = erased;
    this.record = record;
    incarnation = record.reachable ? ++record.incarnation : 0;
    logAtStart = record.log;
    committedBefore = record.committed;
    shard =
        record.shard == null
            ? new OnlyCopy(record.node, incarnation > 0)
            : record.shard.channel(record.node, tombstones());
  }

  @Override
  public ShardChannel shard() {
    return shard;
  }

  @Override
  public String misconfiguration() {
    return null;
  }

  @Override
  public CompletableFuture<Optional<LogMark>> recordedLog() {
    return incarnation > 0
        ? CompletableFuture.completedFuture(logAtStart)
        : new CompletableFuture<>();
  }

  @Override
  public CompletableFuture<Void> recordLog(LogMark mark) {
    if (!record.reachable) {
      return new CompletableFuture<>();
    }
    record.log = Optional.of(mark);
    return CompletableFuture.completedFuture(null);
  }

  @Override
  public <W extends Claim> void write(Writes<W> batch) {
    loop.execute(
        () -> {
          if (!open) {
            batch.turnAway(batch.writes(), "closed");
            return;
          }
          List<W> dead =
              batch.writes().stream().filter(write -> erased.contains(write.subject())).toList();
          if (!dead.isEmpty()) {
            batch
                .confirmInCharge()
                .whenComplete(
                    (confirmed, replaced) -> {
                      if (replaced == null) {
                        dead.forEach(write -> batch.refuse(write, Refused.getDefaultInstance()));
                      } else {
                        batch.misdirected(dead);
                      }
                    });
          }
          List<W> live = live(batch.writes());
          if (!live.isEmpty()) {
            batch.admit(live, erased.size());
          }
        });
  }

  @Override
  public <T> CompletableFuture<T> read(Function<ReadFilter, CompletionStage<T>> work) {
    if (!open) {
      return CompletableFuture.failedFuture(
          new GateClosedException(GateClosedException.Kind.UNVERIFIED, "closed"));
    }
    record.onBarrier.run();
    ReadFilter filter = subject -> erased.contains(subject) ? Long.MAX_VALUE : 0;
    return CompletableFuture.completedFuture(filter).thenComposeAsync(work, loop);
  }

  @Override
  public <W extends Claim> CompletableFuture<Void> replay(
      List<W> records, long fencePosition, Function<List<W>, CompletionStage<?>> apply) {
    if (incarnation == 0) {
      return new CompletableFuture<>();
    }
    return CompletableFuture.completedFuture(records)
        .thenComposeAsync(all -> apply.apply(live(all)).thenRun(() -> {}), loop);
  }

  private <W extends Claim> List<W> live(List<W> claims) {
    return claims.stream().filter(claim -> !erased.contains(claim.subject())).toList();
  }

  @Override
  public Gate gate() {
    return this;
  }

  @Override
  public CompletableFuture<Boolean> auditReplay(List<Claim> leftOut) {
    leftOut.forEach(claim -> record.auditedReplays.add(claim.subject()));
    return CompletableFuture.completedFuture(true);
  }

  @Override
  public CompletableFuture<Void> recordLoss() {
    return record.reachable ? CompletableFuture.completedFuture(null) : new CompletableFuture<>();
  }

  @Override
  public CompletableFuture<Long> authorityTime() {
    return recordedLog().thenApply(answered -> System.currentTimeMillis());
  }

  @Override
  public void committed(LogMark mark, boolean soon) {
    record.committed = List.of(mark);
  }

  @Override
  public boolean membersKeepWritten() {
    return record.keepsWritten;
  }

  @Override
  public CompletableFuture<Void> commitsHeard() {
    return record.commitsHeard.get();
  }

  @Override
  public CompletableFuture<Void> gatherMarks() {
    return record.marksGathered;
  }

  @Override
  public CompletableFuture<Void> reportLoss(LogMark lost, boolean beforeThisStart) {
    record.losses.put(lost, beforeThisStart);
    return record.lossReported;
  }

  @Override
  public List<LogMark> membersMarks() {
    return Stream.concat(committedBefore.stream(), record.ofLateMember.stream()).toList();
  }

  @Override
  public boolean cutOff() {
    return false;
  }

  @Override
  public Condition condition() {
    if (incarnation == record.unregistered) {
      return Condition.UNREGISTERED;
    }
    return open ? Condition.SERVING : Condition.STARTING;
  }

  @Override
  public CompletableFuture<Void> reportBackups() {
    return CompletableFuture.completedFuture(null);
  }

  @Override
  public CompletableFuture<Tombstones> tombstones() {
    return record.reachable
        ? CompletableFuture.completedFuture(heldTombstones().orElseThrow())
        : CompletableFuture.failedFuture(new IOException("The node could not verify its fences"));
  }

  @Override
  public Optional<Tombstones> heldTombstones() {
    return Optional.of(
        new Tombstones() {
          @Override
          public long latest(String subject) {
            return erased.contains(subject) ? 2 : 0;
          }

          @Override
          public long position() {
            return erased.size() - record.withheldFences;
          }

          @Override
          public void forEach(ObjLongConsumer<String> tombstone) {
            erased.forEach(subject -> tombstone.accept(subject, 2));
          }
        });
  }

  @Override
  public long incarnation() {
    return incarnation;
  }

  @Override
  public void open() {
    open = true;
  }

  @Override
  public void close() {
    loop.close();
    if (record.shard != null) {
      record.shard.ended(shard.bootId());
    }
  }
}
