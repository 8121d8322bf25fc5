package dev.cenotaph.bench.check;

import static dev.cenotaph.bench.history.Event.NEVER;

import dev.cenotaph.bench.check.Timeline.Tombstone;
import dev.cenotaph.bench.history.Event;
import dev.cenotaph.bench.history.Event.Complete;
import dev.cenotaph.bench.history.Event.Confirmed;
import dev.cenotaph.bench.history.Event.Count;
import dev.cenotaph.bench.history.Event.Erase;
import dev.cenotaph.bench.history.Event.Intents;
import dev.cenotaph.bench.history.Event.Outcome;
import dev.cenotaph.bench.history.Event.Row;
import dev.cenotaph.bench.history.Event.Served;
import dev.cenotaph.bench.history.Event.Standing;
import dev.cenotaph.bench.history.Event.Write;
import dev.cenotaph.bench.history.Manifest.Outage;
import java.util.List;
import java.util.stream.Stream;

/** What must hold for one subject once an erasure is acknowledged, and once it is complete. */
record ErasureRules(CheckContext context, Timeline timeline) {
  private static final String AUTHORITY = "authority";

  void check(List<Event> events) {
    if (timeline.tombstones().isEmpty()) {
      return;
    }
    for (Event event : events) {
      if (event instanceof Write write) {
        if (write.outcome() == Outcome.ACCEPTED
            && timeline.surelyErased(write.generation(), write.sentUs())) {
          context.report(Violation.STALE_WRITE_ACCEPTED, write.store(), write);
        }
      } else if (event instanceof Served served) {
        if (timeline.surelyErased(served.generation(), served.sentUs())) {
          context.report(Violation.ERASED_DATA_SERVED, served.store(), served);
        }
      } else if (event instanceof Row row) {
        if (timeline.surelyErased(row.generation(), NEVER)) {
          context.report(Violation.ERASED_DATA_SERVED, row.store(), row);
        }
      } else if (event instanceof Erase erase) {
        if (erase.ackedUs() != NEVER
            && erase.erasureId() != timeline.at(erase.generation()).erasureId) {
          context.report(Violation.ERASURE_DUPLICATED, AUTHORITY, erase);
        }
      } else if (event instanceof Complete complete) {
        downThroughout(complete.subject(), complete.generation(), complete.seenUs())
            .forEach(node -> context.report(Violation.COMPLETE_WHILE_STORE_DOWN, node, complete));
      } else if (event instanceof Confirmed confirmed) {
        checkConfirmed(confirmed);
      } else if (event instanceof Count count) {
        checkCount(count, events);
      } else if (event instanceof Standing standing) {
        checkStanding(standing);
      }
    }
    checkIntents(events);
  }

  private void checkConfirmed(Confirmed confirmed) {
    downThroughout(confirmed.subject(), confirmed.generation(), confirmed.seenUs())
        .filter(node -> storeOf(node) == confirmed.store())
        .forEach(node -> context.report(Violation.PENDING_STORE_NOT_NAMED, node, confirmed));
  }

  /**
   * The nodes with a copy of the subject's shard that cannot have heard of this tombstone by the
   * given time.
   */
  private Stream<String> downThroughout(int subject, long generation, long untilUs) {
    long sentUs = timeline.at(generation).sentUs;
    return context.outages().stream()
        .filter(outage -> outage.fromUs() < sentUs && untilUs < outage.toUs())
        .map(Outage::node)
        .filter(node -> owns(node, subject));
  }

  private boolean owns(String node, int subject) {
    int store = storeOf(node);
    return store >= 0
        && context
            .stores()
            .owner(store, context.names().subject(subject))
            .nodes()
            .contains(context.stores().nodeNumber(node));
  }

  private int storeOf(String node) {
    return context.stores().storeOf(context.stores().nodeNumber(node));
  }

  private void checkStanding(Standing standing) {
    if (standing.lapses() > 0) {
      context.report(Violation.ERASURE_LAPSED, standing.store(), standing);
    }
    long completeThrough = timeline.completeThrough(NEVER);
    if (standing.verifiedAtMs() == 0
        && standing.lapses() == 0
        && timeline.tombstones().stream()
            .anyMatch(
                t -> t.erasureId == standing.erasureId() && t.generation <= completeThrough)) {
      context.report(Violation.PENDING_STORE_NOT_NAMED, standing.store(), standing);
    }
    long verifiedAtMs = standing.verifiedAtMs() == 0 ? NEVER : standing.verifiedAtMs();
    if (standing.purgedAtMs() != 0 && standing.purgedAtMs() < verifiedAtMs) {
      context.report(Violation.PURGED_BEFORE_VERIFIED, standing.store(), standing);
    }
  }

  /** A count has no generations, so it is held to the number of newer rows that can exist. */
  private void checkCount(Count count, List<Event> events) {
    long erasedThrough = count.rows() == 0 ? 0 : confirmedThrough(count, events);
    if (erasedThrough == 0) {
      return;
    }
    long newer = events.stream().filter(event -> explainsRow(event, count, erasedThrough)).count();
    if (count.rows() > newer) {
      context.report(Violation.ROWS_AFTER_COMPLETE, count.store(), count.node(), count);
    }
  }

  private long confirmedThrough(Count count, List<Event> events) {
    long generation = timeline.completeThrough(count.sentUs());
    for (Event event : events) {
      if (event instanceof Confirmed confirmed
          && confirmed.store() == count.store()
          && confirmed.seenUs() < count.sentUs()) {
        generation = Math.max(generation, confirmed.generation());
      }
    }
    return generation;
  }

  private boolean explainsRow(Event event, Count count, long erasedThrough) {
    if (count.last()) {
      return event instanceof Row row
          && row.store() == count.store()
          && row.generation() > erasedThrough;
    }
    return event instanceof Write write
        && write.store() == context.stores().primary(count.store())
        && write.generation() > erasedThrough
        && write.sentUs() <= count.doneUs()
        && write.mayHaveLanded();
  }

  private void checkIntents(List<Event> events) {
    List<Tombstone> tombstones = timeline.tombstones();
    Intents found = new Intents(events.get(0).subject(), 0);
    boolean lookedUp = false;
    for (Event event : events) {
      if (event instanceof Intents intents) {
        found = intents;
        lookedUp = true;
      }
    }
    // Set-up may erase tens of millions, and only a sample of those is looked up.
    if (!lookedUp && tombstones.stream().allMatch(tombstone -> tombstone.fromSetUp)) {
      return;
    }
    long acknowledged = tombstones.stream().filter(t -> t.ackedUs != NEVER).count();
    if (found.count() < acknowledged || found.count() > tombstones.size()) {
      context.report(Violation.INTENT_MISSING, AUTHORITY, found);
    }
  }
}
