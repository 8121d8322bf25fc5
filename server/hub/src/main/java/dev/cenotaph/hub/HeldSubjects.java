package dev.cenotaph.hub;

import dev.cenotaph.core.Positions;
import dev.cenotaph.hub.connector.Job.NoLeave;
import dev.cenotaph.participant.Host;
import dev.cenotaph.protocol.v1.ActiveHolds;
import dev.cenotaph.protocol.v1.HoldsAsked;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;

/**
 * The subjects under a legal hold, for one incarnation of a store. A recovery of the authority ends
 * that, so a hold's number never comes to mean another subject.
 */
final class HeldSubjects {
  private static final long PATIENCE_S = 10;

  private final Host host;
  private final String store;
  private final Map<Long, String> byNumber = new HashMap<>();
  private Positions known = Positions.NONE;
  private Set<String> subjects = Set.of();

  HeldSubjects(Host host, String store) {
    this.host = host;
    this.store = store;
  }

  /** It has every hold that was placed before this call. */
  synchronized Set<String> now() {
    while (true) {
      ActiveHolds answer = ask();
      if (answer.getUnconfirmed()) {
        throw new NoLeave("hold confirm");
      }
      Positions active = Positions.from(answer.getActive());
      if (!active.equals(known)) {
        byNumber.putAll(answer.getSubjectsMap());
        byNumber.keySet().removeIf(number -> !active.contains(number));
        known = Positions.of(byNumber.keySet().stream().mapToLong(n -> n).sorted().toArray());
        subjects = Set.copyOf(byNumber.values());
      }
      if (active.equals(known)) {
        return subjects;
      }
    }
  }

  private ActiveHolds ask() {
    HoldsAsked asked = HoldsAsked.newBuilder().setStore(store).setKnown(known.toMessage()).build();
    try {
      return host.activeHolds(asked).orTimeout(PATIENCE_S, TimeUnit.SECONDS).join();
    } catch (CompletionException e) {
      throw new NoLeave("the authority to list the legal holds");
    }
  }
}
