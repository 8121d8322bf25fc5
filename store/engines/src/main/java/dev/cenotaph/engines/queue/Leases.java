package dev.cenotaph.engines.queue;

import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The jobs that are taken, and until when. */
final class Leases {
  /**
   * One taken job. The subject is kept here so that an acknowledgement need not read the job.
   *
   * @param deliveries since this copy began to lead
   */
  record Lease(long jobId, long endNanos, String subject, int deliveries) {}

  private final Map<Long, Lease> byJob = new HashMap<>();
  private final NavigableSet<Lease> byEnd =
      new TreeSet<>(Comparator.comparingLong(Lease::endNanos).thenComparingLong(Lease::jobId));

  void add(Lease lease) {
    remove(lease.jobId());
    byJob.put(lease.jobId(), lease);
    byEnd.add(lease);
  }

  @Nullable Lease remove(long jobId) {
    Lease lease = byJob.isEmpty() ? null : byJob.remove(jobId);
    if (lease != null) {
      byEnd.remove(lease);
    }
    return lease;
  }

  /** Removes the lease that ran out first, if any has. */
  @Nullable Lease removeEnded(long nowNanos) {
    return byEnd.isEmpty() || byEnd.first().endNanos() > nowNanos
        ? null
        : remove(byEnd.first().jobId());
  }

  void clear() {
    byJob.clear();
    byEnd.clear();
  }

  boolean holds(long jobId) {
    return byJob.containsKey(jobId);
  }

  int size() {
    return byJob.size();
  }
}
