package dev.cenotaph.authority.progress;

import dev.cenotaph.authority.progress.Completion.Duty;
import dev.cenotaph.protocol.StoreFaults;
import dev.cenotaph.protocol.StoreLevel;
import dev.cenotaph.protocol.v1.Erasure;
import dev.cenotaph.protocol.v1.Leftovers;
import dev.cenotaph.protocol.v1.NodeCustody;
import dev.cenotaph.protocol.v1.Retained;
import dev.cenotaph.protocol.v1.StoreFault;
import dev.cenotaph.protocol.v1.StoreProgress;
import dev.cenotaph.protocol.v1.Testimony;
import java.util.List;

/** Corrects the picture of an erasure that confirmations alone give, by what its stores hold. */
public record Remainders(Completion completion) {
  /** Adds the kept rows. */
  public Erasure.Builder summarise(Erasure.Builder erasure, List<Duty> duties) {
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
  public Erasure.Builder describe(Erasure.Builder erasure, List<Duty> duties) {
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
      NodeCustody custody = duty.copies().state(duty.copies().decisive()).kept().record();
      List<StoreFault> faults = StoreFaults.stopping(custody.getFaultsList());
      if (duty.pending()) {
        progress.setWaitingFor(custody.getWaitingFor());
      }
      if (duty.pending() && !faults.isEmpty()) {
        progress.setLastError(StoreFaults.sentence(faults)).clearRetryAtMs();
      }
      describeLevel(duty, progress);
      erasure.putStores(duty.name(), progress.build());
    }
    for (Duty duty : completion.withoutLateStores(duties)) {
      if (duty.weaker()) {
        erasure.clearFirstCompletedAtMs();
      } else if (raisedSince(duty) && !duty.unconfirmed()) {
        long fencedAtMs = erasure.getStoresOrThrow(duty.name()).getVerifiedAtMs();
        erasure.setFirstCompletedAtMs(
            fencedAtMs == 0 ? 0 : noSooner(erasure.getFirstCompletedAtMs(), fencedAtMs));
      }
    }
    return erasure.getRetainedCount() > 0 ? erasure.clearFirstCompletedAtMs() : erasure;
  }

  /** Shows only the evidence that was given at the store's present level. */
  private void describeLevel(Duty duty, StoreProgress.Builder progress) {
    int copy = duty.copies().decisive().number();
    if (raisedSince(duty)) {
      long againAtMs =
          completion.records().inspections().account(copy, duty.position()).getVerifiedAtMs();
      progress
          .setVerifiedAtMs(noSooner(progress.getVerifiedAtMs(), againAtMs))
          .setCountExact(false);
    }
    if (duty.level() == StoreLevel.FENCED) {
      return;
    }
    Testimony.Builder said =
        completion.records().testimonies().get(copy, duty.position()).toBuilder();
    if (duty.level() == StoreLevel.ATTESTED) {
      said.setNotChecked(said.getReference().isEmpty());
      progress.setCountExact(false);
    } else {
      said.clearReference().clearAttestedBy();
    }
    if (duty.pending() && said.getWaitingUntilMs() > progress.getRetryAtMs()) {
      progress.setRetryAtMs(said.getWaitingUntilMs()).clearLastError();
    }
    progress.setTestimony(said.setNotChecked(said.getNotChecked() && duty.confirmed()));
  }

  private static boolean raisedSince(Duty duty) {
    return duty.position() <= duty.store().getHosting().getRaisedAt();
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
