package dev.cenotaph.authority.progress;

import dev.cenotaph.authority.stores.DirectiveLedger;
import dev.cenotaph.authority.stores.Registry.Member;
import dev.cenotaph.core.Positions;
import dev.cenotaph.protocol.Limits;
import dev.cenotaph.protocol.levels.Levels;
import dev.cenotaph.protocol.v1.Find;
import dev.cenotaph.protocol.v1.Lapse;
import dev.cenotaph.protocol.v1.LogMark;
import dev.cenotaph.protocol.v1.NodeCustody;
import dev.cenotaph.protocol.v1.Observation;
import dev.cenotaph.protocol.v1.PatrolPass;
import dev.cenotaph.protocol.v1.PositionSet;
import dev.cenotaph.protocol.v1.Recheck;
import dev.cenotaph.protocol.v1.RecheckResult;
import dev.cenotaph.protocol.v1.StartRequest;
import java.util.List;
import java.util.function.IntSupplier;

/**
 * Applies what follows a confirmation: finds, purges, patrols, rechecks and restores. Each method
 * gives the node's new state.
 */
public final class CustodyLedger {

  private final CustodyRecords records;
  private final DirectiveLedger orders;
  private final IntSupplier level;
  private long lapses;

  public CustodyLedger(
      CustodyRecords records, DirectiveLedger orders, long lapses, IntSupplier level) {
    this.level = level;
    this.records = records;
    this.orders = orders;
    this.lapses = lapses;
  }

  /** How many lapses there have ever been. */
  public long lapses() {
    return lapses;
  }

  /**
   * Withdraws the confirmations and purges that a starting node's files do not show. The files
   * cannot show whether their last purge came before or after a find, so an erasure that ever
   * lapsed is purged again.
   */
  NodeState started(NodeState node, StartRequest request, long atMs) {
    CustodyState kept = node.kept();
    NodeCustody.Builder next = kept.record().toBuilder();
    // A start that was logged by an older release gives no number of shards, and may still be
    // replayed here.
    if (node.incarnation() == 1
        && request.getShards() != 0
        && !next.hasLog()
        && !node.disk().record().getMayHaveRun()) {
      next.setLog(LogMark.getDefaultInstance());
    }
    // A node drops what it withdraws from its progress, which is no restore.
    Positions rewound =
        node.progress()
            .minus(Positions.from(request.getProgress()))
            .minus(Positions.from(next.getWithdrawn()));
    if (!rewound.isEmpty()) {
      Positions earlier = Positions.from(next.getRestoring().getRewound());
      next.clearPass()
          .getRestoringBuilder()
          .setNoticedAtMs(atMs)
          .setRewound(earlier.plus(rewound).toMessage());
    }
    Positions purged =
        kept.purged()
            .intersect(Positions.from(request.getPurged()))
            .minus(rewound.plus(kept.everLapsed()));
    if (!purged.equals(kept.purged())) {
      owePurge(next.setPurged(purged.toMessage()), atMs);
    }
    return node.keeping(next);
  }

  /**
   * Withdraws every confirmation and purge, because a recovered state may lack a later find or
   * restore. That goes for positions that it never saw confirmed too: the receipt may be lost.
   */
  NodeState recovered(NodeState node, long position, long atMs) {
    NodeCustody.Builder next = node.kept().record().toBuilder();
    if (!node.kept().purged().isEmpty()) {
      owePurge(next.clearPurged(), atMs);
    }
    if (level.getAsInt() >= Levels.OF_0_7) {
      next.addDoubtsBuilder().setAtMs(atMs).setThrough(position);
    }
    // Any kept row that was due by now may have gone, in a receipt that was lost.
    next.setRetentionEndedThroughMs(Math.max(next.getRetentionEndedThroughMs(), atMs));
    return node.keeping(next.setDoubted(Positions.range(1, position).toMessage()));
  }

  /** Ends the lapses among the positions that a receipt confirms, and starts the purge's clock. */
  NodeState verified(Member member, NodeState node, Positions verified, long atMs) {
    CustodyState kept = node.kept();
    Positions mended = verified.intersect(kept.lapsed());
    boolean unchanged =
        mended.isEmpty() && kept.doubted().isEmpty() && kept.record().getUnpurgedSinceMs() != 0;
    if (verified.isEmpty() || unchanged) {
      return node;
    }
    mended.forEachRange(
        (first, last) -> {
          for (long position = first; position <= last; position++) {
            Lapse lapse = records.lastLapse(member.number(), position);
            records.updateLapse(lapse.toBuilder().setVerifiedAgainAtMs(atMs).build());
          }
        });
    NodeCustody.Builder next = kept.record().toBuilder();
    next.setDoubted(Positions.from(next.getDoubted()).minus(verified).toMessage());
    owePurge(next.setLapsed(kept.lapsed().minus(mended).toMessage()), atMs);
    return node.keeping(next);
  }

  /** Ends a written-off copy's lapses, which nobody will verify again. */
  public void writtenOff(Member member, NodeState node, long atMs) {
    node.kept().lapsed().stream()
        .mapToObj(position -> records.lastLapse(member.number(), position))
        .forEach(lapse -> records.updateLapse(lapse.toBuilder().setWrittenOffAtMs(atMs).build()));
  }

  /**
   * A written-off disk that is running again cannot clear its name. It can only show that it holds
   * more than was thought.
   */
  static NodeState afterWriteOff(NodeState node, List<Observation> observations) {
    NodeCustody.Builder next = node.kept().record().toBuilder();
    Positions purged = node.kept().purged();
    for (Observation seen : observations) {
      purged = purged.minus(positions(seen.getFound().getFindsList()));
    }
    return node.keeping(next.setPurged(purged.toMessage()));
  }

  /** {@code shard} has the copies of the member's shard that are not written off. */
  NodeState observed(
      Member member, List<Member> shard, NodeState node, Observation seen, long receivedAtMs) {
    NodeCustody.Builder next = node.kept().record().toBuilder();
    switch (seen.getKindCase()) {
      case FOUND -> found(member, node, seen, next);
      case RECHECKED -> rechecked(member, shard, node, seen);
      case PURGED -> purged(member, node, seen, next);
      case PATROLLING -> next.setPass(seen.getPatrolling());
      case PATROLLED ->
          next.clearPass().setLastPass(seen.getPatrolled()).setPasses(next.getPasses() + 1);
      case CALLS, INSPECTED, FAULTS, STUCK -> {
        // The InspectionLedger applies these.
      }
      case BACKUPS -> next.setBackups(seen.getBackups());
      case LOG_REACHED -> {
        if (seen.getLogReached().getOffset() - next.getLog().getOffset()
            >= Limits.OFFSETS_SKIPPED_BY_LOSS) {
          noteLoss(node, next);
        }
        next.setLog(seen.getLogReached());
      }
      case LOSS_ACCEPTED -> {
        noteLoss(node, next);
        if (seen.hasSweptBeforeLoss()) {
          next.setConfirmedBeforeLoss(
              Positions.from(next.getConfirmedBeforeLoss())
                  .intersect(Positions.from(seen.getSweptBeforeLoss()))
                  .toMessage());
        }
        if (member.store().getHosting().getDirectory() && level.getAsInt() >= Levels.OF_0_6) {
          next.setLacksIdentifiers(true);
        }
        if (member.store().hasHosting() && level.getAsInt() >= Levels.OF_0_5) {
          next.setWentBackAtMs(receivedAtMs);
        }
      }
      case STOPPED ->
          next.setCleanStop(seen.getStopped().toBuilder().setIncarnation(node.incarnation()));
      case PURGE_STATUS -> next.setPurgeStatus(seen.getPurgeStatus());
      case QUARANTINE_PASSED -> {
        if (next.hasRestoring()) {
          records.putRestore(
              member.number(),
              // What is withdrawn was let out of the quarantine unswept.
              next.getRestoring().toBuilder()
                  .setRewound(
                      Positions.from(next.getRestoring().getRewound())
                          .minus(Positions.from(next.getWithdrawn()))
                          .toMessage())
                  .setPassedAtMs(seen.getAtMs())
                  .setIncarnation(node.incarnation())
                  .build());
          next.clearRestoring();
        }
      }
      case KIND_NOT_SET ->
          throw new IllegalStateException("An observation was written by a later release");
    }
    return node.keeping(next);
  }

  /** Only the first loss is kept, since any erasure that was open at a later one was open then. */
  private static void noteLoss(NodeState node, NodeCustody.Builder next) {
    if (!next.hasConfirmedBeforeLoss()) {
      next.setConfirmedBeforeLoss(node.progress().toMessage());
    }
  }

  /** A recheck counts all of the rows, and the patrol then meets the same ones. */
  private long rowsWith(Lapse open, Find find) {
    boolean counted =
        open.getFinder() == Find.Finder.RECHECK || find.getFinder() == Find.Finder.RECHECK;
    return counted && level.getAsInt() >= Levels.OF_0_5
        ? Math.max(open.getRows(), find.getRows())
        : open.getRows() + find.getRows();
  }

  private void found(Member member, NodeState node, Observation seen, NodeCustody.Builder next) {
    CustodyState kept = node.kept();
    List<Find> finds =
        seen.getFound().getFindsList().stream()
            .filter(find -> node.progress().contains(find.getPosition()))
            .toList();
    for (Find find : finds) {
      if (kept.lapsed().contains(find.getPosition())) {
        Lapse open = records.lastLapse(member.number(), find.getPosition());
        records.updateLapse(open.toBuilder().setRows(rowsWith(open, find)).build());
      } else {
        records.addLapse(member.number(), lapse(member, node, find, seen.getAtMs()).build());
      }
    }
    Positions found = positions(finds);
    next.setLapsed(kept.lapsed().plus(found).toMessage())
        .setEverLapsed(kept.everLapsed().plus(found).toMessage())
        .setPurged(kept.purged().minus(found).toMessage());
    soilPasses(next, found);
  }

  /** Rows that a rule keeps have turned up after the confirmation, and are listed from now on. */
  void keptRowsFound(
      Member member, NodeState node, Find find, long atMs, NodeCustody.Builder next) {
    records.addLapse(
        member.number(), lapse(member, node, find, atMs).setVerifiedAgainAtMs(atMs).build());
    next.setEverLapsed(
        Positions.from(next.getEverLapsed()).plus(positions(List.of(find))).toMessage());
  }

  private Lapse.Builder lapse(Member member, NodeState node, Find find, long atMs) {
    return Lapse.newBuilder()
        .setNumber(++lapses)
        .setErasureId(find.getPosition())
        .setStore(member.store().getStore())
        .setNode(member.name())
        .setIncarnation(node.incarnation())
        .setFinder(find.getFinder())
        .setFoundAtMs(atMs)
        .setRows(find.getRows());
  }

  private static Positions positions(List<Find> finds) {
    return Positions.of(finds.stream().mapToLong(Find::getPosition).toArray());
  }

  /** Says that no pass so far is clean for these erasures. */
  static void soilPasses(NodeCustody.Builder next, Positions found) {
    if (next.hasPass()) {
      soil(next.getPassBuilder(), found);
    }
    if (next.hasLastPass()) {
      soil(next.getLastPassBuilder(), found);
    }
  }

  private void rechecked(Member member, List<Member> shard, NodeState node, Observation seen) {
    Recheck last = records.recheck(member.number(), seen.getRechecked().getPosition());
    if (seen.getRechecked().getNumber() > last.getResult().getNumber()) {
      records.putRecheck(
          member.number(),
          Recheck.newBuilder()
              .setResult(seen.getRechecked())
              .setAtMs(seen.getAtMs())
              .setIncarnation(node.incarnation())
              .setTimes(last.getTimes() + 1)
              .build());
    }
    RecheckResult answer = seen.getRechecked();
    if (shard.stream()
        .map(copy -> records.recheck(copy.number(), answer.getPosition()))
        .allMatch(latest -> latest.getResult().getNumber() >= answer.getNumber())) {
      orders.recheckAnswered(member.store().getStore(), answer.getNumber());
    }
  }

  private void purged(Member member, NodeState node, Observation seen, NodeCustody.Builder next) {
    PositionSet claimed = seen.getPurged().getPositions();
    Positions before = node.kept().purged();
    Positions fresh = Positions.from(claimed).intersect(node.confirmed()).minus(before);
    // A node reports its backups before its purge. Its clock may have been set back since them.
    long backupsThroughMs =
        next.getBackups().getBackupsList().stream()
            .mapToLong(ErasureHistories::cleansedAtMs)
            .max()
            .orElse(0);
    fresh.forEachRange(
        (first, last) ->
            records.putPurge(member.number(), first, last, seen.getAtMs(), backupsThroughMs));
    Positions purged = before.plus(fresh);
    next.setPurged(purged.toMessage())
        .setLastPurgeAtMs(seen.getAtMs())
        .setUnpurgedSinceMs(
            purged.containsAll(node.confirmed()) ? 0 : seen.getPurged().getStartedAtMs());
  }

  private static void soil(PatrolPass.Builder pass, Positions found) {
    pass.setClean(Positions.from(pass.getClean()).minus(found).toMessage());
  }

  static void owePurge(NodeCustody.Builder next, long atMs) {
    if (next.getUnpurgedSinceMs() == 0) {
      next.setUnpurgedSinceMs(atMs);
    }
  }
}
