package dev.cenotaph.core;

import static com.google.common.base.Preconditions.checkArgument;

import dev.cenotaph.protocol.v1.PositionSet;
import java.util.Arrays;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * An immutable set of log positions, held as ranges. A node's progress is one: its size follows the
 * number of exceptions below the watermark, and not the number of erasures.
 */
public final class Positions {
  public static final Positions NONE = new Positions(new long[0]);

  /** Strictly ascending. Each range runs from an even-numbered edge up to, not into, the next. */
  private final long[] edges;

  private Positions(long[] edges) {
    this.edges = edges;
  }

  /** The positions from first to last, both included; none if last is below first. */
  public static Positions range(long first, long last) {
    return last < first ? NONE : new Positions(new long[] {first, last + 1});
  }

  public static Positions of(long... positions) {
    long[] edges = new long[2 * positions.length];
    int n = 0;
    for (long position : LongStream.of(positions).sorted().toArray()) {
      if (n == 0 || position > edges[n - 1]) {
        edges[n] = position;
        n += 2;
      }
      edges[n - 1] = position + 1;
    }
    return new Positions(Arrays.copyOf(edges, n));
  }

  /** Throws {@link IllegalArgumentException} if the ranges are not ascending and apart. */
  public static Positions from(PositionSet message) {
    long[] edges = new long[message.getBoundsCount()];
    checkArgument(edges.length % 2 == 0, "A range of positions has no end");
    for (int i = 0; i < edges.length; i++) {
      edges[i] = message.getBounds(i) + i % 2;
      checkArgument(edges[i] > (i == 0 ? 0 : edges[i - 1]), "Ranges of positions must ascend");
    }
    return new Positions(edges);
  }

  public PositionSet toMessage() {
    PositionSet.Builder message = PositionSet.newBuilder();
    for (int i = 0; i < edges.length; i++) {
      message.addBounds(edges[i] - i % 2);
    }
    return message.build();
  }

  public boolean isEmpty() {
    return edges.length == 0;
  }

  public long size() {
    long size = 0;
    for (int i = 0; i < edges.length; i += 2) {
      size += edges[i + 1] - edges[i];
    }
    return size;
  }

  public boolean contains(long position) {
    int found = Arrays.binarySearch(edges, position);
    return (found >= 0 ? found + 1 : -found - 1) % 2 == 1;
  }

  public boolean containsAll(Positions other) {
    return other.minus(this).isEmpty();
  }

  /** The highest position, or 0 if there is none. */
  public long last() {
    return isEmpty() ? 0 : edges[edges.length - 1] - 1;
  }

  /** The highest position up to which every one from 1 is present, or 0. */
  public long watermark() {
    return isEmpty() || edges[0] > 1 ? 0 : edges[1] - 1;
  }

  public Positions plus(Positions other) {
    return combine(other, (here, there) -> here || there);
  }

  public Positions minus(Positions other) {
    return combine(other, (here, there) -> here && !there);
  }

  public Positions intersect(Positions other) {
    return combine(other, (here, there) -> here && there);
  }

  /** The lowest {@code count} positions, or all if there are fewer. */
  public Positions lowest(long count) {
    long left = count;
    for (int i = 0; i < edges.length; i += 2) {
      left -= edges[i + 1] - edges[i];
      if (left <= 0) {
        return intersect(range(0, edges[i + 1] - 1 + left));
      }
    }
    return this;
  }

  /** The highest {@code count} positions, or all if there are fewer. */
  public Positions highest(long count) {
    return minus(lowest(Math.max(0, size() - count)));
  }

  /** Receives a range, with both ends included. */
  public interface RangeAction {
    void accept(long first, long last);
  }

  public void forEachRange(RangeAction action) {
    for (int i = 0; i < edges.length; i += 2) {
      action.accept(edges[i], edges[i + 1] - 1);
    }
  }

  /** Each position, ascending. */
  public LongStream stream() {
    return IntStream.range(0, edges.length / 2)
        .mapToObj(i -> LongStream.range(edges[2 * i], edges[2 * i + 1]))
        .flatMapToLong(range -> range);
  }

  private interface Membership {
    boolean of(boolean here, boolean there);
  }

  private Positions combine(Positions other, Membership member) {
    long[] theirs = other.edges;
    long[] all = new long[edges.length + theirs.length];
    int n = 0;
    for (int i = 0, j = 0; i < edges.length || j < theirs.length; ) {
      boolean mineFirst = j == theirs.length || (i < edges.length && edges[i] <= theirs[j]);
      long edge = mineFirst ? edges[i++] : theirs[j];
      j += j < theirs.length && theirs[j] == edge ? 1 : 0;
      if (member.of(i % 2 == 1, j % 2 == 1) != (n % 2 == 1)) {
        all[n++] = edge;
      }
    }
    return new Positions(Arrays.copyOf(all, n));
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Positions that && Arrays.equals(edges, that.edges);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(edges);
  }

  @Override
  public String toString() {
    StringBuilder text = new StringBuilder();
    forEachRange((first, last) -> text.append(' ').append(first).append('-').append(last));
    return "[" + text.toString().trim() + "]";
  }
}
