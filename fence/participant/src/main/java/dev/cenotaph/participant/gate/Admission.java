package dev.cenotaph.participant.gate;

import static java.util.Objects.requireNonNull;

import dev.cenotaph.core.Loop;
import dev.cenotaph.participant.Claim;
import dev.cenotaph.participant.Gate;
import dev.cenotaph.participant.ReadFilter;
import dev.cenotaph.participant.Writes;
import dev.cenotaph.participant.audit.AuditShipper;
import dev.cenotaph.participant.saga.SweepBudget;
import dev.cenotaph.participant.saga.SweepCounts;
import dev.cenotaph.protocol.v1.Reason;
import dev.cenotaph.protocol.v1.Refusal;
import dev.cenotaph.protocol.v1.Refused;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Judges the requests that have finished waiting, because their barrier passed or their deadline
 * ran out. It admits them, or refuses and audits them. Whatever it admits is recorded in the {@link
 * Drain} in the same step, so that no sweep can miss it. Gate loop only.
 */
public final class Admission {
  private static final Duration AFTER_LOST_AUDIT = Duration.ofSeconds(1);

  private static final CompletableFuture<?> NOTHING = CompletableFuture.completedFuture(null);

  /** These complete when a batch's admitted writes, and its refused ones, have all settled. */
  record Judged(CompletableFuture<?> stored, CompletableFuture<?> refused) {}

  private final Loop loop;
  private final Judge judge;
  private final Drain drain;
  private final SweepBudget sweepBudget;
  private final AuditShipper audit;
  private final SweepCounts counts;
  private final MeterRegistry metrics;
  private final Counter admittedWrites;
  private final Counter refusedWrites;

  /** How to turn away each refused write whose event is not yet durable. */
  private final Map<Long, Runnable> unrecorded = new LinkedHashMap<>();

  private long refusals;

  private CompletableFuture<?> lastReplayHandedOn = CompletableFuture.completedFuture(null);

  public Admission(
      Loop loop,
      Judge judge,
      Drain drain,
      SweepBudget sweepBudget,
      AuditShipper audit,
      SweepCounts counts,
      MeterRegistry metrics) {
    this.loop = loop;
    this.judge = judge;
    this.drain = drain;
    this.sweepBudget = sweepBudget;
    this.audit = audit;
    this.counts = counts;
    this.metrics = metrics;
    admittedWrites = metrics.counter("cenotaph.gate.writes", "verdict", "admitted");
    refusedWrites = metrics.counter("cenotaph.gate.writes", "verdict", "refused");
  }

  /** The same, with other rules and another name in the audit log. */
  Admission with(Judge otherJudge, AuditShipper otherAudit) {
    return new Admission(loop, otherJudge, drain, sweepBudget, otherAudit, counts, metrics);
  }

  long position() {
    return judge.position();
  }

  /** Sends off the audit events of the requests just handled. */
  void flush() {
    audit.flush();
  }

  /** Turns away the refused writes that wait for their events. Only once the loop has stopped. */
  void dropUnrecorded() {
    List.copyOf(unrecorded.values()).forEach(Runnable::run);
  }

  <W extends Claim> Judged write(Writes<W> batch, Runnable answered) {
    loop.checkOnLoop();
    List<W> writes = batch.writes();
    BitSet stopped = new BitSet(0);
    List<CompletableFuture<?>> open = new ArrayList<>();
    Refusing<W> refusing = null;
    for (int i = 0; i < writes.size(); i++) {
      if (batch.passesAsItLies(i, judge)) {
        continue;
      }
      W write = writes.get(i);
      Refusal.Builder objection = judge.objection(write);
      if (objection != null && batch.dismiss(write, objection.getReason())) {
        stopped.set(i);
        continue;
      }
      Refused event = eventFor(batch, write, objection);
      if (event != null) {
        stopped.set(i);
        refusing = refusing == null ? new Refusing<>(batch) : refusing;
        open.add(refusing.add(write, event));
      }
    }
    if (refusing != null) {
      refusing.start();
    }
    List<W> passed = stopped.isEmpty() ? writes : batch.without(stopped);
    if (passed.isEmpty()) {
      return new Judged(NOTHING, allOf(open));
    }
    long admittedAt = sweepBudget.admitting();
    CompletableFuture<?> stored = batch.admit(passed, position(), answered).toCompletableFuture();
    drain.track(position(), stored);
    admittedWrites.increment(passed.size());
    return new Judged(stored.thenRun(() -> sweepBudget.wrote(admittedAt)), allOf(open));
  }

  <W extends Claim> CompletableFuture<?> refuseUnverified(Writes<W> batch) {
    loop.checkOnLoop();
    List<CompletableFuture<?>> open = new ArrayList<>();
    Refusing<W> refusing = new Refusing<>(batch);
    for (W write : batch.writes()) {
      if (!batch.dismiss(write, Reason.UNVERIFIED)) {
        open.add(
            refusing.add(write, requireNonNull(eventFor(batch, write, judge.unverified(write)))));
      }
    }
    refusing.start();
    return allOf(open);
  }

  /** The event with which the write is refused, or null if it passes. */
  private <W extends Claim> @Nullable Refused eventFor(
      Writes<W> batch, W write, Refusal.@Nullable Builder objection) {
    Refused earlier = batch.refusedBefore(write, objection == null ? null : objection.getReason());
    if (earlier == null) {
      return objection == null ? null : audit.name(objection);
    }
    Refused.Builder again = earlier.toBuilder();
    again.getRefusalBuilder().setSubject(write.subject());
    return again.build();
  }

  <T> CompletableFuture<T> read(Function<ReadFilter, CompletionStage<T>> work) {
    CompletableFuture<T> result =
        CompletableFuture.<ReadFilter>completedFuture(judge).thenCompose(work);
    // The drain keeps finished futures for a while, so it gets one that does not hold the rows
    // read.
    drain.track(position(), result.thenRun(() -> {}));
    return result;
  }

  /** Judges log records, and audits the refused ones before the others are applied. */
  <W extends Claim> CompletableFuture<?> replay(
      List<W> records, Function<List<W>, CompletionStage<?>> apply) {
    loop.checkOnLoop();
    boolean allLive = records instanceof Gate.Packed packed && judge.passes(packed);
    List<W> live = allLive ? records : new ArrayList<>(records.size());
    Collection<Refusal.Builder> refusals = allLive ? List.of() : judge.replay(records, live::add);
    if (!refusals.isEmpty()) {
      counts.replayRefused(position());
    }
    List<CompletableFuture<?>> before = new ArrayList<>(List.of(lastReplayHandedOn));
    for (Refusal.Builder refusal : refusals) {
      CompletableFuture<Void> audited = new CompletableFuture<>();
      auditUntilSaved(refusal, audited);
      before.add(audited);
    }
    long admittedAt = sweepBudget.admitting();
    CompletableFuture<Void> handedOn = new CompletableFuture<>();
    CompletableFuture<?> applied =
        allOf(before)
            .thenCompose(
                ignored -> {
                  try {
                    return apply.apply(live);
                  } finally {
                    // Going through the loop keeps a long queue of batches from overflowing the
                    // stack.
                    loop.execute(() -> handedOn.complete(null));
                  }
                });
    lastReplayHandedOn = handedOn;
    drain.track(position(), applied);
    return applied.thenRun(() -> sweepBudget.wrote(admittedAt));
  }

  private void auditUntilSaved(Refusal.Builder refusal, CompletableFuture<Void> audited) {
    Runnable again =
        () -> {
          auditUntilSaved(refusal, audited);
          audit.flush();
        };
    audit.add(
        refusal, saved -> audited.complete(null), () -> loop.schedule(AFTER_LOST_AUDIT, again));
  }

  /** One batch's refusals. They are audited once its store has confirmed that it is in charge. */
  private final class Refusing<W extends Claim> {
    private final Writes<W> batch;
    private final List<Consumer<Boolean>> waiting = new ArrayList<>();
    private final List<W> writes = new ArrayList<>();
    private final List<Refused> events = new ArrayList<>();

    Refusing(Writes<W> batch) {
      this.batch = batch;
    }

    CompletableFuture<?> add(W write, Refused refusal) {
      writes.add(write);
      events.add(refusal);
      CompletableFuture<Void> answered = new CompletableFuture<>();
      long number = refusals++;
      Consumer<Runnable> answer =
          how -> {
            unrecorded.remove(number);
            how.run();
            answered.complete(null);
          };
      Runnable lost =
          () ->
              answer.accept(
                  () -> batch.turnAway(List.of(write), "The node cannot record a refusal"));
      Consumer<Refused> recorded =
          refused -> {
            refusedWrites.increment();
            answer.accept(() -> batch.refuse(write, refused));
          };
      unrecorded.put(number, lost);
      waiting.add(
          inCharge -> {
            if (inCharge) {
              audit.add(refusal, recorded, lost);
            } else {
              answer.accept(() -> batch.misdirected(List.of(write)));
            }
          });
      return answered;
    }

    void start() {
      if (waiting.isEmpty()) {
        return;
      }
      CompletableFuture<Boolean> inCharge =
          batch
              .prepareRefusals(writes, events)
              .handle((yes, no) -> no == null)
              .toCompletableFuture();
      if (inCharge.isDone()) {
        proceed(inCharge.join());
      } else {
        inCharge.thenAccept(
            confirmed ->
                loop.execute(
                    () -> {
                      proceed(confirmed);
                      audit.flush();
                    }));
      }
    }

    private void proceed(boolean inCharge) {
      waiting.forEach(refusal -> refusal.accept(inCharge));
    }
  }

  private static CompletableFuture<?> allOf(List<CompletableFuture<?>> futures) {
    return futures.size() == 1
        ? futures.get(0)
        : CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new));
  }
}
