package dev.cenotaph.simulation.checks;

import com.google.protobuf.ByteString;
import dev.cenotaph.authority.audit.AuditEvent;
import dev.cenotaph.core.Io;
import dev.cenotaph.protocol.v1.Reason;
import dev.cenotaph.protocol.v1.Refusal;
import dev.cenotaph.protocol.v1.RefusalBatch;
import dev.cenotaph.protocol.v1.Refused;
import dev.cenotaph.simulation.authority.RaftGroup;
import dev.cenotaph.simulation.store.Row;
import dev.cenotaph.simulation.store.StoreProcess;
import dev.cenotaph.simulation.store.Verdict;
import dev.cenotaph.simulation.world.Promise;
import dev.cenotaph.simulation.world.World;
import java.io.InputStream;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Matches the refusals that clients were told against the raw audit log and spools. */
public final class AuditChecks {
  private record EventId(String node, long bootId, long sequence) {}

  private final World world;
  private final Map<EventId, Refusal> committed = new HashMap<>();
  private final Map<EventId, Verdict.Declined> told = new LinkedHashMap<>();
  private final Map<Row, EventId> finalEvents = new HashMap<>();

  public AuditChecks(World world, RaftGroup auditGroup) {
    this.world = world;
    auditGroup.observe(this::committed);
  }

  /** {@code known} is the subject's generation as known when the write was sent. */
  void told(Verdict.Declined verdict, long known) {
    Refused refused = verdict.refused();
    Refusal event = refused.getRefusal();
    StoreProcess process = verdict.by();
    EventId id = new EventId(refused.getNode(), refused.getBootId(), event.getSequence());
    if (refused.getAuditPending()) {
      world.count("state: refusal spooled");
    }
    boolean durable =
        event.equals(committed.get(id))
            || (refused.getAuditPending()
                && process.disks().spool().holdsDurably(event.toByteArray()));
    boolean truthful =
        event.getSubject().equals(verdict.row().subject())
            && event.getObservedGeneration() == verdict.row().generation()
            && (event.getExpectedGeneration() >= known || event.getReason() == Reason.UNVERIFIED);
    world.require(durable, Promise.REFUSAL_IS_AUDITED, "%s was answered but is on no disk", id);
    world.require(
        truthful, Promise.REFUSAL_IS_AUDITED, "%s is recorded as %s", verdict.row(), event);
    Verdict.Declined earlier = told.putIfAbsent(id, verdict);
    world.require(
        earlier == null || earlier.row().equals(verdict.row()),
        Promise.REFUSAL_IS_AUDITED,
        "%s is reused",
        id);
    if (earlier != null) {
      world.count(
          earlier.by() == process
              ? "state: resend gets its earlier event"
              : "state: resend gets another process's event");
    }
    if (event.getReason() != Reason.UNVERIFIED || refused.getNeverStored()) {
      EventId first = finalEvents.putIfAbsent(verdict.row(), id);
      world.require(
          first == null || first.equals(id),
          Promise.REFUSAL_IS_AUDITED,
          "%s has two events, %s and %s",
          verdict.row(),
          first,
          id);
    }
  }

  /** The refusals that the shard had logged may be gone with its writes. */
  void acceptLoss() {
    finalEvents.clear();
  }

  /** Checks the whole log as an auditor lists it, and gives an event that has yet to reach it. */
  public Optional<String> missingFrom(List<AuditEvent> listed) {
    Map<EventId, AuditEvent> byId = new HashMap<>();
    for (AuditEvent event : listed) {
      EventId id = new EventId(event.node(), event.bootId(), event.refusal().getSequence());
      world.require(
          byId.put(id, event) == null
              && event.refusal().equals(committed.get(id))
              && event.node().startsWith(event.store() + "-"),
          Promise.REFUSAL_IS_AUDITED,
          "%s is listed twice, or changed",
          id);
    }
    return told.entrySet().stream()
        .filter(entry -> !byId.containsKey(entry.getKey()) && !leftBehind(entry.getValue()))
        .map(entry -> entry.getKey().toString())
        .findFirst();
  }

  /** The spool of a machine that was replaced by its copy is thrown away with that machine. */
  private static boolean leftBehind(Verdict.Declined verdict) {
    return verdict.refused().getAuditPending() && verdict.by().abandoned();
  }

  /** A command of refusals is a format byte, the letter r and then batches. */
  private void committed(ByteString command) {
    InputStream input = command.substring(2).newInput();
    while (command.byteAt(1) == 'r' && Io.call(input::available) > 0) {
      RefusalBatch batch = Io.call(() -> RefusalBatch.parseDelimitedFrom(input));
      for (Refusal event : batch.getRefusalsList()) {
        EventId id = new EventId(batch.getNode(), batch.getBootId(), event.getSequence());
        if (committed.putIfAbsent(id, event) != null) {
          world.count("state: audit event committed again");
        }
      }
    }
  }
}
