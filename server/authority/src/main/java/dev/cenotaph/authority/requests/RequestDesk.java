package dev.cenotaph.authority.requests;

import static dev.cenotaph.authority.state.FenceState.conflict;

import dev.cenotaph.authority.access.TokenLedger;
import dev.cenotaph.authority.state.ControlRecords;
import dev.cenotaph.authority.state.Events;
import dev.cenotaph.authority.state.FenceState;
import dev.cenotaph.authority.state.v1.BrakeOrder;
import dev.cenotaph.authority.state.v1.Change;
import dev.cenotaph.authority.state.v1.ClockSpan;
import dev.cenotaph.authority.state.v1.Control;
import dev.cenotaph.authority.state.v1.HeldRequest;
import dev.cenotaph.authority.state.v1.Intent;
import dev.cenotaph.authority.state.v1.Outcome;
import dev.cenotaph.authority.state.v1.Requester;
import dev.cenotaph.authority.state.v1.Salvage;
import dev.cenotaph.authority.state.v1.SavedHolds;
import dev.cenotaph.core.FenceLog;
import dev.cenotaph.protocol.levels.Levels;
import dev.cenotaph.protocol.v1.Fence;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.LongFunction;

/** Applies the commands about requests, holds and brakes, by handing each to its ledger. */
public final class RequestDesk {
  private static final String NO_REQUEST = "No request has this id";

  /**
   * What these ledgers use of the rest of the state.
   *
   * @param append adds entries to the fence log
   * @param intents gives the intent behind the entry at a position
   * @param level gives the feature level
   */
  public record Host(
      FenceLog log,
      ControlRecords records,
      Events events,
      TokenLedger tokens,
      BiConsumer<List<Fence>, Intent> append,
      LongFunction<Intent> intents,
      Consumer<Requester> replaceIntents,
      IntSupplier level) {

    /** Below that level, every command must have the outcome that it has in release 0.4.0. */
    boolean atLevel5() {
      return level.getAsInt() >= Levels.OF_0_5;
    }

    /** Below that level, every command must have the outcome that it has in release 0.5.0. */
    boolean atLevel6() {
      return level.getAsInt() >= Levels.OF_0_6;
    }

    /** Below that level, every command must have the outcome that it has in release 0.6.0. */
    boolean atLevel7() {
      return level.getAsInt() >= Levels.OF_0_7;
    }

    People people() {
      return new People(tokens.tokenList());
    }
  }

  final Host host;
  final RequestLedger requests;
  final PolicyLedger policy;
  final BatchLedger batches;
  private final HoldLedger holds;

  public RequestDesk(SavedHolds saved, Host host) {
    this.host = host;
    requests = new RequestLedger(saved, host);
    policy = new PolicyLedger(saved.getPolicy(), host);
    batches = new BatchLedger(saved.getBatches(), host, requests, policy, this::holds);
    holds = new HoldLedger(saved, host, requests, batches);
  }

  public HoldBook book() {
    return holds.book();
  }

  public BrakeBook brakes() {
    return new BrakeBook(host.records, policy.saved(), batches.saved(), batches.nextDueMs());
  }

  public boolean cancelledAfter(String subject, long revision) {
    return requests.cancelledAfter(subject, revision);
  }

  /** Whether the subject is under a hold, or has a request that waits. */
  public boolean delays(String subject) {
    return holds.isHeld(subject) || !requests.waitingFor(subject).isEmpty();
  }

  /** Takes note of a new operator's token, and says whether it counts as its creator. */
  public boolean admitOperator() {
    return policy.admitOperator();
  }

  /** See {@link PolicyLedger#operatorRevoked}. */
  public void operatorRevoked(List<String> tokensLeft, Intent intent) {
    policy.operatorRevoked(tokensLeft, intent);
  }

  /** Whether the change meets brakes of which its proposer had not heard. */
  public boolean lacksClocks(Change change) {
    return change.getClocks().getUnread() && !policy.inForce().equals(Policies.NONE);
  }

  public Outcome.Builder erase(Change change, Intent intent) {
    if (holds.unconfirmed()) {
      return conflict(holds.whyUnconfirmed());
    }
    return batches
        .under(change.getErase().getBatchKey(), intent.getBy())
        .filter(BrakeBook::isCancelled)
        .map(
            batch ->
                conflict(BrakeBook.whoCancelled(batch) + ", so the rest of its file is refused"))
        .orElseGet(() -> new EraseJudge(this, change, intent).finish());
  }

  public Outcome.Builder apply(Change change, Intent intent, long revision) {
    Control control = change.getControl();
    return switch (control.getKindCase()) {
      case PLACE -> holds.place(control.getPlace(), control.getMaxHolds(), intent);
      case LIFT -> holds.lift(control.getLift(), intent, brakesAt(change.getClocks(), intent));
      case CANCEL -> cancel(control.getCancel(), intent, revision);
      case CONFIRM_HOLDS -> holds.confirm(control, intent);
      case EXPIRE -> {
        holds.expire(intent, brakesAt(change.getClocks(), intent));
        batches.advance(intent.getAtMs());
        yield Outcome.newBuilder();
      }
      case BRAKES -> apply(control.getBrakes(), intent, revision);
      case DUE_DATE -> new DueDates(host, requests).change(control.getDueDate(), intent, revision);
      default -> throw new IllegalArgumentException(control.getKindCase() + " is about no request");
    };
  }

  private Outcome.Builder apply(BrakeOrder order, Intent intent, long revision) {
    return switch (order.getKindCase()) {
      case SET -> policy.set(order.getSet(), intent);
      case APPROVE_PROPOSAL -> policy.approve(order.getApproveProposal(), intent);
      case WITHDRAW_PROPOSAL -> policy.withdraw(order.getWithdrawProposal(), intent);
      case APPROVE_TOKEN -> host.tokens.approve(order.getApproveToken(), intent, revision);
      case APPROVE_BATCH -> batches.approve(order.getApproveBatch(), order.getSubjects(), intent);
      case APPROVE_REQUEST ->
          requests
              .find(order.getApproveRequest())
              .map(request -> batches.approveOne(request, intent))
              .orElseGet(() -> conflict(NO_REQUEST));
      case CANCEL_BATCH -> batches.cancel(order.getCancelBatch(), intent, revision);
      case GO_ON_CANCELLING -> batches.goOnCancelling(order.getGoOnCancelling());
      case KIND_NOT_SET -> throw FenceState.fromLaterRelease();
    };
  }

  /** See {@link HoldLedger#contradicted}. */
  public void contradicted(String node, Intent intent) {
    holds.contradicted(node, intent);
  }

  /** {@code number} is above any that the lost state can have given out. */
  public void recovered(long number, boolean totalLoss) {
    holds.recovered(number, totalLoss);
    requests.leapTo(number);
    batches.leapTo(number);
    policy.recovered(number);
  }

  public void salvage(Salvage found, Intent intent, long revision) {
    Brakes brakes = brakesAt(ClockSpan.getDefaultInstance(), intent);
    policy.tighten(found.getPolicy(), intent);
    found.getLoneOperatorsList().forEach(person -> policy.leftAlone(person, intent));
    found
        .getOvertakenMap()
        .forEach((subject, position) -> overtaken(subject, position, intent, brakes));
    found.getHoldsList().forEach(hold -> holds.adopt(hold, intent));
    for (HeldRequest cancelled : found.getCancellationsList()) {
      HeldRequest own = host.records.request(cancelled.getNumber());
      batches.leave(own);
      requests.withdraw(cancelled.toBuilder().setBatch(own.getBatch()).build(), revision);
    }
    List<HeldRequest> braked = new ArrayList<>();
    for (HeldRequest other : found.getRequestsList()) {
      HeldRequest request = requests.adopt(other, intent);
      holds.noteRequestOf(request.getSubject());
      if (other.getBatch() != 0 && requests.waits(request.getNumber())) {
        braked.add(request);
      }
    }
    batches.adopt(braked, intent, brakes);
  }

  Brakes brakesAt(ClockSpan read, Intent intent) {
    long ownMs = intent.getAtMs();
    return new Brakes(
        host,
        policy,
        read.getLatestMs() != 0
            ? read
            : ClockSpan.newBuilder().setEarliestMs(ownMs).setLatestMs(ownMs).build());
  }

  HoldLedger holds() {
    return holds;
  }

  /** A recovery has found the subject's tombstone, so its request and its holds are over. */
  private void overtaken(String subject, long position, Intent intent, Brakes brakes) {
    requests
        .waitingFor(subject)
        .forEach(
            request -> {
              batches.leave(request);
              requests.started(request, position);
            });
    holds.overtaken(subject, intent, brakes);
  }

  private Outcome.Builder cancel(long number, Intent intent, long revision) {
    HeldRequest request = requests.find(number).orElse(null);
    if (request == null || request.getErasureId() != 0) {
      return conflict(request == null ? NO_REQUEST : HoldBook.TOO_LATE_TO_CANCEL);
    }
    if (requests.waits(number)) {
      batches.leave(request);
      requests.cancel(request, intent, revision);
    }
    return Outcome.newBuilder().setNumber(number);
  }
}
