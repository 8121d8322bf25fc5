package dev.cenotaph.participant;

import static java.util.Objects.requireNonNull;

import dev.cenotaph.core.Loop;
import dev.cenotaph.participant.barrier.MarkCarrier;
import dev.cenotaph.participant.saga.Receipts;
import dev.cenotaph.protocol.v1.LogMark;
import dev.cenotaph.protocol.v1.NodeCustody;
import dev.cenotaph.protocol.v1.Observation;
import dev.cenotaph.protocol.v1.PositionSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The authority's record of how far a store's own write log has reached. It is kept there because a
 * disk that was wiped or rolled back has no way to know. Any thread may call the public methods.
 */
public final class LogMarks {
  private final Loop loop;
  private final MarkCarrier marks;
  private final CompletableFuture<Optional<LogMark>> atStart = new CompletableFuture<>();
  private @Nullable Receipts receipts;
  private @Nullable LogMark newest;
  private Observation.@Nullable Builder loss;
  private PositionSet confirmedAtStart = PositionSet.getDefaultInstance();
  private Consumer<Runnable> onceAlertsAreCommitted = Runnable::run;

  LogMarks(Loop loop, MarkCarrier marks) {
    this.marks = marks;
    this.loop = loop;
  }

  /**
   * The record as it was when this incarnation began. {@link NodeCustody#getLog} says what a
   * missing one means.
   */
  public CompletableFuture<Optional<LogMark>> atStart() {
    return atStart.copy();
  }

  /**
   * Replaces the record, and completes at the commit. Call it after {@link #atStart} has completed,
   * and wait for one call before making the next.
   */
  public CompletableFuture<Void> record(LogMark mark) {
    CompletableFuture<Void> committed = new CompletableFuture<>();
    loop.execute(() -> send(mark, () -> committed.complete(null)));
    return committed;
  }

  /**
   * Says that confirmed writes may be missing from now on, so that no later erasure claims that the
   * subject had none. It completes at the commit.
   */
  public CompletableFuture<Void> recordLoss() {
    CompletableFuture<Void> committed = new CompletableFuture<>();
    atStart.thenRunAsync(
        () -> sendLoss(Observation.newBuilder(), () -> committed.complete(null)), loop);
    return committed;
  }

  /**
   * The same for a loss that the copy has found by itself, and already lists among its warnings. It
   * completes once that alert is committed too. Only then may the members forget the mark.
   *
   * @param beforeThisStart whether an earlier incarnation had gone on without the writes. It is
   *     then unknown which erasures were swept while the rows were there.
   */
  public CompletableFuture<Void> reportLoss(LogMark lost, boolean beforeThisStart) {
    CompletableFuture<Void> committed = new CompletableFuture<>();
    Runnable done =
        () -> {
          marks.reportedLost(lost);
          committed.complete(null);
        };
    atStart.thenRunAsync(
        () ->
            sendLoss(
                Observation.newBuilder()
                    .setSweptBeforeLoss(
                        beforeThisStart ? PositionSet.getDefaultInstance() : confirmedAtStart),
                () -> onceAlertsAreCommitted.accept(done)),
        loop);
    return committed;
  }

  /**
   * Says how far the log is committed, for the authority's memory.
   *
   * @param soon whether the authority is to hear of it even if no other barrier is due
   */
  public void committed(LogMark mark, boolean soon) {
    marks.commits().note(mark, soon);
  }

  /** Whether {@link #committed} may be given a mark that says how far the log is written. */
  public boolean membersKeepWritten() {
    return marks.commits().membersKeepWritten();
  }

  /** Completes once a majority has synced what is {@link #committed} so far, which may be never. */
  public CompletableFuture<Void> commitsHeard() {
    CompletableFuture<Void> heard = new CompletableFuture<>();
    loop.execute(() -> marks.onceCommitsAreHeard(() -> heard.complete(null)));
    return heard;
  }

  /**
   * Completes once {@link #membersMarks} has what a majority remembers now. The other members'
   * marks are added whenever they can be reached.
   */
  public CompletableFuture<Void> gatherMarks() {
    CompletableFuture<Void> gathered = new CompletableFuture<>();
    loop.execute(() -> marks.gather(() -> gathered.complete(null)));
    return gathered;
  }

  /** What the authority's members have said so far of the shard's commits. */
  public List<LogMark> membersMarks() {
    return marks.gathered().all();
  }

  /** {@code alerts} runs a step once the authority has the store's present warnings. */
  void begin(Receipts channel, NodeCustody record, Consumer<Runnable> alerts) {
    receipts = channel;
    confirmedAtStart = channel.confirmed().toMessage();
    onceAlertsAreCommitted = alerts;
    atStart.complete(record.hasLog() ? Optional.of(record.getLog()) : Optional.empty());
  }

  /** Sends the newest mark again, since a recovered authority may have an older one, or none. */
  void rejoin() {
    if (newest != null) {
      send(newest, () -> {});
    }
    if (loss != null) {
      sendLoss(loss, () -> {});
    }
  }

  private void sendLoss(Observation.Builder seen, Runnable then) {
    loss = seen;
    requireNonNull(receipts).observe(seen.setLossAccepted(true), then);
  }

  private void send(LogMark mark, Runnable then) {
    loop.checkOnLoop();
    newest = mark;
    requireNonNull(receipts).observe(Observation.newBuilder().setLogReached(mark), then);
  }
}
