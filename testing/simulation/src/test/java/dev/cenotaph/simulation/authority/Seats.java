package dev.cenotaph.simulation.authority;

import java.util.List;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;

/** A Raft group's configuration. While it changes, both the old and the new members must agree. */
record Seats(List<String> old, List<String> now) {
  static Seats of(List<String> members) {
    return new Seats(members, members);
  }

  boolean stable() {
    return old.equals(now);
  }

  List<String> othersThan(String self) {
    return Stream.concat(old.stream(), now.stream())
        .distinct()
        .filter(name -> !name.equals(self))
        .toList();
  }

  /** The highest figure that a majority of each has reached. */
  int agreed(ToIntFunction<String> figure) {
    return Math.min(median(old, figure), median(now, figure));
  }

  private static int median(List<String> members, ToIntFunction<String> figure) {
    return members.stream().mapToInt(figure).sorted().toArray()[(members.size() - 1) / 2];
  }
}
