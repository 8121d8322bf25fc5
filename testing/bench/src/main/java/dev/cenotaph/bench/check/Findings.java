package dev.cenotaph.bench.check;

import com.google.common.collect.EnumMultiset;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The checker's verdict: a count of each violation, and the first few in words. */
public final class Findings {
  private static final int EXAMPLES_EACH = 5;

  private final Multiset<Violation> counts = EnumMultiset.create(Violation.class);
  private final Multiset<String> exposuresByStore = HashMultiset.create();
  private final List<String> examples = new ArrayList<>();
  private long events;

  synchronized void add(Violation violation, String subject, String place, Object evidence) {
    if (counts.add(violation, 1) < EXAMPLES_EACH) {
      examples.add("%s: subject %s, %s: %s".formatted(violation.label(), subject, place, evidence));
    }
    if (violation == Violation.ERASED_DATA_SERVED || violation == Violation.ROWS_AFTER_COMPLETE) {
      exposuresByStore.add(place);
    }
  }

  synchronized void checked(int moreEvents) {
    events += moreEvents;
  }

  public synchronized boolean clean() {
    return counts.isEmpty();
  }

  /** Every kind of violation, those that did not occur included. */
  public synchronized Map<String, Integer> counts() {
    Map<String, Integer> all = new LinkedHashMap<>();
    for (Violation violation : Violation.values()) {
      all.put(violation.label(), counts.count(violation));
    }
    return all;
  }

  /** How often a store served erased rows, or counted some after an erasure was complete. */
  public synchronized int exposures(String store) {
    return exposuresByStore.count(store);
  }

  public synchronized List<String> examples() {
    return List.copyOf(examples);
  }

  public synchronized long events() {
    return events;
  }
}
