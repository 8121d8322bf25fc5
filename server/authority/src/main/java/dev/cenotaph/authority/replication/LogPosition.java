package dev.cenotaph.authority.replication;

import java.util.Comparator;

/** An entry of a Raft log. Of two logs, the one that ends at the greater position is the better. */
public record LogPosition(long term, long index) implements Comparable<LogPosition> {
  /** Where an empty log ends. */
  public static final LogPosition NONE = new LogPosition(0, -1);

  private static final Comparator<LogPosition> ORDER =
      Comparator.comparingLong(LogPosition::term).thenComparingLong(LogPosition::index);

  public boolean reaches(LogPosition other) {
    return compareTo(other) >= 0;
  }

  @Override
  public int compareTo(LogPosition other) {
    return ORDER.compare(this, other);
  }
}
