package dev.cenotaph.redis;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import dev.cenotaph.participant.Target;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Finds rows by SCAN, because an index could be evicted without them. Engine loop only. */
final class Sweeper {
  /** A key to remove, if its generation is within its target. */
  record Doomed(String name, Target target) {}

  /** The keys that went, and the subjects that have one which stays because it is in doubt. */
  record Removal(List<Doomed> gone, Set<String> inDoubt) {}

  /** With a subject, the field that says that its fence has had no whole sweep in this data. */
  static final String UNSWEPT = "u:";

  private final Server server;
  private final KeyPattern pattern;

  /** Where the last sweep stopped short, so that a large subject costs two passes and not many. */
  private String cursor = Server.START;

  Sweeper(Server server, KeyPattern pattern) {
    this.server = server;
    this.pattern = pattern;
  }

  long[] sweep(List<Target> targets, int limit) throws IOException {
    // Of a subject's targets, the one that reaches furthest stands for all.
    Map<String, Integer> wanted = new HashMap<>();
    IntStream.range(0, targets.size())
        .boxed()
        .sorted(Comparator.comparingLong(i -> targets.get(i).throughGeneration()))
        .forEach(i -> wanted.put(targets.get(i).subject(), i));
    String first = targets.get(0).subject();
    String glob = wanted.size() == 1 ? pattern.covering(first) : pattern.everyone();
    List<String> subjects = List.copyOf(wanted.keySet());
    List<String> marks = server.step("read", List.of(), Lists.transform(subjects, UNSWEPT::concat));
    Set<String> inDoubt = new HashSet<>();
    int steps = 0;
    long[] removed = new long[targets.size()];
    // Only a pass from the start can show that nothing is left.
    for (int ends = cursor.equals(Server.START) ? 1 : 2; ends > 0 && !wanted.isEmpty(); ) {
      Server.Page page = server.scan(cursor, glob, Server.stride(limit, steps++));
      List<Doomed> found = new ArrayList<>();
      for (String name : page.names()) {
        Integer index = wanted.get(pattern.subjectOf(name));
        if (index != null) {
          found.add(new Doomed(name, targets.get(index)));
        }
      }
      for (List<Doomed> part : Lists.partition(found, limit)) {
        List<Doomed> due =
            part.stream().filter(row -> wanted.containsKey(row.target().subject())).toList();
        Removal removal = remove(server, due);
        inDoubt.addAll(removal.inDoubt());
        for (Doomed gone : removal.gone()) {
          removed[requireNonNull(wanted.get(gone.target().subject()))]++;
        }
        wanted.values().removeIf(index -> removed[index] >= limit);
      }
      cursor = page.next();
      ends -= page.last() ? 1 : 0;
    }
    unmark(server, subjects, marks, one -> wanted.containsKey(one) && !inDoubt.contains(one));
    return removed;
  }

  /** Removes the finished subjects' marks, unless they have changed since the sweep read them. */
  static void unmark(
      Server server, List<String> subjects, List<String> marks, Predicate<String> finished)
      throws IOException {
    List<String> swept = new ArrayList<>();
    for (int i = 0; i < subjects.size(); i++) {
      if (finished.test(subjects.get(i))) {
        swept.addAll(List.of(UNSWEPT + subjects.get(i), marks.get(i)));
      }
    }
    server.step("unmark", List.of(), swept);
  }

  /** UNLINK frees a large value off the server's main thread. */
  static Removal remove(Server server, List<Doomed> rows) throws IOException {
    if (rows.isEmpty()) {
      return new Removal(rows, Set.of());
    }
    List<String> bounds = new ArrayList<>();
    for (Doomed row : rows) {
      bounds.add(row.target().subject());
      bounds.add(Long.toString(row.target().throughGeneration()));
    }
    List<String> fates = server.step("remove", rows.stream().map(Doomed::name).toList(), bounds);
    Removal removal = new Removal(new ArrayList<>(), new HashSet<>());
    for (int i = 0; i < rows.size(); i++) {
      long fate = Long.parseLong(fates.get(i));
      if (fate == Server.IN_DOUBT) {
        removal.inDoubt().add(rows.get(i).target().subject());
      } else if (fate > 0) {
        removal.gone().add(rows.get(i));
      }
    }
    return removal;
  }
}
