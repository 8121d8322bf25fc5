package dev.cenotaph.authority.progress;

import dev.cenotaph.authority.progress.Completion.Duty;
import dev.cenotaph.authority.progress.ResponsibleCopies.Gap;
import dev.cenotaph.authority.stores.Registry.Member;
import dev.cenotaph.protocol.StoreLevel;
import dev.cenotaph.protocol.v1.Leftovers;
import dev.cenotaph.protocol.v1.Withdrawal;
import java.util.ArrayList;
import java.util.List;

/** The times in which a store kept an erasure from being complete, though it had confirmed. */
public final class Shortfalls {
  /** How the reason of the withdrawal that follows a raise begins. */
  public static final String RAISED = "The store's level was raised from ";

  private Shortfalls() {}

  static List<Gap> of(Duty duty, long beforeMs) {
    List<Gap> gaps = new ArrayList<>(duty.copies().gaps(beforeMs));
    Member copy = duty.copies().decisive();
    InspectionRecords records = duty.copies().records().inspections();
    for (Leftovers.Span kept : keptSpans(records.leftovers(copy.number(), duty.position()))) {
      // The rows of a store that is retired stay, for all that anyone knows.
      gaps.add(
          new Gap(kept.getFromMs(), kept.getUntilMs() == 0 ? Completion.NEVER : kept.getUntilMs()));
    }
    if (duty.level() != StoreLevel.FENCED) {
      if (duty.weaker() || !duty.store().hasRetired()) {
        gaps.add(new Gap(0, Completion.NEVER));
      }
    } else if (duty.position() <= duty.store().getHosting().getRaisedAt()) {
      records.withdrawals(copy.number(), duty.position()).stream()
          .filter(withdrawal -> withdrawal.getWhy().startsWith(RAISED))
          .forEach(raise -> gaps.add(new Gap(0, fencedAtMs(duty, copy, raise))));
    }
    return gaps;
  }

  /** 0 until then. Below feature level 6, only the latest confirmation has a date. */
  private static long fencedAtMs(Duty duty, Member copy, Withdrawal raise) {
    if (raise.getEndedAtMs() != 0) {
      return raise.getEndedAtMs() == InspectionRecords.OPEN ? 0 : raise.getEndedAtMs();
    }
    InspectionRecords records = duty.copies().records().inspections();
    return duty.confirmed() ? records.account(copy.number(), duty.position()).getVerifiedAtMs() : 0;
  }

  /** Below feature level 7, only the latest end was recorded. */
  static List<Leftovers.Span> keptSpans(Leftovers left) {
    return left.getKeptCount() > 0
            || (left.getRetainedCount() == 0 && left.getRetentionEndedAtMs() == 0)
        ? left.getKeptList()
        : List.of(Leftovers.Span.newBuilder().setUntilMs(left.getRetentionEndedAtMs()).build());
  }
}
