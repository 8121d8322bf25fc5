package dev.cenotaph.authority.state;

import dev.cenotaph.authority.state.Registry.Member;
import dev.cenotaph.authority.state.v1.Registration;
import dev.cenotaph.authority.state.v1.Stamp;
import dev.cenotaph.authority.state.v1.SweepTotals;
import dev.cenotaph.authority.state.v1.Verification;
import dev.cenotaph.protocol.v1.Lapse;
import dev.cenotaph.protocol.v1.StoreProgress;
import java.util.List;

/**
 * Works out which stores an erasure waits for. Completion is never stored: it follows from the
 * registry and from the progress of the one node in each store that owns the subject.
 */
record Completion(Registry registry, List<NodeState> nodes, ProgressTable records) {
  private static final long NEVER = Long.MAX_VALUE;

  /** A store that must confirm an erasure, or would have to if it were not retired. */
  record Duty(Registration store, int node, long position, boolean confirmed) {
    boolean pending() {
      return !confirmed && !store.hasRetired();
    }

    /**
     * Whether the store was retired without confirming, so that what it holds will never be known.
     */
    boolean unconfirmed() {
      return !confirmed && store.hasRetired();
    }

    String name() {
      return store.getStore();
    }
  }

  /** Whether the erasure is complete. It reads only memory, and never the table. */
  boolean isComplete(long position, String subject) {
    for (Registration store : registry.stores()) {
      if (!store.hasRetired() && duty(store, position, subject).pending()) {
        return false;
      }
    }
    return true;
  }

  /** One duty for every store, whenever it was registered or retired. */
  List<Duty> duties(long position, String subject) {
    return registry.stores().stream().map(store -> duty(store, position, subject)).toList();
  }

  /** The duties without those of stores that were registered after the others had all ended. */
  List<Duty> withoutLateStores(List<Duty> duties) {
    for (int i = 0; i < duties.size(); i++) {
      Stamp registered = duties.get(i).store.getRegistered();
      List<Duty> earlier = duties.subList(0, i);
      if (duties.get(i).position <= registered.getPosition()
          && earlier.stream().allMatch(duty -> endedBefore(duty, registered.getRevision()))) {
        return earlier;
      }
    }
    return duties;
  }

  /** The first time at which no store was pending, or 0 if there has been none. */
  long firstCompletedAtMs(List<Duty> duties) {
    for (int stores = withoutLateStores(duties).size(); ; stores++) {
      List<Duty> asked = duties.subList(0, stores);
      long endedAtMs = asked.stream().mapToLong(this::endedAtMs).max().orElse(NEVER);
      long atMs = afterLapses(asked, endedAtMs);
      // A lapse can have kept the erasure open until the next store was registered.
      if (atMs == endedAtMs
          || stores == duties.size()
          || atMs <= duties.get(stores).store.getRegistered().getIntent().getAtMs()) {
        return atMs == NEVER ? 0 : atMs;
      }
    }
  }

  /** Whether the erasure is complete, and it is certain that no store that confirmed held a row. */
  boolean nothingFound(List<Duty> duties) {
    return duties.stream().noneMatch(Duty::pending)
        && duties.stream().anyMatch(Duty::confirmed)
        && duties.stream().allMatch(this::foundNothing);
  }

  StoreProgress progress(Duty duty) {
    SweepTotals totals = records.totals(duty.node, duty.position);
    ResponsibleNodes responsible = responsible(duty);
    List<Lapse> lapses = responsible.lapses();
    return StoreProgress.newBuilder()
        .setRowsRemoved(
            everConfirmed(duty)
                ? Math.max(totals.getRowsRemoved(), totals.getRowsHeld())
                : totals.getRowsRemoved())
        .setCountExact(countExact(duty, totals, lapses))
        .setAttempts(totals.getFailedAttempts() + (duty.confirmed ? 1 : 0))
        .setLastError(totals.getLastError())
        .setVerifiedAtMs(duty.confirmed ? verifiedAtMs(duty, lapses) : 0)
        .setPurgedAtMs(responsible.purgedAtMs())
        .setLapses(lapses.size())
        .setRetryAtMs(duty.pending() ? totals.getRetryAtMs() : 0)
        .setRetired(duty.store.hasRetired())
        .build();
  }

  private boolean foundNothing(Duty duty) {
    SweepTotals totals = records.totals(duty.node, duty.position);
    if (totals.getRowsRemoved() > 0 || totals.getRowsHeld() > 0) {
      return false;
    }
    return (!everConfirmed(duty) || countExact(duty, totals, responsible(duty).lapses()))
        && !Leftover.everHeldRows(records.inspections().leftovers(duty.node, duty.position));
  }

  /** The patrol removes what it finds without a report, so a lapse leaves a lower bound. */
  private boolean countExact(Duty duty, SweepTotals totals, List<Lapse> lapses) {
    if (!duty.confirmed || !lapses.isEmpty()) {
      return false;
    }
    long countedFrom = verification(duty).getCountedFrom();
    return totals.getHeldExact() || (countedFrom != 0 && countedFrom <= duty.position);
  }

  /** When the store first confirmed, or else was retired. */
  private long endedAtMs(Duty duty) {
    return everConfirmed(duty) ? verification(duty).getAtMs() : retiredAtMs(duty);
  }

  /** The first time, from one on, at which none of these stores had an open lapse. */
  private long afterLapses(List<Duty> duties, long fromMs) {
    long atMs = fromMs;
    for (Duty duty : duties) {
      for (Lapse lapse : responsible(duty).lapses()) {
        long endMs =
            lapse.getVerifiedAgainAtMs() == 0 ? retiredAtMs(duty) : lapse.getVerifiedAgainAtMs();
        if (lapse.getFoundAtMs() < fromMs) {
          atMs = Math.max(atMs, endMs);
        }
      }
    }
    return atMs == fromMs ? atMs : afterLapses(duties, atMs);
  }

  private static long retiredAtMs(Duty duty) {
    return duty.store.hasRetired() ? duty.store.getRetired().getIntent().getAtMs() : NEVER;
  }

  private boolean everConfirmed(Duty duty) {
    return nodes.get(duty.node).progress().contains(duty.position);
  }

  private ResponsibleNodes responsible(Duty duty) {
    return new ResponsibleNodes(new Member(duty.node, duty.store), duty.position, nodes, records);
  }

  private Duty duty(Registration store, long position, String subject) {
    Member owner = Registry.owner(store, subject);
    return new Duty(
        store,
        owner.number(),
        position,
        new ResponsibleNodes(owner, position, nodes, records).confirmed());
  }

  private long verifiedAtMs(Duty duty, List<Lapse> lapses) {
    // The table may already hold a later lapse than this view knows of, which is still open.
    return lapses.stream()
        .map(Lapse::getVerifiedAgainAtMs)
        .filter(atMs -> atMs != 0)
        .max(Long::compare)
        .orElseGet(() -> verification(duty).getAtMs());
  }

  /**
   * Whether the duty ended before a revision. It uses the first confirmation, and compares
   * revisions because clocks may be out of order.
   */
  private boolean endedBefore(Duty duty, long revision) {
    return (duty.store.hasRetired() && duty.store.getRetired().getRevision() < revision)
        || (everConfirmed(duty) && verification(duty).getRevision() < revision);
  }

  private Verification verification(Duty duty) {
    return records.verification(duty.node, duty.position);
  }
}
