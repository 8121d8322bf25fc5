package dev.cenotaph.authority.proof;

import dev.cenotaph.authority.api.Calls;
import dev.cenotaph.authority.audit.AuditEvent;
import dev.cenotaph.authority.audit.AuditState;
import dev.cenotaph.protocol.Limits;
import dev.cenotaph.protocol.v1.Refusal;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The writes that one erasure has turned away.
 *
 * @param countedAll always true; it stays for programs that read certificates
 */
record RefusedWrites(
    long count,
    long replayedRecords,
    Map<String, Long> byStore,
    @Nullable String lastAt,
    boolean countedAll) {

  static RefusedWrites of(AuditState log, String subject, long tombstone) {
    Map<String, Long> byStore = new TreeMap<>();
    long replayed = 0;
    long lastAtMs = 0;
    long after = 0;
    // A worker that is still being refused must not keep the count from ending.
    long end = log.lastPosition();
    while (after < end) {
      List<AuditEvent> page = log.read(subject, after, Limits.PAGE_ROWS);
      for (AuditEvent event : page) {
        Refusal refusal = event.refusal();
        if (isOwedTo(refusal.getExpectedGeneration(), refusal.getObservedGeneration(), tombstone)) {
          replayed += refusal.getReplayedRecords();
          lastAtMs = Math.max(lastAtMs, refusal.getAtMs());
          if (refusal.getReplayedRecords() == 0) {
            byStore.merge(event.store(), 1L, Long::sum);
          }
        }
      }
      after = page.size() < Limits.PAGE_ROWS ? end : page.get(page.size() - 1).position();
    }
    long count = byStore.values().stream().mapToLong(Long::longValue).sum();
    return new RefusedWrites(count, replayed, byStore, Calls.time(lastAtMs), true);
  }

  /**
   * Whether the erasure caused a refusal: any write while its tombstone stood, or a later one at a
   * generation that it ended.
   */
  static boolean isOwedTo(long expected, long observed, long tombstone) {
    return expected == tombstone || (expected > tombstone && observed > 0 && observed < tombstone);
  }
}
