package dev.cenotaph.authority.progress;

import dev.cenotaph.authority.progress.Completion.Duty;
import dev.cenotaph.protocol.StoreFaults;
import dev.cenotaph.protocol.StoreLevel;
import dev.cenotaph.protocol.v1.Erasure;
import dev.cenotaph.protocol.v1.Leftovers;
import dev.cenotaph.protocol.v1.NodeCustody;
import dev.cenotaph.protocol.v1.RetainedRows;
import dev.cenotaph.protocol.v1.StoreFault;
import dev.cenotaph.protocol.v1.StoreProgress;
import dev.cenotaph.protocol.v1.Testimony;
import java.util.List;

/** Corrects the picture of an erasure that confirmations alone give, by what its stores hold. */
public record Remainders(Completion completion) {
  /** Adds the kept rows. */
  public Erasure.Builder summarise(Erasure.Builder erasure, List<Duty> duties) {
    boolean counted = completion.records().inspections().isRetained(erasure.getId());
    for (Duty duty : duties) {
      // Below feature level 7, a retired store's rows were taken out of that count.
      if (counted || duty.unconfirmed()) {
        erasure.addAllRetained(listed(duty.name(), duty.store().hasRetired(), leftovers(duty)));
      }
    }
    return erasure;
  }

  /** Nothing deletes a retired store's rows on their date, so they have none. */
  public static List<RetainedRows> listed(String store, boolean retired, Leftovers left) {
    return left.getRetainedList().stream()
        .map(kept -> retired ? kept.toBuilder().clearUntilMs().build() : kept)
        .map(kept -> RetainedRows.newBuilder().setStore(store).setKept(kept).build())
        .toList();
  }

  /** For a subject who is under a hold, which saves only the rows that have a date. */
  public static void markHeld(Erasure.Builder erasure) {
    erasure
        .getRetainedBuilderList()
        .forEach(rows -> rows.setHeld(rows.getKept().getUntilMs() != 0));
  }

  /** A store that keeps rows has not verified zero. */
  public Erasure.Builder describe(Erasure.Builder erasure, List<Duty> duties) {
    for (Duty duty : duties) {
      Leftovers left = leftovers(duty);
      StoreProgress.Builder progress = erasure.getStoresOrThrow(duty.name()).toBuilder();
      progress.setRowsKept(Leftover.keptRows(left)).addAllStoredAs(Leftover.undeclared(left));
      if (left.getRetainedCount() > 0) {
        progress.clearVerifiedAtMs();
      } else if (left.getRetentionEndedAtMs() != 0) {
        // Sweeps that are years apart are not known to add up.
        progress
            .setCountExact(false)
            .setVerifiedAtMs(noSooner(progress.getVerifiedAtMs(), left.getRetentionEndedAtMs()));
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
    return erasure;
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
