package dev.cenotaph.bench.check;

import dev.cenotaph.bench.history.Event;
import dev.cenotaph.bench.history.Event.Listed;
import dev.cenotaph.bench.history.Event.Outcome;
import dev.cenotaph.bench.history.Event.Write;
import dev.cenotaph.protocol.config.StoreKind;
import java.util.List;

/**
 * A primary answers with every live row that it had acknowledged, however recently it came back. A
 * replica may lag, and a queue's jobs come and go, so their reads are not held to this.
 */
record ReadRules(CheckContext context, Timeline timeline) {
  void check(List<Event> events) {
    for (Event event : events) {
      if (event instanceof Listed listed
          && context.stores().primary(listed.store()) == listed.store()
          && context.stores().kind(listed.store()) != StoreKind.QUEUE
          && listed.rows() < liveKeys(listed, events)) {
        context.report(Violation.STALE_READ, listed.store(), listed);
      }
    }
  }

  private long liveKeys(Listed listed, List<Event> events) {
    return events.stream()
        .filter(Write.class::isInstance)
        .map(Write.class::cast)
        .filter(
            write ->
                write.store() == listed.store()
                    && write.outcome() == Outcome.ACCEPTED
                    && write.doneUs() < listed.sentUs()
                    && !timeline.maybeErased(write.generation(), listed.doneUs()))
        .mapToLong(Write::key)
        .distinct()
        .count();
  }
}
