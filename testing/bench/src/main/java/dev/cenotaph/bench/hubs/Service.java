package dev.cenotaph.bench.hubs;

import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One fenced service's database, in memory. Nobody is reopened, so a guard is 1 or 2. */
final class Service {
  record State(int protocol, String level, String mark, String progress) {}

  record Target(String subject, long generation) {}

  record Erase(String expect, String mark, String progress, int limit, List<Target> targets) {}

  record Removal(String status, int removed) {}

  record Subjects(List<String> subjects) {}

  record Count(int rows, int generation) {}

  record Results(List<?> results) {}

  private final int number;
  private final People people;
  private final Consumer<String> violation;
  private final BitSet guarded = new BitSet();

  /** The rows of guarded people that a small limit has left. */
  private final Map<Integer, Integer> left = new HashMap<>();

  private String mark = "";
  private String progress = "";

  Service(int number, People people, Consumer<String> violation) {
    this.number = number;
    this.people = people;
    this.violation = violation;
  }

  static String name(int number) {
    return "service" + number;
  }

  synchronized State state() {
    return new State(1, "fenced", mark, progress);
  }

  /** Null if the call expects another mark. */
  synchronized @Nullable Results erase(Erase call) {
    if (!call.expect.equals(mark)) {
      return null;
    }
    mark = call.mark;
    progress = call.progress;
    return new Results(call.targets.stream().map(one -> erase(one, call.limit)).toList());
  }

  private Removal erase(Target target, int limit) {
    int person = People.numberOf(target.subject);
    if (person >= people.asked() || target.generation != 2) {
      violation.accept(name(number) + " was told to erase " + target + ", which nobody asked for");
    }
    int rows = rows(person);
    int removed = Math.min(limit, rows);
    guarded.set(person);
    if (removed < rows) {
      left.put(person, rows - removed);
    } else if (rows > 0) {
      left.remove(person);
    }
    return new Removal(removed < limit ? "done" : "more", removed);
  }

  synchronized Results count(Subjects call) {
    return new Results(
        call.subjects.stream()
            .map(People::numberOf)
            .map(person -> new Count(rows(person), guarded.get(person) ? 2 : 1))
            .toList());
  }

  synchronized boolean hasErased(int person) {
    return guarded.get(person) && rows(person) == 0;
  }

  private int rows(int person) {
    return guarded.get(person) ? left.getOrDefault(person, 0) : People.rows(person, number);
  }
}
