package dev.cenotaph.authority.api;

import dev.cenotaph.authority.audit.AuditEvent;
import dev.cenotaph.authority.state.Act;
import dev.cenotaph.authority.state.StoreStatus;
import dev.cenotaph.protocol.Generations;
import dev.cenotaph.protocol.v1.Refusal;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One entry of the audit list.
 *
 * @param position where it stands in the log that it came from
 * @param json its members, as the HTTP API shows them
 */
record AuditItem(long position, long atMs, Map<String, @Nullable Object> json) {
  static AuditItem of(Act act) {
    boolean erasure = Generations.isTombstone(act.generation());
    String type = erasure ? "erasure_requested" : "subject_reopened";
    AuditItem item =
        start(act.position(), type, act.subject(), act.atMs())
            .with("generation", act.generation())
            .with("by", act.by());
    return erasure ? item.with("erasure_id", Long.toString(act.position())) : item;
  }

  static AuditItem of(AuditEvent event) {
    Refusal refusal = event.refusal();
    boolean replay = refusal.getReplayedRecords() > 0;
    String type = replay ? "replay_refused" : "write_refused";
    AuditItem item =
        start(event.position(), type, refusal.getSubject(), refusal.getAtMs())
            .with("store", event.store())
            .with("reason", refusal.getReason().name().toLowerCase(Locale.ROOT))
            .with("expected_generation", refusal.getExpectedGeneration())
            .with("observed_generation", refusal.getObservedGeneration())
            .with("node", event.node())
            .with("boot_id", "%016x".formatted(event.bootId()))
            .with("sequence", refusal.getSequence())
            .with("position", event.position());
    return replay ? item.with("records", refusal.getReplayedRecords()) : item;
  }

  /** Every registration and retirement, numbered from 1 in the order in which they happened. */
  static List<AuditItem> ofRegistry(List<StoreStatus> stores) {
    record Change(String type, String store, StoreStatus.Decision decision) {}
    List<Change> changes = new ArrayList<>();
    for (StoreStatus store : stores) {
      changes.add(new Change("store_registered", store.name(), store.registered()));
      if (store.retired() != null) {
        changes.add(new Change("store_retired", store.name(), store.retired()));
      }
    }
    changes.sort(
        Comparator.comparingLong((Change change) -> change.decision().position())
            .thenComparingLong(change -> change.decision().atMs()));
    List<AuditItem> items = new ArrayList<>();
    for (Change change : changes) {
      items.add(
          start(items.size() + 1L, change.type(), null, change.decision().atMs())
              .with("store", change.store())
              .with("by", change.decision().by()));
    }
    return items;
  }

  private static AuditItem start(long position, String type, @Nullable String subject, long atMs) {
    return new AuditItem(position, atMs, new LinkedHashMap<>())
        .with("type", type)
        .with("subject", subject)
        .with("at", Calls.time(atMs));
  }

  private AuditItem with(String name, @Nullable Object value) {
    json.put(name, value);
    return this;
  }
}
