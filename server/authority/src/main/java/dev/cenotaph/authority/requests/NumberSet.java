package dev.cenotaph.authority.requests;

import com.google.common.primitives.Longs;
import dev.cenotaph.core.Positions;
import dev.cenotaph.protocol.v1.PositionSet;
import java.util.HashSet;
import java.util.Set;

/**
 * A set of numbers that changes one at a time. A change to {@link Positions} copies every range, so
 * changes are gathered here until the set is next read whole.
 */
final class NumberSet {
  private final Set<Long> added = new HashSet<>();
  private final Set<Long> removed = new HashSet<>();
  private Positions merged;

  NumberSet(PositionSet saved) {
    merged = Positions.from(saved);
  }

  boolean contains(long number) {
    return added.contains(number) || (!removed.contains(number) && merged.contains(number));
  }

  void add(long number) {
    removed.remove(number);
    added.add(number);
  }

  void addAll(Positions numbers) {
    merged = all().plus(numbers);
  }

  /** Removes a number, and says whether it was there. */
  boolean take(long number) {
    boolean there = contains(number);
    remove(number);
    return there;
  }

  void remove(long number) {
    added.remove(number);
    removed.add(number);
  }

  Positions all() {
    if (!added.isEmpty()) {
      merged = merged.plus(Positions.of(Longs.toArray(added)));
      added.clear();
    }
    if (!removed.isEmpty()) {
      merged = merged.minus(Positions.of(Longs.toArray(removed)));
      removed.clear();
    }
    return merged;
  }
}
