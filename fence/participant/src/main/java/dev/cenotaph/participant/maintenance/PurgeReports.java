package dev.cenotaph.participant.maintenance;

import dev.cenotaph.participant.saga.Receipts;
import dev.cenotaph.protocol.v1.Directives;
import dev.cenotaph.protocol.v1.Observation;
import dev.cenotaph.protocol.v1.PurgeStatus;
import org.jspecify.annotations.Nullable;

/** Answers an operator's latest request to purge, and again at each change. Gate loop only. */
final class PurgeReports {
  private final Receipts receipts;
  private final @Nullable Purging purging;
  private PurgeStatus reported = PurgeStatus.getDefaultInstance();
  private boolean inFlight;

  /** {@code purging} is null for a store that has no purger. */
  PurgeReports(Receipts receipts, @Nullable Purging purging) {
    this.receipts = receipts;
    this.purging = purging;
  }

  /** A recovered authority may have lost the last answer. */
  void rejoin() {
    reported = PurgeStatus.getDefaultInstance();
  }

  void tick(Directives directives) {
    if (directives.getPurgeRequests() == 0 || inFlight) {
      return;
    }
    PurgeStatus now = status(directives).setRequest(directives.getPurgeRequests()).build();
    if (!now.equals(reported)) {
      reported = now;
      inFlight = true;
      receipts.observe(Observation.newBuilder().setPurgeStatus(now), () -> inFlight = false);
    }
  }

  private PurgeStatus.Builder status(Directives directives) {
    PurgeStatus.Builder status = PurgeStatus.newBuilder();
    long through = directives.getPurgeThrough();
    if (purging == null) {
      return status.setError("The store has no way to purge");
    }
    if (purging.purgedThrough(through)) {
      return status.setDone(true);
    }
    if (directives.getPaused() && receipts.confirmed().watermark() < through) {
      return status.setError("Its sweeps are paused, and a row is purged only once it is swept");
    }
    return status.setError(purging.lastError());
  }
}
