package dev.cenotaph.system;

import dev.cenotaph.protocol.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** What SQL clients and an operator saw during a fault run, and the promises that it must keep. */
final class SqlHistory {
  enum Kind {
    ACKNOWLEDGED,
    COMPLETE,
    /** A write that committed. Its detail is the row's unique text. */
    WROTE,
    REFUSED,
    /** A write that a closed store refused, saying that this was on record. */
    UNVERIFIED,
    /** A write or read that failed in any other way. Its detail is the SQLSTATE. */
    FAILED,
    /** An app's read returned rows. */
    READ_ROWS,
    /** A superuser found rows while the database was open. */
    HELD_ROWS,
    /** A restore undid the writes that were made in this time. */
    WRITES_UNDONE
  }

  record Event(Kind kind, String subject, String detail, long beganNanos, long endedNanos) {}

  private final Queue<Event> events = new ConcurrentLinkedQueue<>();

  void add(Kind kind, String subject, String detail, long beganNanos) {
    events.add(new Event(kind, subject, detail, beganNanos, System.nanoTime()));
  }

  Stream<Event> of(Kind kind) {
    return events.stream().filter(event -> event.kind == kind);
  }

  void save(Path file) throws IOException {
    Files.write(file, events.stream().map(e -> Json.MAPPER.valueToTree(e).toString()).toList());
  }

  /** Judges the run, given the rows and each subject's audited refusals at its end. */
  List<String> violations(Set<String> rows, Map<String, Long> audited) {
    Map<String, Event> acknowledged = bySubject(Kind.ACKNOWLEDGED);
    Map<String, Event> complete = bySubject(Kind.COMPLETE);
    List<String> found = new ArrayList<>();
    Stream.concat(of(Kind.WROTE), of(Kind.READ_ROWS))
        .filter(after(acknowledged))
        .forEach(event -> found.add("served after the acknowledgement: " + event));
    of(Kind.HELD_ROWS)
        .filter(after(complete))
        .forEach(event -> found.add("open with rows after completion: " + event));
    of(Kind.REFUSED)
        .filter(event -> !acknowledged.containsKey(event.subject))
        .forEach(event -> found.add("a live subject was refused: " + event));
    of(Kind.WROTE)
        .filter(event -> complete.containsKey(event.subject) && rows.contains(event.detail))
        .forEach(event -> found.add("an erased row is left: " + event));
    of(Kind.WROTE)
        .filter(event -> !acknowledged.containsKey(event.subject) && !rows.contains(event.detail))
        .filter(outside(Kind.WRITES_UNDONE))
        .forEach(event -> found.add("a live row is lost: " + event));
    Map<String, Long> owed = new HashMap<>();
    Stream.concat(of(Kind.REFUSED), of(Kind.UNVERIFIED))
        .forEach(event -> owed.merge(event.subject, 1L, Long::sum));
    owed.forEach(
        (subject, refusals) -> {
          if (audited.getOrDefault(subject, 0L) < refusals) {
            found.add("fewer than " + refusals + " refusals of " + subject + " are audited");
          }
        });
    return found;
  }

  private Map<String, Event> bySubject(Kind kind) {
    Map<String, Event> first = new HashMap<>();
    of(kind).forEach(event -> first.putIfAbsent(event.subject, event));
    return first;
  }

  private static Predicate<Event> after(Map<String, Event> marks) {
    return event -> {
      Event mark = marks.get(event.subject);
      return mark != null && event.beganNanos > mark.endedNanos;
    };
  }

  private Predicate<Event> outside(Kind kind) {
    List<Event> spans = of(kind).toList();
    return event ->
        spans.stream()
            .allMatch(
                span -> event.endedNanos < span.beganNanos || event.beganNanos > span.endedNanos);
  }
}
