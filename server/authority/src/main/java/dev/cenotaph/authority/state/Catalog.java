package dev.cenotaph.authority.state;

import dev.cenotaph.authority.state.Completion.Duty;
import dev.cenotaph.authority.state.ControlRecords.Index;
import dev.cenotaph.authority.state.v1.Intent;
import dev.cenotaph.authority.state.v1.Registration;
import dev.cenotaph.core.FenceLog;
import dev.cenotaph.core.Positions;
import dev.cenotaph.protocol.Generations;
import dev.cenotaph.protocol.v1.Fence;
import java.util.ArrayList;
import java.util.List;

/**
 * Finds erasures in one {@link View}. Each filter is a set of positions, worked out from ranges or
 * an index, so a search reads only the entries that are left.
 */
public final class Catalog {
  /** One erasure. */
  public record Entry(long id, String subject, long generation, Intent intent) {}

  private final long end;
  private final FenceLog log;
  private final Completion completion;
  private final ControlView controls;

  Catalog(long end, FenceLog log, Completion completion, ControlView controls) {
    this.end = end;
    this.log = log;
    this.completion = completion;
    this.controls = controls;
  }

  /** How many erasures there have ever been. */
  public long count() {
    return end - controls.saved().getReopenings();
  }

  /** The positions that some node has yet to confirm. Every other erasure is complete. */
  public Positions unsettled() {
    Positions all = Positions.range(1, end);
    Positions settled = all;
    for (Registration store : completion.registry().active().toList()) {
      for (int shard = 0; shard < store.getShards(); shard++) {
        settled =
            settled.intersect(completion.nodes().get(store.getFirstNode() + shard).confirmed());
      }
    }
    return all.minus(settled);
  }

  /** A subject's entries. */
  public Positions of(String subject) {
    return Positions.of(log.history(subject)).intersect(Positions.range(1, end));
  }

  /** The newest erasures with a ticket, at or below a position. */
  public Positions under(String ticket, long through, int limit) {
    return controls.records().find(Index.ERASURES_BY_TICKET, ticket, Math.min(through, end), limit);
  }

  /** The last position from before a time, as nearly as the authority's clocks agree. */
  public long lastBefore(long epochMs) {
    long low = 0;
    long high = end;
    while (low < high) {
      long middle = (low + high + 1) / 2;
      if (completion.records().intent(middle).getAtMs() < epochMs) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return low;
  }

  /** The erasures among some positions, oldest first. */
  public List<Entry> entries(Positions positions) {
    List<Entry> entries = new ArrayList<>();
    positions
        .intersect(Positions.range(1, end))
        .forEachRange(
            (first, last) -> {
              List<Fence> fences = log.read(first, last);
              List<Intent> intents = completion.records().intents(first, fences.size());
              for (int i = 0; i < fences.size(); i++) {
                Fence fence = fences.get(i);
                if (Generations.isTombstone(fence.getGeneration())) {
                  entries.add(
                      new Entry(
                          first + i, fence.getSubject(), fence.getGeneration(), intents.get(i)));
                }
              }
            });
    return entries;
  }

  public boolean isComplete(Entry entry) {
    return completion.isComplete(entry.id, entry.subject);
  }

  public List<String> pendingStores(Entry entry) {
    return isComplete(entry)
        ? List.of()
        : completion.duties(entry.id, entry.subject).stream()
            .filter(Duty::pending)
            .map(duty -> duty.store().getStore())
            .toList();
  }
}
