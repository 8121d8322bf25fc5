package dev.cenotaph.participant.audit;

import dev.cenotaph.core.Loop;
import dev.cenotaph.participant.AuthorityLink;
import dev.cenotaph.participant.calls.AuthorityCalls;
import dev.cenotaph.protocol.v1.Reason;
import dev.cenotaph.protocol.v1.Refusal;
import dev.cenotaph.protocol.v1.RefusalBatch;
import dev.cenotaph.protocol.v1.Refused;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes each refusal durable before it is answered: on a majority of the audit group if that is
 * quick, and otherwise in the local spool, from which it is shipped later. Gate loop only. The
 * gate's memory budget bounds what waits here.
 */
public final class AuditShipper {
  private static final Logger LOG = LoggerFactory.getLogger(AuditShipper.class);
  private static final int BATCH_EVENTS = 4096;
  private static final int BATCHES_IN_FLIGHT = 2;

  /**
   * Each shipment costs a Raft commit, so the shipper pauses after one to let more refusals gather.
   * The pause grows with the shipment's size, so a single caller that waits for each answer is
   * delayed least.
   */
  private static final Duration REST_PER_EVENT = Duration.ofMillis(40);

  private static final int EVENTS_OF_LONGEST_REST = 5;

  private static final int WORTHWHILE_EVENTS = 256;

  /** How long a shipment waits before its events are spooled. This outlasts a leader election. */
  private static final Duration PATIENCE = Duration.ofSeconds(3);

  /** An engine's own client waits 3 s for its refusal to be saved. */
  private static final Duration ADOPTED_PATIENCE = Duration.ofSeconds(1);

  private record Event(Refused named, Consumer<Refused> recorded, Runnable lost) {}

  private final Loop loop;
  private final AuthorityLink link;
  private final AuthorityCalls calls;
  private final SpoolShipper spool;
  private final RefusalBatch source;
  private final Deque<Event> toShip = new ArrayDeque<>();
  private final Deque<Event> toSpool = new ArrayDeque<>();
  private long sequence;
  private int inFlight;
  private boolean resting;
  private boolean spoolBehind;

  /** {@code source} is an empty batch that names the node, store and boot id. */
  public AuditShipper(
      Loop loop,
      AuthorityLink link,
      AuthorityCalls calls,
      SpoolShipper spool,
      RefusalBatch source) {
    this.link = link;
    this.calls = calls;
    this.spool = spool;
    this.source = source;
    this.loop = loop;
  }

  /**
   * Gives a refusal its id and queues it for {@link #flush}. One callback follows: {@code lost} if
   * the event could be saved nowhere, in which case the write must not be called refused.
   */
  public void add(Refusal.Builder refusal, Consumer<Refused> recorded, Runnable lost) {
    add(name(refusal), recorded, lost);
  }

  /** The same for an event that has its id, perhaps from another node. The log keeps it once. */
  public void add(Refused named, Consumer<Refused> recorded, Runnable lost) {
    Deque<Event> queue = named.getRefusal().getReason() == Reason.UNVERIFIED ? toSpool : toShip;
    queue.add(new Event(named, recorded, lost));
  }

  /** Gives a refusal its id. */
  public Refused name(Refusal.Builder refusal) {
    return Refused.newBuilder()
        .setNode(source.getNode())
        .setBootId(source.getBootId())
        .setRefusal(refusal.setSequence(++sequence).setAtMs(loop.epochMillis()))
        .build();
  }

  public void flush() {
    loop.checkOnLoop();
    while (inFlight < BATCHES_IN_FLIGHT && toShip.size() >= (resting ? WORTHWHILE_EVENTS : 1)) {
      rest(REST_PER_EVENT.multipliedBy(Math.min(toShip.size(), EVENTS_OF_LONGEST_REST)));
      new Shipment(take(toShip)).send();
    }
    while (!toSpool.isEmpty()) {
      spool(take(toSpool));
    }
  }

  /**
   * Spools events that the engine recorded itself, under their own boot id. They count as saved
   * once the audit log has them too, since a standby cannot ship this spool. If the log is slow,
   * the spool alone serves until it has caught up.
   */
  public void adopt(RefusalBatch recorded, CompletableFuture<Boolean> saved) {
    loop.checkOnLoop();
    spool.save(recorded, loop, () -> awaitShipped(saved), saved::completeExceptionally);
  }

  private void awaitShipped(CompletableFuture<Boolean> saved) {
    if (spoolBehind) {
      saved.complete(true);
      return;
    }
    spool.onceEmpty(
        loop,
        () -> {
          spoolBehind = false;
          saved.complete(true);
        });
    loop.schedule(ADOPTED_PATIENCE, () -> spoolBehind |= saved.complete(true));
  }

  private void rest(Duration length) {
    if (!resting) {
      resting = true;
      loop.schedule(
          length,
          () -> {
            resting = false;
            flush();
          });
    }
  }

  private void spool(List<Event> events) {
    spool.save(
        batch(events),
        loop,
        () -> answer(events, true),
        error -> {
          LOG.error("Cannot write to the audit spool: {}", error.toString());
          events.forEach(event -> event.lost.run());
        });
  }

  private void answer(List<Event> events, boolean pending) {
    events.forEach(
        event -> event.recorded.accept(event.named.toBuilder().setAuditPending(pending).build()));
  }

  private RefusalBatch batch(List<Event> events) {
    Refused first = events.get(0).named;
    return source.toBuilder()
        .setNode(first.getNode())
        .setBootId(first.getBootId())
        .addAllRefusals(events.stream().map(event -> event.named.getRefusal()).toList())
        .build();
  }

  /** Takes events of the same process as the first. A batch can name only one. */
  private static List<Event> take(Deque<Event> queue) {
    long bootId = queue.element().named.getBootId();
    List<Event> events = new ArrayList<>();
    for (Iterator<Event> rest = queue.iterator();
        events.size() < BATCH_EVENTS && rest.hasNext(); ) {
      Event next = rest.next();
      if (next.named.getBootId() == bootId) {
        events.add(next);
        rest.remove();
      }
    }
    return events;
  }

  private final class Shipment {
    private List<Event> events;

    Shipment(List<Event> events) {
      this.events = events;
    }

    void send() {
      inFlight++;
      RefusalBatch batch = batch(events);
      calls.call(
          member -> link.record(member, batch),
          () -> !events.isEmpty(),
          reply -> {
            answer(events, false);
            finish();
          });
      loop.schedule(PATIENCE, this::giveUp);
    }

    /**
     * Spools this shipment's events, and the queued ones too, which would only time out in turn.
     */
    private void giveUp() {
      if (!events.isEmpty()) {
        toSpool.addAll(events);
        toSpool.addAll(toShip);
        toShip.clear();
        finish();
      }
    }

    private void finish() {
      events = List.of();
      inFlight--;
      flush();
    }
  }
}
