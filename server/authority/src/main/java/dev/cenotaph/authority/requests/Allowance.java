package dev.cenotaph.authority.requests;

import dev.cenotaph.authority.state.ControlRecords;
import dev.cenotaph.authority.state.v1.Spending;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/** Counts the subjects that one person has asked for in the last hour without an approval. */
record Allowance(ControlRecords records, String person) {
  /** Counts are by the minute, so one is kept for up to 61 minutes. */
  private static final int MINUTES = 60;

  long spent(long nowMs) {
    return recent(nowMs).values().stream().mapToLong(Long::longValue).sum();
  }

  void spend(long subjects, long nowMs) {
    Map<Long, Long> counts = recent(nowMs);
    counts.merge(minute(nowMs), subjects, Long::sum);
    records.put(
        person,
        Spending.newBuilder()
            .addAllMinutes(counts.keySet())
            .addAllSubjects(counts.values())
            .build());
  }

  private Map<Long, Long> recent(long nowMs) {
    Spending saved = records.spending(person);
    Map<Long, Long> counts = new TreeMap<>();
    for (int i = 0; i < saved.getMinutesCount(); i++) {
      if (Math.abs(minute(nowMs) - saved.getMinutes(i)) <= MINUTES) {
        counts.put(saved.getMinutes(i), saved.getSubjects(i));
      }
    }
    return counts;
  }

  private static long minute(long epochMs) {
    return TimeUnit.MILLISECONDS.toMinutes(epochMs);
  }
}
