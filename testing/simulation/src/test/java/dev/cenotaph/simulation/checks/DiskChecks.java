package dev.cenotaph.simulation.checks;

import dev.cenotaph.participant.Condition;
import dev.cenotaph.simulation.store.Row;
import dev.cenotaph.simulation.store.StoreHost;
import dev.cenotaph.simulation.store.StoreProcess;
import dev.cenotaph.simulation.world.Promise;
import dev.cenotaph.simulation.world.World;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Looks at the stores' raw rows, in memory and on disk, after every event. */
public final class DiskChecks {
  private record Seen(StoreProcess process, long changes, long confirmations) {}

  private final World world;
  private final History history;
  private final Map<StoreHost, Seen> seen = new HashMap<>();

  /** When the latest request that each node has served was sent. */
  private final Map<StoreHost, Long> servedSince = new HashMap<>();

  public DiskChecks(World world, History history, List<StoreHost> nodes) {
    this.world = world;
    this.history = history;
    world.always(() -> nodes.forEach(this::check));
  }

  /**
   * To be called at the moment that a process lets in a request that was sent at {@code sentAt}.
   */
  public void serving(StoreProcess process, long sentAt) {
    StoreHost node = process.host();
    if (process.abandoned()) {
      world.count("state: replaced process still serves");
    } else {
      servedSince.merge(node, sentAt, Math::max);
      seen.remove(node);
    }
    if (history.retiring(node.store()) || node.mayServeDeposed(process, sentAt)) {
      return;
    }
    for (Row row : process.engine().rows().values()) {
      for (History.Completion done : history.completions(row.subject())) {
        if (!row.planted() && done.toldAt() <= sentAt && row.generation() <= done.generation()) {
          world.require(
              false, Promise.RESTORED_SERVES_NOTHING, "%s serves while it holds %s", node, row);
        }
      }
    }
  }

  private void check(StoreHost node) {
    StoreProcess process = node.program();
    if (process.condition() == Condition.DIVERGED && !history.rolledBack()) {
      world.require(false, Promise.NO_FALSE_ALARM, "%s reports divergence", node);
    }
    Seen now = new Seen(process, process.engine().changes(), history.confirmations());
    if (now.equals(seen.get(node))) {
      return;
    }
    seen.put(node, now);
    // A restore brings rows back. They must be gone by the time that the node serves again.
    if (node.rewoundAt() > servedSince.getOrDefault(node, -1L)) {
      return;
    }
    checkRows(node, node.disks().data().rows(), "on disk");
    if (node.process().alive()) {
      checkRows(node, process.engine().rows().values(), "in memory");
    }
  }

  private void checkRows(StoreHost node, Collection<Row> rows, String where) {
    for (Row row : rows) {
      if (!row.planted()
          && row.generation() <= history.confirmedThrough(node.store(), row.subject())) {
        world.require(false, Promise.COMPLETE_MEANS_ZERO, "%s holds %s %s", node, row, where);
      }
    }
  }
}
