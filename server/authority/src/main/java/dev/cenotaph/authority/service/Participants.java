package dev.cenotaph.authority.service;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Ascii;
import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import dev.cenotaph.authority.barriers.Leases;
import dev.cenotaph.authority.placement.ForgottenMove;
import dev.cenotaph.authority.state.View;
import dev.cenotaph.authority.state.v1.Change;
import dev.cenotaph.authority.state.v1.Outcome;
import dev.cenotaph.core.Positions;
import dev.cenotaph.protocol.levels.LevelledFields;
import dev.cenotaph.protocol.levels.Levels;
import dev.cenotaph.protocol.v1.BackupRecord;
import dev.cenotaph.protocol.v1.GuardReport;
import dev.cenotaph.protocol.v1.LogHead;
import dev.cenotaph.protocol.v1.Observation;
import dev.cenotaph.protocol.v1.PlaceReport;
import dev.cenotaph.protocol.v1.PlaceRuling;
import dev.cenotaph.protocol.v1.Receipt;
import dev.cenotaph.protocol.v1.ReceiptBatch;
import dev.cenotaph.protocol.v1.ReceiptReplies;
import dev.cenotaph.protocol.v1.ReceiptReply;
import dev.cenotaph.protocol.v1.Remainder;
import dev.cenotaph.protocol.v1.ShardChange;
import dev.cenotaph.protocol.v1.ShardChangeReply;
import dev.cenotaph.protocol.v1.ShardChangeRequest;
import dev.cenotaph.protocol.v1.Standing;
import dev.cenotaph.protocol.v1.StartReply;
import dev.cenotaph.protocol.v1.StartRequest;
import dev.cenotaph.protocol.v1.SweepReport;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * The calls of a store node that need the leader. They throw and fail as {@link Authority}'s do.
 * Whoever calls has made sure that the node speaks as itself.
 */
public final class Participants {
  private static final int MAX_REASON_CHARS = 1000;

  private final Replica replica;
  private final Access access;
  private final Clocks clocks;
  private final String clusterId;

  Participants(Replica replica, Access access, Clocks clocks, String clusterId) {
    this.clocks = clocks;
    this.replica = replica;
    this.access = access;
    this.clusterId = clusterId;
  }

  public CompletableFuture<StartReply> start(StartRequest request) {
    Leases.checkLength(request.getLeaseMs());
    Positions.from(request.getProgress());
    Positions.from(request.getPurged());
    if (!request.getClusterId().equals(clusterId)) {
      return CompletableFuture.failedFuture(
          new ConflictException(
              "This authority serves cluster " + clusterId + ", not " + request.getClusterId()));
    }
    // Every node must start again after a recovery, so this keeps them all from serving.
    Optional<String> closed =
        replica
            .read(view -> view.controls().holds().storesClosed())
            .orElse(Optional.of("This authority node is not ready"));
    if (closed.isPresent()) {
      return CompletableFuture.failedFuture(new UnavailableException(closed.get()));
    }
    if (replica
        .read(view -> ForgottenMove.isShownBy(view, request.getNode(), request.getRemembered()))
        .orElse(false)) {
      return CompletableFuture.completedFuture(
          StartReply.newBuilder().setStanding(Standing.ROLLED_BACK).build());
    }
    Change start = Change.newBuilder().setStart(request.toBuilder().clearRemembered()).build();
    // A node with a lease is answered at the commit. An acknowledgement could wait out the lease of
    // the process that this one replaces, and the store would be closed by then.
    return (mayHoldLease(request) ? access.commit(start) : access.acknowledge(start))
        .thenApply(Outcome::getStarted);
  }

  private boolean mayHoldLease(StartRequest request) {
    return request.getLeaseMs() > 0
        || replica
            .read(view -> view.directives(request.getNode()).getLongestLeaseMs() > 0)
            .orElse(false);
  }

  public CompletableFuture<ReceiptReply> confirm(Receipt receipt) {
    check(receipt);
    return commit(Change.newBuilder().setReceipt(atLevel(receipt)), namesSharers(receipt))
        .thenCompose(outcome -> withErasureTimes(outcome.getConfirmed(), receipt));
  }

  /** From level 6 the receipts are one change, so that they can share a record. */
  public CompletableFuture<ReceiptReplies> confirmAll(ReceiptBatch batch) {
    List<Receipt> receipts = batch.getReceiptsList();
    if (receipts.size() < 2
        || !replica.read(view -> view.controls().level() >= Levels.OF_0_6).orElse(false)) {
      return all(receipts.stream().map(this::confirm));
    }
    receipts.forEach(Participants::check);
    boolean sharers = receipts.stream().anyMatch(Participants::namesSharers);
    return commit(Change.newBuilder().setReceipts(batch), sharers)
        .thenCompose(
            outcome ->
                all(
                    Streams.zip(
                        outcome.getAllConfirmed().getRepliesList().stream(),
                        receipts.stream(),
                        this::withErasureTimes)));
  }

  private static CompletableFuture<ReceiptReplies> all(
      Stream<CompletableFuture<ReceiptReply>> replies) {
    List<CompletableFuture<ReceiptReply>> each = replies.toList();
    return CompletableFuture.allOf(each.toArray(CompletableFuture<?>[]::new))
        .thenApply(
            done ->
                ReceiptReplies.newBuilder()
                    .addAllReplies(Lists.transform(each, CompletableFuture::join))
                    .build());
  }

  private CompletableFuture<Outcome> commit(Change.Builder change, boolean atAgreedTime) {
    return atAgreedTime
        ? clocks.agree(change).thenCompose(agreed -> access.commit(agreed.build()))
        : access.commit(change.build());
  }

  /** The time of such a receipt decides whether a sharer's grace period is over. */
  private static boolean namesSharers(Receipt receipt) {
    return receipt.getObservationsList().stream()
        .anyMatch(seen -> seen.getCalls().getSharedWithCount() > 0);
  }

  /** A confirmation must not be refused for a detail that the cluster's level cannot store. */
  private Receipt atLevel(Receipt receipt) {
    Receipt.Builder fitted = receipt.toBuilder();
    for (int i = 0; i < receipt.getReportsCount(); i++) {
      if (LevelledFields.levelNeeded(receipt.getReports(i)) > 0) {
        int level = replica.read(view -> view.controls().level()).orElse(0);
        fitted.setReports(i, LevelledFields.asAt(level, receipt.getReports(i), SweepReport.class));
      }
    }
    for (int i = 0; i < receipt.getObservationsCount(); i++) {
      // A member that cannot tell the level leaves it in, so it is never dropped unnoticed.
      if (receipt.getObservations(i).hasSweptBeforeLoss()
          && replica.read(view -> view.controls().level() < Levels.OF_0_6).orElse(false)) {
        fitted.getObservationsBuilder(i).clearSweptBeforeLoss();
      }
      if (receipt.getObservations(i).getRechecked().hasRowsKept()
          && replica.read(view -> view.controls().level() < Levels.OF_0_7).orElse(false)) {
        fitted.getObservationsBuilder(i).getRecheckedBuilder().clearRowsKept();
      }
      // Below that level, no hold can be on an erased subject.
      if (receipt.getObservations(i).getCalls().getAsksToExpireCount() > 0
          && replica.read(view -> view.controls().level() < Levels.OF_0_6).orElse(false)) {
        fitted.getObservationsBuilder(i).getCallsBuilder().clearAsksToExpire();
      }
    }
    return fitted.build();
  }

  /** A store may keep rows for a time from their erasure, and may have lost its record of that. */
  private CompletableFuture<ReceiptReply> withErasureTimes(ReceiptReply reply, Receipt receipt) {
    List<Long> announced =
        receipt.getObservationsList().stream()
            .map(Observation::getInspected)
            .filter(found -> !found.hasVerified())
            .flatMap(found -> found.getRemaindersList().stream())
            .map(Remainder::getPosition)
            .toList();
    if (announced.isEmpty() || reply.getStanding() != Standing.CURRENT) {
      return CompletableFuture.completedFuture(reply);
    }
    return access.readUnchecked(
        view -> {
          ReceiptReply.Builder dated = reply.toBuilder();
          for (long position : announced) {
            if (position >= 1 && position <= view.position()) {
              dated.putErasedAtMs(position, view.intents(position - 1, 1).get(0).getAtMs());
            }
          }
          return dated.build();
        });
  }

  /** Answers at the commit, since a shard's state reveals no fence. */
  public CompletableFuture<ShardChangeReply> changeShard(ShardChangeRequest request) {
    ShardChangeRequest.Builder bounded = request.toBuilder();
    ShardChange change = request.getChange();
    checkArgument(
        change.getKindCase() != ShardChange.KindCase.KIND_NOT_SET,
        "A change of a shard is of a kind that this release does not know");
    if (change.hasStoppedBecause()) {
      checkArgument(!change.getStoppedBecause().isEmpty(), "A shard stops for a reason");
      bounded
          .getChangeBuilder()
          .setStoppedBecause(Ascii.truncate(change.getStoppedBecause(), MAX_REASON_CHARS, "..."));
    }
    return access
        .commit(Change.newBuilder().setChangeShard(bounded).build())
        .thenApply(Outcome::getShard);
  }

  /** See {@code Moves.Report}. */
  public CompletableFuture<PlaceRuling> report(PlaceReport report) {
    return access
        .commit(Change.newBuilder().setBy(report.getNode()).setReportPlace(report).build())
        .thenApply(Outcome::getRuling);
  }

  /** Below level 6 no fence is local, whatever a service's database says. */
  public CompletableFuture<?> report(GuardReport report) {
    checkArgument(
        report.getStoresList().stream().allMatch(one -> one.getEpoch() >>> 32 == 0),
        "An epoch is out of range");
    GuardReport.Builder taken = report.toBuilder();
    if (replica.read(view -> view.controls().level() < Levels.OF_0_7).orElse(false)) {
      taken
          .getStoresBuilderList()
          .forEach(store -> store.clearServer().clearGuardAhead().clearBlocked().clearTried());
    }
    return replica.read(view -> view.controls().level() < Levels.OF_0_6).orElse(false)
        ? CompletableFuture.completedFuture(null)
        : access.commit(Change.newBuilder().setGuards(taken).build());
  }

  public CompletableFuture<LogHead> head() {
    return access.read(View::head);
  }

  /** Throws on malformed ranges, which must never reach the state machine. */
  private static void check(Receipt receipt) {
    Positions.from(receipt.getVerified());
    receipt.getObservationsList().forEach(Participants::check);
  }

  private static void check(Observation seen) {
    checkArgument(
        seen.getKindCase() != Observation.KindCase.KIND_NOT_SET,
        "An observation is of a kind that this release does not know");
    Positions.from(seen.getPurged().getPositions());
    Positions.from(seen.getStuck());
    Positions.from(seen.getSweptBeforeLoss());
    Positions.from(seen.getFaults().getWithdrawn());
    Positions.from(seen.getInspected().getVerified());
    Positions.from(seen.getInspected().getAgain());
    Positions.from(seen.getPatrolling().getClean());
    Positions.from(seen.getPatrolled().getClean());
    for (BackupRecord backup : seen.getBackups().getBackupsList()) {
      Positions.from(backup.getSwept());
      Positions.from(backup.getPurged());
    }
  }
}
