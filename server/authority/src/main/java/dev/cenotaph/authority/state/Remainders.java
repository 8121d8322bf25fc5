package dev.cenotaph.authority.state;

import dev.cenotaph.authority.state.Completion.Duty;
import dev.cenotaph.protocol.StoreFaults;
import dev.cenotaph.protocol.v1.Erasure;
import dev.cenotaph.protocol.v1.Leftovers;
import dev.cenotaph.protocol.v1.Retained;
import dev.cenotaph.protocol.v1.StoreFault;
import dev.cenotaph.protocol.v1.StoreProgress;
import java.util.List;

/** Corrects the picture of an erasure that confirmations alone give, by what its stores hold. */
record Remainders(Completion completion) {
  /** Adds the kept rows. */
  Erasure.Builder summarise(Erasure.Builder erasure, List<Duty> duties) {
    if (completion.records().inspections().isRetained(erasure.getId())) {
      for (Duty duty : duties.stream().filter(each -> !each.store().hasRetired()).toList()) {
        for (Retained kept : leftovers(duty).getRetainedList()) {
          erasure.addRetainedBuilder().setStore(duty.name()).setKept(kept);
        }
      }
    }
    return erasure;
  }

  /**
   * A store that keeps rows has not verified zero, and the erasure was not complete before then.
   */
  Erasure.Builder describe(Erasure.Builder erasure, List<Duty> duties) {
    for (Duty duty : duties) {
      Leftovers left = leftovers(duty);
      StoreProgress.Builder progress = erasure.getStoresOrThrow(duty.name()).toBuilder();
      progress.setRowsKept(Leftover.keptRows(left)).addAllStoredAs(Leftover.undeclared(left));
      if (left.getRetainedCount() > 0) {
        progress.clearVerifiedAtMs();
        long retiredAtMs = duty.store().getRetired().getIntent().getAtMs();
        erasure.setFirstCompletedAtMs(noSooner(erasure.getFirstCompletedAtMs(), retiredAtMs));
      } else if (left.getRetentionEndedAtMs() != 0) {
        // Sweeps that are years apart are not known to add up.
        long endedAtMs = left.getRetentionEndedAtMs();
        progress
            .setCountExact(false)
            .setVerifiedAtMs(noSooner(progress.getVerifiedAtMs(), endedAtMs));
        erasure.setFirstCompletedAtMs(noSooner(erasure.getFirstCompletedAtMs(), endedAtMs));
      }
      List<StoreFault> faults =
          StoreFaults.stopping(
              duty.copies().state(duty.copies().decisive()).kept().record().getFaultsList());
      if (duty.pending() && !faults.isEmpty()) {
        progress.setLastError(StoreFaults.sentence(faults)).clearRetryAtMs();
      }
      erasure.putStores(duty.name(), progress.build());
    }
    return erasure.getRetainedCount() > 0 ? erasure.clearFirstCompletedAtMs() : erasure;
  }

  private static long noSooner(long atMs, long leastMs) {
    return atMs == 0 ? 0 : Math.max(atMs, leastMs);
  }

  private Leftovers leftovers(Duty duty) {
    return completion
        .records()
        .inspections()
        .leftovers(duty.copies().decisive().number(), duty.position());
  }
}
