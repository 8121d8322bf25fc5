package dev.cenotaph.authority.recovery;

import dev.cenotaph.authority.recovery.Steps.Step;
import dev.cenotaph.authority.state.v1.Change;
import dev.cenotaph.authority.state.v1.Event;
import dev.cenotaph.protocol.Generations;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * The end of a disk's log that a recovery does not replay. Any part of it may have been committed,
 * and the rest discarded, so only what is right in either case is taken from it:
 *
 * <ul>
 *   <li>Its erasures and reopenings are in doubt, unless their fences are seen elsewhere.
 *   <li>Every hold that was in force at any point of it is in force, and its revocations stand.
 *   <li>A request that it made or cancelled waits, behind a hold of the recovery's or for an
 *       approval.
 *   <li>A stricter policy is in force.
 *   <li>All else is left out, and named.
 * </ul>
 *
 * @param committedThrough how much of its fence log is known to have been committed
 */
record Tail(Image disk, List<Step> steps, long committedThrough) {
  /** A command that writes no others can do no harm if it was never committed. */
  private static final Set<String> HARMLESS =
      Set.of(
          "hold_placed",
          "holds_confirmed",
          "token_created",
          "token_revoked",
          "alert_raised",
          "alert_cleared",
          "authority_rolled_back",
          "confirmations_withdrawn",
          "copy_registered",
          "erasure_repeated",
          "retention_ended",
          "retry_requested");

  /** An event about a hold or a request, with the generation of its subject that it concerns. */
  record Entry(Event event, long generation) {}

  /**
   * From the first command that is not known to be committed, and either may do harm or made a
   * fence that is in doubt.
   */
  static Optional<Tail> of(Image disk, Step committed, long committedThrough) {
    List<Step> left =
        disk.steps().all().stream()
            .filter(step -> step.command() > committed.command())
            .dropWhile(step -> step.length() <= committedThrough && isHarmless(disk, step))
            .toList();
    return left.isEmpty() ? Optional.empty() : Optional.of(new Tail(disk, left, committedThrough));
  }

  /** The disk as it was before these commands. Call it once at most. */
  Image without() {
    return disk.before(steps.get(0).command());
  }

  List<Entry> entries(String type) {
    List<Entry> entries = new ArrayList<>();
    for (Step step : steps) {
      events(disk, step).stream()
          .filter(event -> event.getType().equals(type))
          .forEach(event -> entries.add(new Entry(event, liveGeneration(event, step))));
    }
    return entries;
  }

  /** A line for each thing that the operator may have to do again. */
  List<String> notes() {
    String line =
        "%s ends in %s, which Raft may have discarded. It is not replayed, so check it against your own records.";
    List<String> notes = new ArrayList<>();
    for (Step step : steps) {
      for (Event event : events(disk, step)) {
        String what =
            "%s's %s (%s) from %s"
                .formatted(
                    event.getBy(),
                    event.getType(),
                    (event.getSubject() + " " + event.getStore()).strip(),
                    Instant.ofEpochMilli(event.getAtMs()));
        notes.add(line.formatted(disk.name(), what.replace(" ()", "")));
      }
      for (Change change : step.retirements()) {
        notes.add(
            line.formatted(disk.name(), change.getBy() + "'s retirement of " + change.getRetire()));
      }
    }
    return notes;
  }

  /** The same command may have gone on to erase the subject. */
  private long liveGeneration(Event event, Step step) {
    long generation =
        Generations.FIRST
            + disk.view().history(event.getSubject()).stream()
                .filter(act -> act.position() <= step.length())
                .count();
    return Generations.isTombstone(generation) ? generation - 1 : generation;
  }

  private static boolean isHarmless(Image disk, Step step) {
    return step.retirements().isEmpty()
        && events(disk, step).stream().map(Event::getType).allMatch(HARMLESS::contains);
  }

  private static List<Event> events(Image disk, Step step) {
    return disk.view().controls().events(step.events());
  }
}
