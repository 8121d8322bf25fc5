package dev.cenotaph.bench.check;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.cenotaph.bench.history.Event;
import dev.cenotaph.bench.history.Event.Audited;
import dev.cenotaph.bench.history.Event.Outcome;
import dev.cenotaph.bench.history.Event.Refusal;
import dev.cenotaph.bench.history.Event.Refused;
import dev.cenotaph.bench.history.Event.Resent;
import dev.cenotaph.bench.history.Event.Write;
import dev.cenotaph.bench.history.Manifest.Disturbance;
import dev.cenotaph.protocol.v1.Reason;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** One subject's refusals are all deserved, and match its audit events one for one. */
record RefusalRules(CheckContext context, Timeline timeline) {
  private record EventId(int node, long bootId, long sequence) {
    EventId(Refusal refusal) {
      this(refusal.node(), refusal.bootId(), refusal.sequence());
    }
  }

  /** As much as an audit event tells of the write that caused it. */
  private record Cause(int store, long generation) {}

  void check(List<Event> events) {
    List<Refused> refusals = new ArrayList<>();
    Map<EventId, Audited> unclaimed = new HashMap<>();
    for (Event event : events) {
      if (event instanceof Write write && write.outcome() == Outcome.INVALID) {
        context.report(Violation.LIVE_WRITE_REFUSED, write.store(), write);
      } else if (event instanceof Refused refused) {
        refusals.add(refused);
      } else if (event instanceof Audited audited
          && unclaimed.put(new EventId(audited.refusal()), audited) != null) {
        report(Violation.AUDIT_WITHOUT_REFUSAL, audited.refusal(), audited);
      }
    }
    for (Refused refused : refusals) {
      if (!deserved(refused.refusal(), refused.doneUs())) {
        report(Violation.LIVE_WRITE_REFUSED, refused.refusal(), refused);
      }
      Audited audited = unclaimed.remove(new EventId(refused.refusal()));
      if (audited == null || !audited.refusal().equals(refused.refusal())) {
        report(Violation.REFUSAL_NOT_AUDITED, refused.refusal(), refused);
      }
    }
    if (!unclaimed.isEmpty()) {
      blameUnanswered(unclaimed.values(), events);
    }
  }

  /** The bench writes only at generations that it has been told of. */
  private boolean deserved(Refusal refusal, long doneUs) {
    return switch (refusal.reason()) {
      case UNVERIFIED -> true;
      case ERASED, STALE_GENERATION -> timeline.maybeErased(refusal.observed(), doneUs);
      default -> false;
    };
  }

  /**
   * A write whose answer was lost may have been refused, once. One that met a fault may also have
   * been refused as unverified, by a node that was starting, once for each time that the client
   * reported sending it again. A refusal must be deserved even if nobody heard it.
   */
  private void blameUnanswered(Iterable<Audited> unclaimed, List<Event> events) {
    Multiset<Cause> unanswered = HashMultiset.create();
    Multiset<Cause> resends = HashMultiset.create();
    Set<Cause> disturbed = new HashSet<>();
    for (Event event : events) {
      if (event instanceof Write write) {
        Cause cause = new Cause(write.store(), write.generation());
        unanswered.add(cause, write.outcome() == Outcome.UNKNOWN ? 1 : 0);
        if (mayHaveBeenResent(write)) {
          disturbed.add(cause);
        }
      } else if (event instanceof Resent resent) {
        resends.add(new Cause(resent.store(), resent.generation()));
      }
    }
    for (Audited audited : unclaimed) {
      Refusal refusal = audited.refusal();
      Cause cause = new Cause(context.stores().storeOf(refusal.node()), refusal.observed());
      boolean resent =
          disturbed.contains(cause)
              && (!context.countsResends()
                  || (refusal.reason() == Reason.UNVERIFIED && resends.remove(cause)));
      if (!resent && !unanswered.remove(cause)) {
        report(Violation.AUDIT_WITHOUT_REFUSAL, refusal, audited);
      } else if (!deserved(refusal, Event.NEVER)) {
        report(Violation.LIVE_WRITE_REFUSED, refusal, audited);
      }
    }
  }

  private boolean mayHaveBeenResent(Write write) {
    for (Disturbance time : context.disturbances()) {
      if (time.store() == write.store()
          && write.sentUs() <= time.toUs()
          && time.fromUs() <= write.doneUs()) {
        return true;
      }
    }
    return false;
  }

  private void report(Violation violation, Refusal refusal, Event evidence) {
    context.report(violation, context.stores().node(refusal.node()).name(), evidence);
  }
}
