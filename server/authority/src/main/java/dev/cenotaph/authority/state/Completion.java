package dev.cenotaph.authority.state;

import dev.cenotaph.authority.state.Registry.Member;
import dev.cenotaph.authority.state.v1.Registration;
import dev.cenotaph.authority.state.v1.Stamp;
import dev.cenotaph.authority.state.v1.Verification;
import dev.cenotaph.protocol.v1.Lapse;
import dev.cenotaph.protocol.v1.StoreProgress;
import dev.cenotaph.protocol.v1.SweepReport;
import java.util.ArrayList;
import java.util.List;

/**
 * Works out which stores an erasure waits for. Completion is never stored: it follows from the
 * registry and from the progress of the one node in each store that owns the subject.
 */
record Completion(Registry registry, List<NodeState> nodes, ProgressTable records) {
  /** A store that must confirm an erasure, or had to until it was retired. */
  record Duty(Registration store, int node, long position, boolean confirmed) {
    boolean pending() {
      return !confirmed && !store.hasRetired();
    }
  }

  /** Touches the table only for an erasure older than a store that has yet to confirm it. */
  boolean isComplete(long position, String subject) {
    for (Registration store : registry.stores()) {
      if (duty(store, position, subject).pending()) {
        return position <= store.getRegistered().getPosition()
            && duties(position, subject).stream().noneMatch(Duty::pending);
      }
    }
    return true;
  }

  /** Leaves out stores retired before the erasure, and those registered after it was complete. */
  List<Duty> duties(long position, String subject) {
    List<Duty> duties = new ArrayList<>();
    for (Registration store : registry.stores()) {
      Stamp registered = store.getRegistered();
      boolean gone = store.hasRetired() && store.getRetired().getPosition() < position;
      boolean late =
          position <= registered.getPosition()
              && duties.stream().allMatch(duty -> endedBefore(duty, registered.getRevision()));
      if (!gone && !late) {
        duties.add(duty(store, position, subject));
      }
    }
    return duties;
  }

  StoreProgress progress(Duty duty) {
    SweepReport report = records.report(duty.node, duty.position);
    Holders holders = new Holders(new Member(duty.node, duty.store), duty.position, nodes, records);
    List<Lapse> lapses = holders.lapses();
    return StoreProgress.newBuilder()
        .setRowsRemoved(report.getRowsRemoved())
        .setAttempts(report.getFailedAttempts() + (duty.confirmed ? 1 : 0))
        .setLastError(report.getLastError())
        .setVerifiedAtMs(duty.confirmed ? verifiedAtMs(duty, lapses) : 0)
        .setPurgedAtMs(holders.purgedAtMs())
        .setLapses(lapses.size())
        .setRetryAtMs(duty.pending() ? report.getRetryAtMs() : 0)
        .setRetired(duty.store.hasRetired())
        .build();
  }

  private Duty duty(Registration store, long position, String subject) {
    Member owner = Registry.owner(store, subject);
    return new Duty(
        store, owner.number(), position, new Holders(owner, position, nodes, records).confirmed());
  }

  private long verifiedAtMs(Duty duty, List<Lapse> lapses) {
    // The table may already hold a later lapse than this view knows of, which is still open.
    return lapses.stream()
        .map(Lapse::getVerifiedAgainAtMs)
        .filter(atMs -> atMs != 0)
        .max(Long::compare)
        .orElseGet(() -> verification(duty).getAtMs());
  }

  /** Goes by the first confirmation, so that a lapse does not change who must confirm. */
  private boolean endedBefore(Duty duty, long revision) {
    return (duty.store.hasRetired() && duty.store.getRetired().getRevision() < revision)
        || (nodes.get(duty.node).progress().contains(duty.position)
            && verification(duty).getRevision() < revision);
  }

  private Verification verification(Duty duty) {
    return records.verification(duty.node, duty.position);
  }
}
