package dev.cenotaph.authority.state;

import dev.cenotaph.authority.state.Registry.Member;
import dev.cenotaph.authority.state.v1.SweepTotals;
import dev.cenotaph.core.Positions;
import dev.cenotaph.protocol.v1.NodeCustody;

/**
 * What one store's sweeps say of a subject's rows. The copies of a shard hold the same rows, so the
 * largest of their counts stands, and none is added to another.
 */
record RowCounts(ResponsibleCopies responsible) {
  long removed() {
    return responsible.copies().all(responsible.shards()).stream()
        .mapToLong(this::removed)
        .max()
        .orElse(0);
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
        && responsible.firstAsked().filter(this::wasInService).allMatch(this::exact);
  }

  /** Whether it is certain that no copy held a row. A store that never confirmed says nothing. */
  boolean foundNothing(boolean confirmed) {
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

  private boolean exact(Member member) {
    if (!responsible.everConfirmed(member)) {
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
