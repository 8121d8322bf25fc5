package dev.cenotaph.postgres.agent;

import com.google.common.base.Stopwatch;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.SetMultimap;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.cenotaph.participant.Target;
import dev.cenotaph.postgres.catalog.Sql;
import dev.cenotaph.postgres.sweep.Targets;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/**
 * Does the {@link Drain}'s work for single subjects, while a long transaction keeps it from being
 * done for all. It waits only for the writers that have announced the subject.
 */
final class SubjectDrain {
  private static final Duration PATIENCE = Duration.ofSeconds(1);

  /** A subject that is forgotten starts again. */
  private static final int MOST_REMEMBERED = 65_536;

  /** Each subject that a writer has listed costs a wait of 20 ms to find, so a round finds few. */
  private static final int MOST_FOUND_LISTED = 16;

  private static final Duration BETWEEN_FULL_ROUNDS = Duration.ofSeconds(1);

  private static final String ANNOUNCED =
      "SELECT w.n, lock FROM w, cenotaph.announcement(w.subject) lock WHERE lock = ANY (?::integer[])";
  private static final String LISTED =
      "SELECT w.n, writer FROM w, unnest(?::integer[]) writer WHERE cenotaph_private.has_listed(writer, w.subject)";

  /** Whether a round has listed a subject's writers, and who is left of them. */
  private static final class Wait {
    private final Stopwatch age = Stopwatch.createStarted();
    private boolean listed;
    private List<String> writers = List.of();

    /** Its last round did not look, and took it for one that every listing writer has listed. */
    private boolean presumed;

    private final long position;

    Wait(long position) {
      this.position = position;
    }
  }

  private final Database.Link link;
  private final NavigableMap<Long, Wait> byPosition = new TreeMap<>();
  private final Stopwatch sinceFullRound = Stopwatch.createStarted();

  SubjectDrain(Database.Link link) {
    this.link = link;
  }

  /** Throws if a writer takes long. The next call goes on waiting for the same ones. */
  void await(Map<Target, Long> positions) throws IOException {
    Map<Target, Wait> waits = new HashMap<>();
    positions.forEach((target, position) -> waits.put(target, waitAt(position)));
    if (sinceFullRound.elapsed().compareTo(BETWEEN_FULL_ROUNDS) > 0) {
      waits.values().forEach(SubjectDrain::takeBackPresumption);
    }
    while (true) {
      Map<Target, Wait> ready = Map.copyOf(Maps.filterValues(waits, wait -> !wait.listed));
      if (!ready.isEmpty()) {
        link.acrossTables(sql -> beginRound(sql, ready));
      } else if (waits.values().stream().allMatch(wait -> wait.writers.isEmpty())) {
        return;
      } else {
        Uninterruptibles.sleepUninterruptibly(OpenWriters.POLL);
        strikeEnded(link.acrossTables(Writer::list), waits);
      }
    }
  }

  /** Each repeat of a round settles some of them, so none waits for a stranger's end. */
  private static void takeBackPresumption(Wait wait) {
    if (wait.presumed && !wait.writers.isEmpty()) {
      wait.listed = false;
      wait.writers = List.of();
    } else {
      wait.presumed = false;
    }
  }

  /** Forgets the subjects whose fences need no more waiting. */
  void drainedThrough(long position) {
    byPosition.headMap(position, true).clear();
  }

  /** Subjects that have no fence share the position 0, so nothing is remembered of them. */
  private Wait waitAt(long position) {
    if (byPosition.size() > MOST_REMEMBERED) {
      byPosition.pollFirstEntry();
    }
    return position == 0 ? new Wait(0) : byPosition.computeIfAbsent(position, Wait::new);
  }

  private boolean beginRound(Sql sql, Map<Target, Wait> waits) throws SQLException {
    List<Writer> open = Writer.list(sql);
    List<Target> targets =
        waits.entrySet().stream()
            .sorted(Comparator.comparingLong(each -> -each.getValue().position))
            .map(Map.Entry::getKey)
            .toList();
    SetMultimap<Target, Integer> own =
        matches(
            sql,
            targets,
            ANNOUNCED,
            open.stream().flatMap(writer -> writer.announced().stream()).toList());
    List<Integer> listing = open.stream().map(Writer::lists).filter(number -> number >= 0).toList();
    SetMultimap<Target, Integer> listers = HashMultimap.create();
    Set<Target> presumed = new HashSet<>();
    for (List<Target> some : Lists.partition(targets, MOST_FOUND_LISTED)) {
      if (listers.size() < MOST_FOUND_LISTED) {
        listers.putAll(matches(sql, some, LISTED, listing));
      } else {
        some.forEach(older -> listers.putAll(older, listing));
        presumed.addAll(some);
        sinceFullRound.reset().start();
      }
    }
    waits.forEach(
        (target, wait) -> {
          wait.listed = true;
          if (!wait.presumed) {
            wait.age.reset().start();
          }
          wait.presumed = presumed.contains(target);
          wait.writers =
              open.stream()
                  .filter(
                      writer ->
                          writer.mayWriteAnyOf(own.get(target))
                              || listers.containsEntry(target, writer.lists()))
                  .map(Writer::id)
                  .toList();
        });
    return true;
  }

  /** Which of these numbers the query gives for each target. */
  private static SetMultimap<Target, Integer> matches(
      Sql sql, List<Target> targets, String query, List<Integer> numbers) throws SQLException {
    SetMultimap<Target, Integer> found = HashMultimap.create();
    if (!numbers.isEmpty()) {
      Targets.of(targets).stream(
          sql,
          query,
          row -> {
            found.put(targets.get(row.getInt(1)), row.getInt(2));
            return true;
          },
          List.of((Object) numbers.toArray(Integer[]::new)));
    }
    return found;
  }

  private static void strikeEnded(List<Writer> writers, Map<Target, Wait> waits)
      throws IOException {
    Map<String, Writer> open = Maps.uniqueIndex(writers, Writer::id);
    for (Wait wait : waits.values()) {
      wait.writers = wait.writers.stream().filter(open::containsKey).toList();
      Optional<Writer> left = wait.writers.stream().findFirst().map(open::get);
      if (left.isPresent() && wait.age.elapsed().compareTo(PATIENCE) > 0) {
        throw new IOException(left.get().delay());
      }
    }
  }
}
