package dev.cenotaph.store.copies;

import dev.cenotaph.core.Loop;
import dev.cenotaph.store.v1.CopyMessage;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;

/**
 * Repeats a primary's last heartbeats, or a claimant's seals, while its control loop is too busy to
 * send new ones. That loop also serves the clients, and a takeover would only move their load to a
 * colder process. A frozen or dead process repeats nothing, so it is replaced as soon as ever. A
 * repeat is a doubled message, which confirms no later read. Thread-safe.
 */
public final class Pulse {
  private static final Duration INTERVAL = Duration.ofMillis(200);

  /** A loop that stands still for longer counts as hung. */
  private static final Duration LASTS = Duration.ofSeconds(2);

  private record Beat(CopyMessage message, long atNanos) {}

  private final Loop loop;
  private final CopyLink link;
  private final BooleanSupplier leads;
  private final Map<String, Beat> lastBeats = new TreeMap<>();

  /** Neither the loop nor the link may need the control loop's thread. */
  public Pulse(Loop loop, CopyLink link, BooleanSupplier leads) {
    this.loop = loop;
    this.link = link;
    this.leads = leads;
  }

  /** Takes each message that the copy sends. */
  public void sent(String node, CopyMessage message) {
    if (message.hasHeartbeat() || message.hasSeal()) {
      keep(node, message);
    }
  }

  private synchronized void keep(String node, CopyMessage heartbeat) {
    if (lastBeats.isEmpty()) {
      loop.onNextBeat(INTERVAL, this::repeatOverdue);
    }
    lastBeats.put(node, new Beat(heartbeat, loop.nanos()));
  }

  private void repeatOverdue() {
    recentBeats()
        .forEach(
            (node, beat) -> {
              if (isOlder(beat, INTERVAL) && leads.getAsBoolean()) {
                CopyMessage.Builder repeat = beat.message().toBuilder();
                if (repeat.hasHeartbeat()) {
                  repeat.getHeartbeatBuilder().setEchoOnly(true);
                }
                link.send(node, repeat.build());
              }
            });
  }

  private synchronized Map<String, Beat> recentBeats() {
    lastBeats.values().removeIf(beat -> isOlder(beat, LASTS));
    if (!lastBeats.isEmpty()) {
      loop.onNextBeat(INTERVAL, this::repeatOverdue);
    }
    return new TreeMap<>(lastBeats);
  }

  private boolean isOlder(Beat beat, Duration age) {
    return loop.nanos() - beat.atNanos() > age.toNanos();
  }
}
