package dev.cenotaph.authority.progress;

import dev.cenotaph.authority.state.v1.SweepTotals;
import dev.cenotaph.authority.stores.Registry.Member;
import dev.cenotaph.authority.stores.StoreCopies;
import dev.cenotaph.core.Positions;
import dev.cenotaph.protocol.v1.NodeCustody;
import java.util.List;
import java.util.function.Predicate;

/**
 * What one store's sweeps say of a subject's rows. The copies of a shard hold the same rows, so no
 * count is added to another. The count of the copy that led stands, since a follower may have
 * missed the last writes and deletes. If that is not known, the largest does.
 */
record RowCounts(ResponsibleCopies responsible) {
  /** A parent's count is left out from the cut on, since it could be more than a lower bound. */
  long removed() {
    return largestCount(
        shard ->
            !responsible.copies().wasCutOff(shard, responsible.shard(), responsible.position()));
  }

  /** A split's other half still has rows that were since deleted, so not every shard counts. */
  private long largestCount(Predicate<Integer> shards) {
    return responsible.shards().stream()
        .filter(shards)
        .flatMap(shard -> countersOf(shard).stream())
        .mapToLong(this::removed)
        .max()
        .orElse(0);
  }

  /**
   * Between a cut and the word that the child serves, the child may have been copied from rows that
   * were swept, or may have deleted some itself. Nothing says which, unless the counts are alike.
   */
  private boolean halvesAgree() {
    int owner = responsible.shard();
    return responsible.shards().stream()
        .filter(shard -> responsible.copies().wasCutOff(shard, owner, responsible.position()))
        .filter(shard -> !responsible.copies().hadHandedOver(shard, owner, responsible.position()))
        .filter(shard -> responsible.copies().onceOwned(shard, owner))
        .allMatch(parent -> largestCount(parent::equals) == largestCount(shard -> shard == owner));
  }

  private List<Member> countersOf(int shard) {
    List<Member> all = responsible.copies().all(shard);
    return all.size() == 1
        ? all
        : all.stream()
            .filter(member -> exact(member) && led(member))
            .findFirst()
            .map(List::of)
            .orElse(all);
  }

  /** Before feature level 7, only the members' clocks ordered a takeover and an erasure. */
  private boolean led(Member member) {
    long from = responsible.verification(member).getLedFrom();
    if (from != 0) {
      return from <= responsible.position();
    }
    long sinceMs = responsible.verification(member).getLedSinceMs();
    return sinceMs != 0
        && sinceMs <= responsible.records().intent(responsible.position()).getAtMs();
  }

  /** Without the count of the copy that led, nothing says which of two others is right. */
  private boolean agree(int shard) {
    return countersOf(shard).stream()
            .filter(
                member ->
                    responsible.everConfirmed(member)
                        && responsible.verification(member).hasLedSinceMs())
            .filter(
                member ->
                    !responsible.state(member).disk().inherited().contains(responsible.position()))
            .mapToLong(this::removed)
            .distinct()
            .count()
        <= 1;
  }

  long removed(Member member) {
    SweepTotals totals = totals(member);
    return responsible.everConfirmed(member)
        ? Math.max(totals.getRowsRemoved(), totals.getRowsHeld())
        : totals.getRowsRemoved();
  }

  /**
   * For a store that has confirmed. A copy that was behind never stored the last rows, so every
   * copy's count must be exact. The patrol removes what it finds without a report, so a lapse
   * leaves a lower bound.
   */
  boolean exact() {
    return responsible.lapses().isEmpty()
        && responsible.firstAsked().filter(this::wasInService).allMatch(this::exact)
        && responsible.shards().stream().allMatch(this::agree)
        && halvesAgree();
  }

  /** Whether it is certain that no copy held a row. A store that never confirmed says nothing. */
  boolean foundNothing(boolean confirmed) {
    if (ancestorLostRows()) {
      return false;
    }
    for (Member member : responsible.copies().all(responsible.shards())) {
      SweepTotals totals = totals(member);
      if (totals.getRowsRemoved() > 0
          || totals.getRowsHeld() > 0
          || wasWrittenOffUnchecked(member)
          || mayHaveLostRows(member)
          || Leftover.everHeldRows(
              responsible
                  .records()
                  .inspections()
                  .leftovers(member.number(), responsible.position()))) {
        return false;
      }
    }
    return responsible.firstAsked().noneMatch(responsible::everConfirmed) || (confirmed && exact());
  }

  /** What was lost before a split had rows of both halves. */
  private boolean ancestorLostRows() {
    StoreCopies copies = responsible.copies();
    int owner = responsible.shard();
    return copies.store().getSplitsCount() > 0
        && copies.all().stream()
            .anyMatch(
                member ->
                    (copies.leftHolding(member, owner) && wasWrittenOffUnchecked(member))
                        || (copies.onceOwned(member.shard(), owner) && mayHaveLostRows(member)));
  }

  /** Even if the other copies have no row, such a disk may have had the only ones. */
  private boolean wasWrittenOffUnchecked(Member member) {
    return member.writtenOff()
        && !responsible.deletedBefore(member)
        && !responsible.everConfirmed(member)
        && !responsible.state(member).disk().inherited().contains(responsible.position());
  }

  /** Whether the subject's rows may have gone in an accepted loss, before any sweep could count. */
  private boolean mayHaveLostRows(Member member) {
    NodeState node = responsible.state(member);
    NodeCustody kept = node.kept().record();
    return kept.hasConfirmedBeforeLoss()
        && !Positions.from(kept.getConfirmedBeforeLoss()).contains(responsible.position())
        && !node.disk().inherited().contains(responsible.position());
  }

  /** Whether the copy was still in service when the erasure began, and so may have removed rows. */
  private boolean wasInService(Member member) {
    return !member.writtenOff()
        || responsible.position() <= member.copy().getWrittenOff().getStamp().getPosition();
  }

  /** Rows that come back are not counted twice, but a restore can bring more than were counted. */
  private boolean exact(Member member) {
    if (!responsible.everConfirmed(member) || totals(member).getRowsReturned() > removed(member)) {
      return false;
    }
    long countedFrom = responsible.verification(member).getCountedFrom();
    return totals(member).getHeldExact()
        || (countedFrom != 0 && countedFrom <= responsible.position());
  }

  SweepTotals totals(Member member) {
    return responsible.records().totals(member.number(), responsible.position());
  }
}
