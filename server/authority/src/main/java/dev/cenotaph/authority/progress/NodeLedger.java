package dev.cenotaph.authority.progress;

import com.google.common.collect.ImmutableSortedMap;
import dev.cenotaph.authority.state.FenceState;
import dev.cenotaph.authority.state.v1.Recover;
import dev.cenotaph.authority.state.v1.Registration;
import dev.cenotaph.authority.state.v1.Stamp;
import dev.cenotaph.authority.state.v1.Summary;
import dev.cenotaph.authority.state.v1.Verification;
import dev.cenotaph.authority.stores.Registry;
import dev.cenotaph.authority.stores.Registry.Member;
import dev.cenotaph.core.FenceLog;
import dev.cenotaph.core.HistoryTag;
import dev.cenotaph.core.Positions;
import dev.cenotaph.protocol.v1.Directives;
import dev.cenotaph.protocol.v1.Observation;
import dev.cenotaph.protocol.v1.Receipt;
import dev.cenotaph.protocol.v1.Standing;
import dev.cenotaph.protocol.v1.StartReply;
import dev.cenotaph.protocol.v1.StartRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The part of the {@link FenceState} that store nodes' starts and receipts change: each copy's
 * incarnation, progress and longest lease. Its callers have found the node to be in service.
 */
public final class NodeLedger {
  private final FenceLog log;
  private final ProgressTable records;
  private final CustodyLedger custody;
  private final InspectionLedger inspections;
  private final AlertLedger alerts;
  private final List<NodeState> nodes = new ArrayList<>();
  private ImmutableSortedMap<String, Integer> longestLeasesMs;
  private @Nullable Map<String, Directives> followedOrders;
  private @Nullable Registry followedRegistry;

  public NodeLedger(
      Summary saved,
      FenceLog log,
      ProgressTable records,
      CustodyLedger custody,
      InspectionLedger inspections,
      AlertLedger alerts) {
    this.log = log;
    this.records = records;
    this.custody = custody;
    this.inspections = inspections;
    this.alerts = alerts;
    saved.getNodesList().forEach(node -> nodes.add(NodeState.from(node)));
    longestLeasesMs = ImmutableSortedMap.copyOf(saved.getLongestLeasesMsMap());
  }

  /** A copy, in the order of the copies' numbers. */
  public List<NodeState> states() {
    return List.copyOf(nodes);
  }

  public ImmutableSortedMap<String, Integer> longestLeasesMs() {
    return longestLeasesMs;
  }

  public NodeState get(Member member) {
    return nodes.get(member.number());
  }

  public void set(Member member, NodeState node) {
    nodes.set(member.number(), node);
  }

  /** Adds new copies, and gives the number of the first. */
  public int add(List<NodeState> fresh) {
    int first = nodes.size();
    nodes.addAll(fresh);
    return first;
  }

  /** Whether a start will be answered {@code CURRENT}. */
  public boolean accepts(Member member, StartRequest request) {
    NodeState node = get(member);
    return isCurrent(node, request) || request.getReplaces() == node.incarnation();
  }

  /**
   * Whether a new process may have rows. One that is new to its disk and has swept nothing is
   * empty.
   */
  public boolean restartsWithRows(Member member, StartRequest request) {
    NodeState node = get(member);
    return !isCurrent(node, request)
        && (node.disk().id() == request.getDiskId() || !progress(request).isEmpty());
  }

  private static boolean isCurrent(NodeState node, StartRequest request) {
    return node.incarnation() > 0 && node.bootId() == request.getBootId();
  }

  /** Runs {@code incarnated} if this makes a new incarnation. */
  public StartReply.Builder start(
      Member member, StartRequest request, long era, long atMs, Runnable incarnated) {
    NodeState node = nodes.get(member.number());
    int earlierLeaseMs = longestLeasesMs.getOrDefault(member.id().name(), 0);
    boolean current = isCurrent(node, request);
    boolean foreign = request.getSealed() && !HistoryTag.fits(progress(request), log, era);
    if (!current && request.getReplaces() == node.incarnation()) {
      node = node.started(request.getBootId());
      node = request.getBlind() ? node : custody.started(node, unsealed(request, era), atMs);
      nodes.set(member.number(), node);
      if (request.getLeaseMs() > earlierLeaseMs) {
        lengthen(Map.of(member.id().name(), request.getLeaseMs()));
      }
      incarnated.run();
      current = true;
    }
    return StartReply.newBuilder()
        .setStanding(current ? Standing.CURRENT : Standing.SUPERSEDED)
        .setIncarnation(node.incarnation())
        .setEarlierLeaseMs(earlierLeaseMs)
        .setConfirmed(node.confirmed().toMessage())
        .setForeignProgress(foreign)
        .setCustody(node.kept().record());
  }

  /** Leaves out what the node's files say of another history's erasures. */
  private StartRequest unsealed(StartRequest request, long era) {
    return request.getSealed()
        ? request.toBuilder()
            .setProgress(HistoryTag.vouched(progress(request), log, era).toMessage())
            .setPurged(
                HistoryTag.vouched(Positions.from(request.getPurged()), log, era).toMessage())
            .build()
        : request;
  }

  private static Positions progress(StartRequest request) {
    return Positions.from(request.getProgress());
  }

  /** For a receipt from the copy's current incarnation. The verification says when it came. */
  public void confirm(
      Member member, List<Member> shard, Receipt receipt, Verification.Builder verification) {
    long atMs = verification.getReceivedAtMs();
    NodeState node = nodes.get(member.number());
    if (member.writtenOff()) {
      nodes.set(member.number(), CustodyLedger.afterWriteOff(node, receipt.getObservationsList()));
    } else if (receipt.getSequence() > node.sequence()) {
      // Ignore confirmations of positions that do not exist yet, or they would count for later
      // erasures.
      Positions logged = Positions.range(1, log.position());
      long countedFrom = countedFrom(receipt, node);
      receipt.getReportsList().stream()
          .filter(report -> logged.contains(report.getPosition()))
          .forEach(
              report ->
                  records.addReport(
                      member.number(),
                      report,
                      countedFrom != 0 && countedFrom <= report.getPosition()));
      Positions verified = Positions.from(receipt.getVerified()).intersect(logged);
      verification
          .setAtMs(receipt.getVerifiedAtMs() > 0 ? receipt.getVerifiedAtMs() : atMs)
          .setIncarnation(node.incarnation())
          .setCountedFrom(countedFrom);
      NodeState before = node;
      node = verify(member, verified, verification, receipt.getSequence());
      for (Observation seen : receipt.getObservationsList()) {
        node =
            inspections.observed(
                member, before, custody.observed(member, shard, node, seen, atMs), seen);
      }
      if (!receipt.getHistory().isEmpty()) {
        node = node.keeping(node.kept().record().toBuilder().setHistory(receipt.getHistory()));
      }
      alerts.reported(member, node, receipt.getReportsList(), atMs);
      nodes.set(member.number(), node);
    }
  }

  private NodeState verify(
      Member member, Positions verified, Verification.Builder verification, long sequence) {
    Positions fresh = verified.minus(get(member).progress());
    fresh.forEachRange(
        (first, last) ->
            records
                .verifications()
                .put(member.number(), last, verification.setFirst(first).build()));
    NodeState node = get(member).confirmed(sequence, verification.getReceivedAtMs(), fresh);
    inspections.endDoubt(member, node, verified, verification.getAtMs());
    node = custody.verified(member, node, verified, verification.getAtMs());
    return inspections.verified(member, node, verified, verification.getAtMs());
  }

  /** Confirms an erasure on an operator's word. */
  public void attested(Member member, long position, Stamp stamp) {
    long atMs = stamp.getIntent().getAtMs();
    Verification.Builder word =
        Verification.newBuilder()
            .setAtMs(atMs)
            .setReceivedAtMs(atMs)
            .setRevision(stamp.getRevision());
    set(member, verify(member, Positions.of(position), word, get(member).sequence()));
    alerts.reported(member, get(member), List.of(), atMs);
  }

  /** Ends the copy's incarnation, and withdraws all that it has confirmed. */
  public void startOver(Member member, String why, long atMs) {
    set(member, inspections.withdrawAll(member, get(member).started(0), why, atMs));
  }

  /** A recovery may have lost the reports of every erasure that it has put in doubt. */
  private static long countedFrom(Receipt receipt, NodeState node) {
    return receipt.getCountedFrom() == 0
        ? 0
        : Math.max(receipt.getCountedFrom(), node.kept().doubted().last() + 1);
  }

  public void recovered(Recover recover, Registry registry, long atMs) {
    RecoveryEpoch.adoptRunning(recover.getRunningList(), registry, nodes);
    Map<String, Integer> leasesMs = new TreeMap<>(recover.getLeasesMsMap());
    for (Registration store : registry.active().toList()) {
      for (Member member : registry.copiesOf(store).all()) {
        set(member, custody.recovered(get(member), log.position(), atMs));
        if (recover.getBehind()) {
          RecoveryEpoch.doubtEmptyLog(member, get(member), recover.getRunningList())
              .ifPresent(node -> set(member, node));
        }
      }
    }
    // Each of a node's copies may hold its lease.
    recover
        .getLeasesMsMap()
        .forEach(
            (node, leaseMs) ->
                registry
                    .membersOn(node)
                    .forEach(member -> leasesMs.merge(member.id().name(), leaseMs, Math::max)));
    lengthen(leasesMs);
  }

  /** Takes every copy of a store to hold the longest lease that an operator has named for it. */
  @SuppressWarnings("ReferenceEquality")
  public // Both are immutable, and most commands replace neither.
  void followLeaseOrders(Registry registry, Map<String, Directives> orders) {
    if (registry == followedRegistry && orders == followedOrders) {
      return;
    }
    followedRegistry = registry;
    followedOrders = orders;
    Map<String, Integer> leasesMs = new TreeMap<>();
    for (Registration store : registry.active().toList()) {
      int leaseMs =
          orders
              .getOrDefault(store.getStore(), Directives.getDefaultInstance())
              .getLongestLeaseMs();
      if (leaseMs > 0) {
        registry.copiesOf(store).all().forEach(member -> leasesMs.put(member.id().name(), leaseMs));
      }
    }
    lengthen(leasesMs);
  }

  private void lengthen(Map<String, Integer> leasesMs) {
    Map<String, Integer> longer = new TreeMap<>(longestLeasesMs);
    leasesMs.forEach((node, leaseMs) -> longer.merge(node, leaseMs, Math::max));
    longestLeasesMs = ImmutableSortedMap.copyOf(longer);
  }
}
