package dev.cenotaph.authority.progress;

import dev.cenotaph.authority.state.ControlLedger;
import dev.cenotaph.authority.state.Events;
import dev.cenotaph.authority.state.FenceState;
import dev.cenotaph.authority.state.v1.Copy;
import dev.cenotaph.authority.state.v1.Declaration;
import dev.cenotaph.authority.state.v1.Event;
import dev.cenotaph.authority.state.v1.Intent;
import dev.cenotaph.authority.state.v1.Outcome;
import dev.cenotaph.authority.state.v1.Registration;
import dev.cenotaph.authority.stores.DirectiveLedger;
import dev.cenotaph.authority.stores.Registry;
import dev.cenotaph.authority.stores.Registry.Member;
import dev.cenotaph.authority.stores.StoreCopies;
import dev.cenotaph.core.FenceLog;
import dev.cenotaph.core.Positions;
import dev.cenotaph.protocol.StoreFaults;
import dev.cenotaph.protocol.levels.Levels;
import dev.cenotaph.protocol.v1.Account;
import dev.cenotaph.protocol.v1.Directives;
import dev.cenotaph.protocol.v1.FaultReport;
import dev.cenotaph.protocol.v1.Find;
import dev.cenotaph.protocol.v1.Finding;
import dev.cenotaph.protocol.v1.Inspected;
import dev.cenotaph.protocol.v1.Leftovers;
import dev.cenotaph.protocol.v1.NodeCustody;
import dev.cenotaph.protocol.v1.Observation;
import dev.cenotaph.protocol.v1.OtherSubject;
import dev.cenotaph.protocol.v1.RecheckResult;
import dev.cenotaph.protocol.v1.Remainder;
import dev.cenotaph.protocol.v1.Retained;
import dev.cenotaph.protocol.v1.StoreFault;
import dev.cenotaph.protocol.v1.Withdrawal;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntSupplier;
import java.util.stream.LongStream;

/**
 * Applies what stores say beyond a count: kept rows, coverage, other spellings and faults, and the
 * confirmations that they take back. A method that takes a node's state gives its new one.
 */
public final class InspectionLedger {
  private static final int WITHDRAWALS_LISTED = 100;
  private static final int SPANS_LISTED = 100;
  private static final int OVERDUE_LISTED = 4096;

  /** A node that has a reminder acts on it well within this time. */
  private static final long OVERDUE_AFTER_MS = 10_000;

  private final InspectionRecords records;
  private final ProgressTable progress;
  private final FenceLog log;
  private final DirectiveLedger orders;
  private final AlertLedger alerts;
  private final Events events;
  private final CustodyLedger custody;
  private final IntSupplier level;

  public InspectionLedger(
      ProgressTable progress,
      FenceLog log,
      DirectiveLedger orders,
      ControlLedger controls,
      CustodyLedger custody) {
    this.custody = custody;
    this.progress = progress;
    this.log = log;
    this.orders = orders;
    records = progress.inspections();
    alerts = controls.alerts();
    events = controls.events();
    level = () -> controls.levels().saved().getLevel();
  }

  private boolean isAt(int least) {
    return level.getAsInt() >= least;
  }

  /** Dates the end of the last recovery's doubt, for the positions that a receipt confirms. */
  void endDoubt(Member member, NodeState node, Positions verified, long atMs) {
    NodeCustody kept = node.kept().record();
    if (kept.getDoubtsCount() > 0) {
      Positions mended = verified.intersect(Positions.from(kept.getDoubted()));
      records.endDoubt(member.number(), kept.getDoubtsCount() - 1, mended, atMs);
    }
  }

  /** Ends the withdrawals among the positions that a receipt confirms. */
  NodeState verified(Member member, NodeState node, Positions verified, long atMs) {
    Positions withdrawn = Positions.from(node.kept().record().getWithdrawn());
    Positions mended = withdrawn.intersect(verified);
    if (mended.isEmpty()) {
      return node;
    }
    Positions dated = mended.intersect(node.kept().everWithdrawn());
    if (!dated.isEmpty()) {
      records.endWithdrawals(member.number(), dated, atMs);
    }
    // If the store names its tables, they follow in the same receipt.
    records.putVerified(member.number(), mended, atMs, 0);
    return node.keeping(
        node.kept().record().toBuilder().setWithdrawn(withdrawn.minus(mended).toMessage()));
  }

  /** {@code before} is the node's state without this receipt. */
  NodeState observed(Member member, NodeState before, NodeState node, Observation seen) {
    if (seen.hasInspected()) {
      return inspected(member, before, node, seen.getInspected(), seen.getAtMs());
    }
    if (seen.getRechecked().hasRowsKept()) {
      compareKeptRows(member, seen.getRechecked());
    }
    if (seen.hasPatrolled()) {
      listOverdue(member, seen.getAtMs());
    }
    if (seen.hasFaults()) {
      return faulted(member, node, seen.getFaults(), seen.getAtMs());
    }
    return seen.hasStuck()
        ? stuck(member, node, Positions.from(seen.getStuck()), seen.getAtMs())
        : node;
  }

  /** Takes an operator's word that the rows under another spelling are someone else's. */
  public Outcome.Builder declare(Declaration declaration, Registry registry, Intent intent) {
    long position = declaration.getErasureId();
    String spelling = declaration.getStoredAs();
    Registration store = registry.store(declaration.getStore());
    if (store == null || position < 1 || position > log.position()) {
      return FenceState.conflict("There is no such store or erasure");
    }
    String subject = log.get(position).getSubject();
    // Only an external store reports spellings, and it has one copy.
    StoreCopies copies = registry.copiesOf(store);
    int node = copies.counted(copies.shardOf(subject)).get(0).number();
    Leftovers left = records.leftovers(node, position);
    if (Leftover.isDeclared(left, spelling)) {
      return Outcome.newBuilder();
    }
    if (!left.getStoredAsList().contains(spelling)) {
      return FenceState.conflict(
          store.getStore() + " has not reported that it holds this id as " + spelling);
    }
    OtherSubject.Builder word =
        OtherSubject.newBuilder()
            .setPosition(position)
            .setStoredAs(spelling)
            .setBy(intent.getBy())
            .setAtMs(intent.getAtMs())
            .setReason(declaration.getReason());
    Leftovers next = left.toBuilder().addOtherSubjects(word).build();
    records.put(node, position, next);
    events.add(
        event("other_subject_declared", intent, store.getStore(), position)
            .putDetails("stored_as", spelling)
            .putDetails("reason", declaration.getReason()));
    excuse(store.getStore(), next);
    return Outcome.newBuilder();
  }

  /** A restore can take away a kept row and its reminder, and leave the progress whole. */
  private void listOverdue(Member member, long atMs) {
    Positions late = records.dueBefore(member.number(), atMs - OVERDUE_AFTER_MS, OVERDUE_LISTED);
    orders.change(
        member.store().getStore(),
        directives ->
            setOverdue(directives, late.plus(overdue(directives)).lowest(OVERDUE_LISTED)));
  }

  /** A store that counts other kept rows than it has listed is asked to list them again. */
  private void compareKeptRows(Member member, RecheckResult counted) {
    long position = counted.getPosition();
    if (counted.getRowsKept() != Leftover.keptRows(records.leftovers(member.number(), position))) {
      orders.change(
          member.store().getStore(),
          directives -> setOverdue(directives, overdue(directives).plus(Positions.of(position))));
    }
  }

  private static Positions overdue(Directives.Builder directives) {
    return Positions.from(directives.getOverdue());
  }

  private static void setOverdue(Directives.Builder directives, Positions positions) {
    if (positions.isEmpty()) {
      directives.clearOverdue();
    } else {
      directives.setOverdue(positions.toMessage());
    }
  }

  /** Nobody will see a retired store's kept rows go, so their erasures stay settled. */
  public void retired(Registration store, Intent intent) {
    for (Copy copy : store.getCopiesList()) {
      for (long position : records.keptBy(copy.getNumber())) {
        if (!isAt(Levels.OF_0_7)) {
          records.countKeeper(position, -1);
        }
        if (isAt(Levels.OF_0_7) || !records.isRetained(position)) {
          events.add(event("retention_abandoned", intent, store.getStore(), position));
        }
      }
    }
  }

  /** Counts again the kept rows of the stores that were retired below feature level 7. */
  public void reachedLevel7(Registry registry) {
    registry.stores().stream()
        .filter(Registration::hasRetired)
        .flatMap(store -> store.getCopiesList().stream())
        .flatMapToLong(copy -> LongStream.of(records.keptBy(copy.getNumber())))
        .forEach(position -> records.countKeeper(position, 1));
  }

  private NodeState inspected(
      Member member, NodeState before, NodeState node, Inspected found, long atMs) {
    Positions logged = Positions.range(1, log.position());
    Positions verified = Positions.from(found.getVerified()).intersect(logged);
    if (found.hasCoverage()) {
      records.putCoverage(member.number(), found.getCoverageId(), found.getCoverage());
    }
    NodeCustody.Builder next = node.kept().record().toBuilder();
    if (isAt(Levels.OF_0_7)) {
      found.getRemaindersList().forEach(left -> noteMoreKeptRows(member, before, left, atMs, next));
    }
    records.putVerified(member.number(), verified, atMs, found.getCoverageId());
    Map<Long, Finding> findings = new TreeMap<>();
    records
        .withLeftovers(member.number(), verified)
        .forEach(position -> findings.put(position, Finding.getDefaultInstance()));
    for (Remainder left : found.getRemaindersList()) {
      if (logged.contains(left.getPosition())) {
        findings.put(left.getPosition(), left.getFinding());
      }
    }
    findings.forEach(
        (position, finding) -> {
          long keptUntilMs =
              lastDate(member, records.leftovers(member.number(), position).getRetainedList());
          if (lastDate(member, finding.getRetainedList()) < keptUntilMs) {
            noteEnd(position, keptUntilMs, found.getStoreNowMs(), next);
          }
          Leftovers left = update(member, before, position, finding, atMs);
          if (!verified.contains(position)) {
            excuse(member.store().getStore(), left);
          }
        });
    orders.change(
        member.store().getStore(),
        directives -> {
          List<OtherSubject> needed =
              directives.getOtherSubjectsList().stream()
                  .filter(word -> !verified.contains(word.getPosition()))
                  .toList();
          directives.clearOtherSubjects().addAllOtherSubjects(needed);
          setOverdue(directives, overdue(directives).minus(verified));
        });
    unpurge(node, Positions.from(found.getAgain()), atMs, next);
    return node.keeping(next);
  }

  /**
   * More kept rows than a standing confirmation lists are a lapse, unless a restore brought them.
   */
  private void noteMoreKeptRows(
      Member member, NodeState before, Remainder left, long atMs, NodeCustody.Builder next) {
    long position = left.getPosition();
    NodeCustody kept = before.kept().record();
    if (!before.progress().contains(position)
        || before.kept().withholds(position)
        || Positions.from(kept.getRestoring().getRewound()).contains(position)) {
      return;
    }
    Account.Builder known = records.account(member.number(), position);
    long more =
        left.getFinding().getRetainedList().stream().mapToLong(Retained::getRows).sum()
            - Leftover.keptRows(known.getLeftovers());
    boolean restored =
        Leftover.everHeldRows(known.getLeftovers())
            && next.getWentBackAtMs() > known.getVerifiedAtMs();
    if (more > 0 && !restored) {
      boolean asked =
          progress.custody().recheck(member.number(), position).getAtMs() > known.getVerifiedAtMs();
      Find.Builder find =
          Find.newBuilder()
              .setPosition(position)
              .setRows(more)
              .setFinder(asked ? Find.Finder.RECHECK : Find.Finder.PATROL);
      custody.keptRowsFound(member, before, find.build(), atMs, next);
    }
  }

  private Leftovers update(
      Member member, NodeState node, long position, Finding finding, long atMs) {
    Leftovers before = records.leftovers(member.number(), position);
    boolean keeps = finding.getRetainedCount() > 0;
    boolean ends = !keeps && before.getRetainedCount() > 0;
    Leftovers.Builder dated = before.toBuilder();
    if (isAt(Levels.OF_0_7)) {
      dated.clearKept().addAllKept(Shortfalls.keptSpans(before));
      int last = dated.getKeptCount() - 1;
      if (ends && dated.getKept(last).getUntilMs() == 0) {
        dated.getKeptBuilder(last).setUntilMs(atMs);
      } else if (keeps && before.getRetainedCount() == 0 && last + 1 < SPANS_LISTED) {
        dated.addKeptBuilder().setFromMs(node.progress().contains(position) ? atMs : 0);
      }
    }
    Leftovers after =
        dated
            .clearRetained()
            .addAllRetained(finding.getRetainedList())
            .clearStoredAs()
            .addAllStoredAs(finding.getStoredAsList())
            .setHadOtherSpellings(before.getHadOtherSpellings() || finding.getStoredAsCount() > 0)
            .setRetentionEndedAtMs(keeps ? 0 : ends ? atMs : before.getRetentionEndedAtMs())
            .setRetentionEndedIncarnation(
                ends ? node.incarnation() : before.getRetentionEndedIncarnation())
            .build();
    records.put(member.number(), position, after);
    if (ends && !records.isRetained(position)) {
      events.add(
          event("retention_ended", by(member, atMs), member.store().getStore(), position)
              .putAllDetails(after.getKeptCount() > 1 ? Map.of("again", "true") : Map.of()));
    }
    return after;
  }

  /** An agent's reminder of rows that a hold keeps is later than their date. */
  private long lastDate(Member member, List<Retained> kept) {
    boolean reminded = isAt(Levels.OF_0_7) && !member.store().hasHosting();
    return kept.stream()
        .mapToLong(rows -> Math.max(rows.getUntilMs(), reminded ? rows.getFirstDueMs() : 0))
        .max()
        .orElse(0);
  }

  /**
   * Records enough for a node to tell, from its reminders, that a restore has brought back the rows
   * that were to be kept longest, and are gone.
   */
  private static void noteEnd(long position, long untilMs, long nowMs, NodeCustody.Builder next) {
    if (untilMs > nowMs) {
      next.setEndedEarly(
              Positions.from(next.getEndedEarly()).plus(Positions.of(position)).toMessage())
          .setEndedEarlyUntilMs(Math.max(next.getEndedEarlyUntilMs(), untilMs));
    } else if (untilMs > next.getRetentionEndedThroughMs()) {
      next.setRetentionEndedThroughMs(untilMs);
      if (untilMs >= next.getEndedEarlyUntilMs()) {
        next.clearEndedEarly();
      }
    }
  }

  /** Tells the store of an erasure's declarations, also when a restore has made it ask again. */
  private void excuse(String store, Leftovers left) {
    for (OtherSubject word : left.getOtherSubjectsList()) {
      OtherSubject order = word.toBuilder().clearBy().clearAtMs().clearReason().build();
      orders.change(
          store,
          directives -> {
            if (!directives.getOtherSubjectsList().contains(order)) {
              directives.addOtherSubjects(order).setRetries(directives.getRetries() + 1);
            }
          });
    }
  }

  private NodeState faulted(Member member, NodeState node, FaultReport report, long atMs) {
    alerts.faulted(member, report.getFaultsList(), atMs);
    NodeCustody.Builder next =
        node.kept().record().toBuilder()
            .clearFaults()
            .addAllFaults(report.getFaultsList())
            .setWaitingFor(report.getWaitingFor())
            .setRepairedAtMs(report.getRepairedAtMs());
    if (isAt(Levels.OF_0_7)
        && member.store().getHosting().getDirectory()
        && !next.getHistory().isEmpty()
        && (isOutOfReach(report.getFaultsList())
            || isOutOfReach(node.kept().record().getFaultsList()))) {
      // Its mark stood still meanwhile, so nothing would show a restore to that time.
      next.setLacksIdentifiers(true);
    }
    Positions fresh = withdraw(node, Positions.from(report.getWithdrawn()), atMs, next);
    if (!fresh.isEmpty()) {
      String why =
          report.getFaultsCount() == 0
              ? "The store took in rows that earlier sweeps may not have covered"
              : StoreFaults.sentence(report.getFaultsList());
      noteWithdrawal(member, fresh, why, atMs);
    }
    return node.keeping(next);
  }

  private static boolean isOutOfReach(List<StoreFault> faults) {
    return faults.stream().anyMatch(fault -> fault.getKind() == StoreFault.Kind.FAILED_CALL);
  }

  NodeState withdrawAll(Member member, NodeState node, String why, long atMs) {
    NodeCustody.Builder next = node.kept().record().toBuilder();
    noteWithdrawal(member, withdraw(node, node.progress(), atMs, next), why, atMs);
    return node.keeping(next);
  }

  private void noteWithdrawal(Member member, Positions fresh, String why, long atMs) {
    if (!fresh.isEmpty()) {
      long number =
          events.add(
              Events.of("confirmations_withdrawn", by(member, atMs))
                  .setStore(member.store().getStore())
                  .putDetails("why", why));
      records.putWithdrawal(
          member.number(), number, withdrawal(why, atMs).setPositions(fresh.toMessage()).build());
    }
  }

  private NodeState stuck(Member member, NodeState node, Positions positions, long atMs) {
    NodeCustody.Builder next = node.kept().record().toBuilder();
    for (long position : withdraw(node, positions, atMs, next).stream().toArray()) {
      String why = progress.totals(member.number(), position).getLastError();
      Leftovers.Builder left = records.leftovers(member.number(), position).toBuilder();
      if (left.addWithdrawals(withdrawal(why, atMs)).getWithdrawalsCount() > WITHDRAWALS_LISTED) {
        left.removeWithdrawals(0);
      }
      records.put(member.number(), position, left.build());
      events.add(
          event("confirmations_withdrawn", by(member, atMs), member.store().getStore(), position)
              .putDetails("why", why));
    }
    return node.keeping(next);
  }

  private Withdrawal.Builder withdrawal(String why, long atMs) {
    return Withdrawal.newBuilder()
        .setAtMs(atMs)
        .setWhy(why)
        .setEndedAtMs(isAt(Levels.OF_0_6) ? InspectionRecords.OPEN : 0);
  }

  /** Gives those of the positions that had been confirmed and not yet withdrawn. */
  private Positions withdraw(
      NodeState node, Positions positions, long atMs, NodeCustody.Builder next) {
    Positions before = Positions.from(next.getWithdrawn());
    Positions fresh = positions.intersect(node.progress()).minus(before);
    next.setWithdrawn(before.plus(fresh).toMessage());
    if (isAt(Levels.OF_0_6) && !fresh.isEmpty()) {
      next.setEverWithdrawn(node.kept().everWithdrawn().plus(fresh).toMessage());
    }
    unpurge(node, fresh, atMs, next);
    CustodyLedger.soilPasses(next, fresh);
    return fresh;
  }

  private static void unpurge(
      NodeState node, Positions positions, long atMs, NodeCustody.Builder next) {
    if (!positions.isEmpty()) {
      CustodyLedger.owePurge(
          next.setPurged(node.kept().purged().minus(positions).toMessage()), atMs);
    }
  }

  private static Intent by(Member member, long atMs) {
    return Intent.newBuilder().setBy(member.name()).setAtMs(atMs).build();
  }

  private Event.Builder event(String type, Intent intent, String store, long position) {
    return Events.of(type, intent)
        .setSubject(log.get(position).getSubject())
        .setStore(store)
        .putDetails("erasure_id", events.erasureId(position));
  }
}
