package dev.cenotaph.store.primary;

import static com.google.common.base.Preconditions.checkState;

import dev.cenotaph.core.Fatal;
import dev.cenotaph.participant.GateClosedException;
import dev.cenotaph.protocol.v1.TurnedAway;
import dev.cenotaph.store.Outcomes;
import dev.cenotaph.store.RepairOptions;
import dev.cenotaph.store.RepairReport;
import dev.cenotaph.store.ShardWriter;
import dev.cenotaph.store.StoreStatus;
import dev.cenotaph.store.Write;
import dev.cenotaph.store.data.Answers;
import dev.cenotaph.store.data.Backup;
import dev.cenotaph.store.data.CopyContext;
import dev.cenotaph.store.data.NodeRole;
import dev.cenotaph.store.data.StoreIncarnation;
import dev.cenotaph.store.log.WriteLog;
import dev.cenotaph.store.replication.Retention;
import dev.cenotaph.store.replication.Snapshot;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A node that takes clients' writes. */
public final class Primary implements NodeRole {
  private final CopyContext context;
  private final WriteChecks checks;
  private final Survivors survivors = new Survivors();
  private volatile PrimaryIncarnation current;

  public Primary(CopyContext context) throws IOException {
    this.context = context;
    checks = new WriteChecks(context.identity());
    current = new PrimaryIncarnation(context);
  }

  @Override
  public StoreIncarnation incarnation() {
    return current.store();
  }

  @Override
  public @Nullable String loss() {
    return current.log().loss();
  }

  @Override
  public CompletableFuture<Void> confirmPrimary() {
    return CompletableFuture.completedFuture(null);
  }

  @Override
  public String primary() {
    return context.identity().node();
  }

  @Override
  public ShardWriter writer() {
    return this::write;
  }

  private void write(List<Write> writes, Outcomes outcomes) {
    PrimaryIncarnation now = current;
    WriteLog log = now.log().sound();
    Answers answers = new Answers(outcomes);
    List<Write> sound = checks.sound(writes, answers);
    if (sound.isEmpty()) {
      return;
    }
    if (log == null) {
      answers.turnAway(sound, TurnedAway.Cause.OVERLOADED, whyOut(now));
    } else {
      now.store().fencing().gate().write(new ClientBatch(sound, answers, log, now.repeats()));
    }
  }

  @Override
  public CompletableFuture<List<Long>> ack(List<Long> jobIds) {
    PrimaryIncarnation now = current;
    WriteLog log = now.log().sound();
    return log == null || !now.store().opened()
        ? CompletableFuture.failedFuture(
            new GateClosedException(GateClosedException.Kind.QUARANTINED, whyOut(now)))
        : now.acks().log(jobIds, log);
  }

  private static String whyOut(PrimaryIncarnation now) {
    return Objects.requireNonNullElse(now.log().loss(), "The node is starting or stopping");
  }

  @Override
  public RepairReport acceptLoss(RepairOptions options) throws IOException {
    checkState(current.log().loss() != null, "This node has not lost its log");
    Repair repair = new Repair(context, current, survivors, options);
    try {
      current.close();
      RepairReport report = repair.carryOut();
      current = new PrimaryIncarnation(context);
      return report;
    } catch (IOException | RuntimeException e) {
      Fatal.halt("Cannot start a new log", e);
      throw e;
    }
  }

  @Override
  public void maintain() throws IOException {
    WriteLog log = current.log().sound();
    StoreIncarnation store = current.store();
    if (log == null || !store.opened()) {
      return;
    }
    var retention =
        new Retention(context.tuning().backupAfterBytes(), context.tuning().keepLogBytes());
    List<Snapshot> backups = context.backups().restorable().stream().map(Backup::snapshot).toList();
    retention.trim(log, backups, store.checkpointOffset());
    if (retention.backupIsDue(log, backups) || context.backups().newestIsAgeing()) {
      store.backup();
    }
  }

  @Override
  public StoreStatus status() {
    PrimaryIncarnation now = current;
    WriteLog log = now.log().sound();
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

  PrimaryIncarnation current() {
    return current;
  }

  Survivors survivors() {
    return survivors;
  }

  @Override
  public void close() throws IOException {
    current.close();
  }
}
