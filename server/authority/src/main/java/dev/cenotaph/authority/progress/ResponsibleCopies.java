package dev.cenotaph.authority.progress;

import dev.cenotaph.authority.state.v1.Verification;
import dev.cenotaph.authority.stores.Registry.Member;
import dev.cenotaph.authority.stores.StoreCopies;
import dev.cenotaph.protocol.v1.Lapse;
import dev.cenotaph.protocol.v1.NodeCustody;
import dev.cenotaph.protocol.v1.Withdrawal;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * The copies of one store that answer for an erasure: those of the shards that hold the subject,
 * and any other on which a row of it has been found.
 *
 * @param completeBefore a revision before which the erasure had first completed, if that is known,
 *     or else {@link Long#MAX_VALUE}
 */
public record ResponsibleCopies(
    StoreCopies copies,
    int shard,
    long position,
    List<NodeState> nodes,
    ProgressTable records,
    long completeBefore) {
  NodeState state(Member member) {
    return nodes.get(member.number());
  }

  /**
   * The owning shard, and around a split any other that held the subject at or since the erasure.
   */
  List<Integer> shards() {
    return copies.holders(shard, position);
  }

  boolean holds(Member member) {
    return shards().contains(member.shard());
  }

  /** Those shards' copies that are not written off. */
  List<Member> owners() {
    return copies.counted(shards());
  }

  /** Such a copy's files were gone before the erasure began, so it has no part in it. */
  boolean deletedBefore(Member member) {
    return member.deleted() && member.copy().getWrittenOff().getStamp().getPosition() < position;
  }

  /** All of them, written off or not. */
  Stream<Member> all() {
    return copies.all().stream()
        .filter(member -> !deletedBefore(member))
        .filter(
            member ->
                holds(member)
                    || copies.leftHolding(member, shard)
                    || state(member).kept().everLapsed().contains(position));
  }

  /** The copies that the store waits for. */
  public Stream<Member> pending() {
    return copies.counted().stream()
        .filter(
            member ->
                (holds(member) && !state(member).covers(position))
                    || state(member).kept().withholds(position));
  }

  /** The copies that the store's first confirmation had to wait for, or still does. */
  public Stream<Member> firstAsked() {
    return copies.all(copies.holders(shard, position, completeBefore)).stream()
        .filter(member -> !deletedBefore(member))
        .filter(member -> !state(member).disk().inherited().contains(position));
  }

  public boolean everConfirmed(Member member) {
    return state(member).progress().contains(position);
  }

  /** Whether the copy has counted zero, and has not taken that back. */
  boolean stands(Member member) {
    return everConfirmed(member)
        && !state(member).kept().withholds(position)
        && !retiredWithKeptRows(member);
  }

  /** Such a copy never counted zero, and nobody will see the rows go. */
  boolean retiredWithKeptRows(Member member) {
    return copies.store().hasRetired()
        && records.inspections().leftovers(member.number(), position).getRetainedCount() > 0;
  }

  /** Only for a copy that has {@link #everConfirmed}. */
  public Verification verification(Member member) {
    return records.verifications().get(member.number(), position);
  }

  /**
   * The copy that speaks for the store: the last to confirm of those that were {@link #firstAsked},
   * or else the first in service.
   */
  Member decisive() {
    return copies.all(shards()).size() == 1
        ? owners().get(0)
        : firstAsked()
            .filter(this::everConfirmed)
            .max(Comparator.comparingLong(member -> verification(member).getAtMs()))
            .orElse(owners().get(0));
  }

  /** Oldest first. */
  List<Lapse> lapses() {
    return all()
        .flatMap(member -> lapses(member).stream())
        .sorted(Comparator.comparingLong(Lapse::getNumber))
        .toList();
  }

  List<Lapse> lapses(Member member) {
    return state(member).kept().everLapsed().contains(position)
        ? records.custody().lapses(member.number(), position)
        : List.of();
  }

  /**
   * A time in which a copy's confirmation did not stand.
   *
   * @param untilMs 0 while it lasts
   */
  record Gap(long fromMs, long untilMs) {}

  /**
   * The lapses, and the withdrawals by any copy of the store or by a recovery. It may leave out
   * those that did not begin before a time.
   */
  List<Gap> gaps(long beforeMs) {
    List<Gap> gaps = new ArrayList<>();
    for (Lapse lapse : lapses()) {
      gaps.add(
          new Gap(
              lapse.getFoundAtMs(),
              Math.max(lapse.getVerifiedAgainAtMs(), lapse.getWrittenOffAtMs())));
    }
    for (Member member : copies.all()) {
      long writtenOffAtMs = member.copy().getWrittenOff().getStamp().getIntent().getAtMs();
      if (state(member).kept().record().getDoubtsList().stream()
          .anyMatch(doubt -> doubt.getAtMs() < beforeMs && position <= doubt.getThrough())) {
        addDoubts(member, writtenOffAtMs, gaps);
      }
      if (state(member).kept().everWithdrawn().contains(position)) {
        for (Withdrawal one : records.inspections().withdrawals(member.number(), position)) {
          long endedAtMs = one.getEndedAtMs();
          if (endedAtMs != 0) {
            gaps.add(
                new Gap(
                    one.getAtMs(),
                    endedAtMs == InspectionRecords.OPEN ? writtenOffAtMs : endedAtMs));
          }
        }
      }
    }
    return gaps;
  }

  /** A doubt that the next recovery met ends with that one's. */
  private void addDoubts(Member member, long writtenOffAtMs, List<Gap> gaps) {
    List<NodeCustody.Doubt> doubts = state(member).kept().record().getDoubtsList();
    long untilMs = writtenOffAtMs;
    for (int i = doubts.size() - 1; i >= 0 && position <= doubts.get(i).getThrough(); i--) {
      untilMs = records.inspections().doubtEndedAtMs(member.number(), i, position).orElse(untilMs);
      gaps.add(new Gap(doubts.get(i).getAtMs(), untilMs));
    }
  }

  /**
   * The copies in service that can hold a byte of the subject. One that never started cannot,
   * unless it is the child of a split, whose files are made first.
   */
  Stream<Member> holders() {
    return all()
        .filter(member -> !member.writtenOff())
        .filter(
            member ->
                state(member).incarnation() > 0
                    || state(member).kept().record().getLog().getOffset() > 0
                    || !state(member).covers(position));
  }

  /** 0 until all the {@link #holders} have purged it. */
  long purgedAtMs() {
    long[] times = holders().mapToLong(this::purgedAtMs).sorted().toArray();
    return times.length == 0 || times[0] == 0 ? 0 : times[times.length - 1];
  }

  /**
   * 0 until the copy has purged it. A purge follows the verification, so it is never given an
   * earlier time, even if a node's clock was set back between the two.
   */
  long purgedAtMs(Member member) {
    if (!state(member).kept().purged().contains(position)) {
      return 0;
    }
    long latest = records.custody().purgedAtMs(member.number(), position);
    if (holds(member) && everConfirmed(member)) {
      latest = Math.max(latest, verification(member).getAtMs());
    }
    return lapses(member).stream().mapToLong(Lapse::getVerifiedAgainAtMs).reduce(latest, Math::max);
  }
}
