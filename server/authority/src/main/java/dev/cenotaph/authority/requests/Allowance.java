package dev.cenotaph.authority.requests;

import dev.cenotaph.authority.state.ControlRecords;
import dev.cenotaph.authority.state.v1.ClockSpan;
import dev.cenotaph.authority.state.v1.Spending;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/** Counts the subjects that one person has asked for in the last hour without an approval. */
final class Allowance {
  /** Counts are by the minute, so one is kept for up to 61 minutes. */
  private static final int MINUTES = 60;

  private final ControlRecords records;
  private final String person;
  private final long latest;
  private final Map<Long, Long> counts = new TreeMap<>();

  Allowance(RequestDesk.Host host, String person, ClockSpan now) {
    this.person = person;
    records = host.records();
    latest = minute(now.getLatestMs());
    Spending saved = records.spending(person);
    for (int i = 0; i < saved.getMinutesCount(); i++) {
      // A count that a fast clock has dated ahead was made by now, and lasts an hour from now.
      long minute = host.atLevel5() ? Math.min(latest, saved.getMinutes(i)) : saved.getMinutes(i);
      if (minute >= minute(now.getEarliestMs()) - MINUTES && minute <= latest + MINUTES) {
        counts.merge(minute, saved.getSubjects(i), Long::sum);
      }
    }
  }

  long spent() {
    return counts.values().stream().mapToLong(Long::longValue).sum();
  }

  void spend(long subjects) {
    counts.merge(latest, subjects, Long::sum);
    save();
  }

  void save() {
    records.put(
        person,
        Spending.newBuilder()
            .addAllMinutes(counts.keySet())
            .addAllSubjects(counts.values())
            .build());
  }

  private static long minute(long epochMs) {
    return TimeUnit.MILLISECONDS.toMinutes(epochMs);
  }
}
