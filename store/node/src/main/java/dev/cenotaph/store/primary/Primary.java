package dev.cenotaph.store.primary;

import static com.google.common.base.Preconditions.checkState;

import dev.cenotaph.core.Fatal;
import dev.cenotaph.participant.GateClosedException;
import dev.cenotaph.protocol.v1.TurnedAway;
import dev.cenotaph.store.Outcomes;
import dev.cenotaph.store.RepairOptions;
import dev.cenotaph.store.RepairReport;
import dev.cenotaph.store.StoreStatus;
import dev.cenotaph.store.Write;
import dev.cenotaph.store.data.Answers;
import dev.cenotaph.store.data.Duty;
import dev.cenotaph.store.data.Parts;
import dev.cenotaph.store.data.StoreIncarnation;
import dev.cenotaph.store.log.WriteLog;
import io.grpc.BindableService;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The duties of a node that takes clients' writes. */
public final class Primary implements Duty {
  private final Parts parts;
  private final WriteChecks checks;
  private final Acks acks = new Acks();
  private final Survivors survivors = new Survivors();
  private volatile PrimaryIncarnation term;

  public Primary(Parts parts) throws IOException {
    this.parts = parts;
    checks = new WriteChecks(parts.identity());
    term = new PrimaryIncarnation(parts);
  }

  @Override
  public StoreIncarnation session() {
    return term.session();
  }

  @Override
  public @Nullable String loss() {
    return term.loss();
  }

  @Override
  public void write(List<Write> writes, Outcomes outcomes) {
    PrimaryIncarnation now = term;
    WriteLog log = now.soundLog();
    Answers answers = new Answers(outcomes);
    List<Write> sound = checks.sound(writes, answers);
    if (sound.isEmpty()) {
      return;
    }
    if (log == null) {
      answers.turnAway(sound, TurnedAway.Cause.OVERLOADED, whyOut(now));
    } else {
      now.session().fencing().gate().write(new ClientBatch(sound, answers, log));
    }
  }

  @Override
  public CompletableFuture<List<Long>> ack(List<Long> jobIds) {
    PrimaryIncarnation now = term;
    WriteLog log = now.soundLog();
    return log == null || !now.session().opened()
        ? CompletableFuture.failedFuture(
            new GateClosedException(GateClosedException.Kind.QUARANTINED, whyOut(now)))
        : acks.log(jobIds, log);
  }

  private static String whyOut(PrimaryIncarnation term) {
    return Objects.requireNonNullElse(term.loss(), "The node is starting or stopping");
  }

  @Override
  public RepairReport acceptLoss(RepairOptions options) throws IOException {
    checkState(term.loss() != null, "This node has not lost its log");
    Repair repair = new Repair(parts, term, survivors, options);
    try {
      term.close();
      RepairReport report = repair.carryOut();
      term = new PrimaryIncarnation(parts);
      return report;
    } catch (IOException | RuntimeException e) {
      Fatal.halt("Cannot start a new log", e);
      throw e;
    }
  }

  @Override
  public void maintain() throws IOException {
    WriteLog log = term.soundLog();
    if (log != null && term.session().opened()) {
      Retention.enforce(parts, term.session(), log);
    }
  }

  @Override
  public StoreStatus status() {
    PrimaryIncarnation now = term;
    WriteLog log = now.soundLog();
    long applied = now.session().applier().offset();
    return new StoreStatus(
        now.notServing(),
        null,
        log == null ? applied : log.durableOffset(),
        applied,
        log == null ? applied : log.startOffset(),
        0,
        parts.counts().replayed().get(),
        parts.counts().refused().get());
  }

  @Override
  public List<BindableService> services() {
    return List.of(new ReplicationService(parts, () -> term, survivors));
  }

  @Override
  public void close() throws IOException {
    term.close();
  }
}
