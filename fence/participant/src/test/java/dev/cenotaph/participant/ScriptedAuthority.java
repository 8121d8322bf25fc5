package dev.cenotaph.participant;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.cenotaph.core.FenceLog;
import dev.cenotaph.core.HistoryTag;
import dev.cenotaph.core.Positions;
import dev.cenotaph.protocol.Marks;
import dev.cenotaph.protocol.v1.AttestReply;
import dev.cenotaph.protocol.v1.Attestation;
import dev.cenotaph.protocol.v1.BarrierReply;
import dev.cenotaph.protocol.v1.BarrierRequest;
import dev.cenotaph.protocol.v1.CleanStop;
import dev.cenotaph.protocol.v1.Directives;
import dev.cenotaph.protocol.v1.Fence;
import dev.cenotaph.protocol.v1.Find;
import dev.cenotaph.protocol.v1.Incarnation;
import dev.cenotaph.protocol.v1.LogHead;
import dev.cenotaph.protocol.v1.LogMark;
import dev.cenotaph.protocol.v1.MemberList;
import dev.cenotaph.protocol.v1.NodeCustody;
import dev.cenotaph.protocol.v1.Observation;
import dev.cenotaph.protocol.v1.Receipt;
import dev.cenotaph.protocol.v1.ReceiptBatch;
import dev.cenotaph.protocol.v1.ReceiptReplies;
import dev.cenotaph.protocol.v1.ReceiptReply;
import dev.cenotaph.protocol.v1.RecordReply;
import dev.cenotaph.protocol.v1.Refusal;
import dev.cenotaph.protocol.v1.RefusalBatch;
import dev.cenotaph.protocol.v1.ShardChangeReply;
import dev.cenotaph.protocol.v1.ShardChangeRequest;
import dev.cenotaph.protocol.v1.ShardState;
import dev.cenotaph.protocol.v1.Standing;
import dev.cenotaph.protocol.v1.StartReply;
import dev.cenotaph.protocol.v1.StartRequest;
import dev.cenotaph.protocol.v1.SweepReport;
import dev.cenotaph.protocol.v1.SyncedMark;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.ObjIntConsumer;

/** Three authority members whose every move a test dictates. */
final class ScriptedAuthority implements AuthorityLink {
  record Attesting(Attestation request, CompletableFuture<AttestReply> reply) {}

  final List<Attesting> attestations = new ArrayList<>();
  FenceLog log;
  final long[] applied = new long[3];
  final boolean[] silent = new boolean[3];
  final Set<Refusal> audited = new LinkedHashSet<>();
  final List<SweepReport> reports = new ArrayList<>();
  final List<Runnable> heldReplies = new ArrayList<>();

  /** For each member whose disk lags, the offset up to which it has synced the node's commits. */
  final Map<Integer, Long> syncedOnlyTo = new HashMap<>();

  /** For each of those, the notice that it sends once it has caught up. */
  final Map<Integer, Runnable> syncNotices = new HashMap<>();

  boolean tellsOfSyncs;

  /** What each member has of an earlier incarnation's commits. */
  final Map<Integer, LogMark> marks = new HashMap<>();

  List<LogMark> reportedLost = List.of();

  long membersVersion;

  /** A newer list that the process has heard of, and that the link takes up when it is told to. */
  long heardVersion;

  boolean holdsReplies;
  boolean auditDown;

  int barriersToMembers;
  long fencesSent;
  LogMark committed;
  String trouble;
  int receiptBatches;
  Positions confirmed = Positions.NONE;
  Positions exempt = Positions.NONE;
  Directives directives = Directives.getDefaultInstance();
  final List<Receipt> receipts = new ArrayList<>();
  private CleanStop cleanStop = CleanStop.getDefaultInstance();
  final List<Find> finds = new ArrayList<>();
  private Positions doubted = Positions.NONE;
  ShardState shard = ShardState.newBuilder().setVersion(1).build();
  final List<CompletableFuture<ShardChangeReply>> shardChanges = new ArrayList<>();
  long incarnation;
  long reported;
  int leaseClaims;
  boolean retired;

  /** Whether starts are of different nodes, so that none replaces another. */
  boolean manyNodes;

  final List<RefusalBatch> auditedBatches = new ArrayList<>();

  /** Whether it is on disks from before the node's start. */
  boolean forgotStart;

  private long era;
  private long recoveredAt;
  private ObjIntConsumer<BarrierReply> listener;

  ScriptedAuthority(FenceLog log) {
    this.log = log;
  }

  /** Erases or reopens a subject on every member. No notice is sent. */
  long fence(String subject) {
    long generation = log.generation(subject) + 1;
    log.append(List.of(Fence.newBuilder().setSubject(subject).setGeneration(generation).build()));
    Arrays.fill(applied, log.position());
    return log.position();
  }

  /** Keeps the fences and the running incarnation, and forgets every confirmation. */
  void recover() {
    era++;
    forgotStart = false;
    recoveredAt = log.position();
    confirmed = Positions.NONE;
    doubted = Positions.range(1, recoveredAt);
  }

  void announceFences(int member) {
    listener.accept(BarrierReply.newBuilder().setApplied(applied[member]).build(), member);
  }

  void announceShard() {
    listener.accept(BarrierReply.newBuilder().setShardsChanged(true).build(), 0);
  }

  @Override
  public int members() {
    return applied.length;
  }

  @Override
  public long membersVersion() {
    return membersVersion;
  }

  @Override
  public void follow(MemberList heard) {
    membersVersion = Math.max(membersVersion, heardVersion);
  }

  @Override
  public void listen(ObjIntConsumer<BarrierReply> newListener) {
    listener = newListener;
  }

  @Override
  public void barrier(int member, BarrierRequest request) {

    barriersToMembers++;
    committed = request.getCommitted();
    reported = request.getPosition() - request.getLease().getUninstalled();
    leaseClaims += Integer.signum(request.getLease().getLengthMs());
    long through = Math.min(applied[member], request.getPosition() + request.getMaxFences());
    BarrierReply.Builder answer = BarrierReply.newBuilder();
    Optional.ofNullable(syncedOnlyTo.get(member)).ifPresent(answer::setSyncedOnlyTo);
    if (tellsOfSyncs && request.getAwaitsSync() && answer.hasSyncedOnlyTo()) {
      answer.setWillTellSynced(true);
      var synced =
          SyncedMark.newBuilder().setRound(request.getRound()).setOffset(Marks.reach(committed));
      BarrierReply notice = BarrierReply.newBuilder().setSynced(synced).build();
      syncNotices.put(member, () -> listener.accept(notice, member));
    }
    reportedLost = request.getReportedLostList();
    if (request.getWantsCommitted()) {
      Optional.ofNullable(marks.get(member)).ifPresent(answer::addCommitsHeard);
    }
    BarrierReply reply =
        answer
            .setRound(request.getRound())
            .setStanding(standing(request.getFrom()))
            .setApplied(applied[member])
            .setDirectives(directives)
            .setShard(shard)
            .addAllFences(log.read(request.getPosition() + 1, through))
            .setThrough(log.headAt(through))
            .build();
    fencesSent += reply.getFencesCount();
    if (holdsReplies) {
      heldReplies.add(() -> listener.accept(reply, member));
    } else if (!silent[member]) {
      listener.accept(reply, member);
    }
  }

  @Override
  public CompletionStage<StartReply> start(int member, StartRequest request) {
    return completedFuture(
        StartReply.newBuilder()
            .setStanding(Standing.CURRENT)
            .setIncarnation(request.getReplaces() < 0 ? incarnation : ++incarnation)
            .setEra(era)
            .setForeignProgress(!HistoryTag.fits(Positions.from(request.getProgress()), log, era))
            .setShard(shard)
            .setRegisteredAt(recoveredAt)
            .setExempt(exempt.toMessage())
            .setConfirmed(confirmed.toMessage())
            .setCustody(
                NodeCustody.newBuilder().setDoubted(doubted.toMessage()).setCleanStop(cleanStop))
            .setHead(log.head())
            .build());
  }

  @Override
  public CompletionStage<ReceiptReplies> confirmAll(int member, ReceiptBatch batch) {
    receiptBatches++;
    return AuthorityLink.super.confirmAll(member, batch);
  }

  @Override
  public CompletionStage<ReceiptReply> confirm(int member, Receipt receipt) {
    if (standing(receipt.getFrom()) == Standing.RECOVERED) {
      return completedFuture(ReceiptReply.newBuilder().setStanding(Standing.RECOVERED).build());
    }
    if (forgotStart) {
      return completedFuture(ReceiptReply.newBuilder().setStanding(Standing.SUPERSEDED).build());
    }
    confirmed = confirmed.plus(Positions.from(receipt.getVerified()));
    doubted = doubted.minus(confirmed);
    receipts.add(receipt);
    for (Observation seen : receipt.getObservationsList()) {
      if (seen.hasStopped()) {
        cleanStop = seen.getStopped().toBuilder().setIncarnation(incarnation).build();
      }
      for (Find find : seen.getFound().getFindsList()) {
        finds.add(find);
        confirmed = confirmed.minus(Positions.of(find.getPosition()));
      }
    }
    reports.addAll(receipt.getReportsList());
    Standing standing = standing(receipt.getFrom());
    return completedFuture(ReceiptReply.newBuilder().setStanding(standing).build());
  }

  @Override
  public CompletionStage<ShardChangeReply> changeShard(int member, ShardChangeRequest request) {
    CompletableFuture<ShardChangeReply> reply = new CompletableFuture<>();
    shardChanges.add(reply);
    return reply;
  }

  @Override
  public CompletionStage<AttestReply> attest(int member, Attestation request) {
    trouble = request.getTrouble();
    var call = new Attesting(request, new CompletableFuture<>());
    attestations.add(call);
    return call.reply;
  }

  @Override
  public CompletionStage<LogHead> head(int member) {
    return completedFuture(log.head());
  }

  @Override
  public CompletionStage<RecordReply> record(int member, RefusalBatch batch) {
    if (auditDown) {
      return new CompletableFuture<>();
    }
    audited.addAll(batch.getRefusalsList());
    auditedBatches.add(batch);
    return completedFuture(RecordReply.getDefaultInstance());
  }

  private Standing standing(Incarnation from) {
    if (retired) {
      return Standing.UNREGISTERED;
    }
    if (from.getEra() < era) {
      return Standing.RECOVERED;
    }
    return from.getNumber() < incarnation && !manyNodes ? Standing.SUPERSEDED : Standing.CURRENT;
  }
}
