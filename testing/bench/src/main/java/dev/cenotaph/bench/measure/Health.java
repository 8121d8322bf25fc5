package dev.cenotaph.bench.measure;

import dev.cenotaph.bench.workload.Stores;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.AtomicLongArray;

/** Which nodes are under a fault. A replica is under its primary's too. Faults may overlap. */
public final class Health {
  private final Stores stores;
  private final RunClock clock;
  private final int[] primaryNodes;
  private final AtomicIntegerArray faults;
  private final AtomicLongArray lastEndUs;

  public Health(Stores stores, RunClock clock) {
    this.stores = stores;
    this.clock = clock;
    int nodes = stores.cluster().nodes().size();
    faults = new AtomicIntegerArray(nodes);
    lastEndUs = new AtomicLongArray(nodes);
    primaryNodes = new int[nodes];
    Arrays.setAll(primaryNodes, this::primaryNode);
  }

  public void begin(int node) {
    faults.incrementAndGet(node);
  }

  /** The node serves again. */
  public void end(int node) {
    lastEndUs.set(node, clock.nowUs());
    faults.decrementAndGet(node);
  }

  /** Whether the node itself is under a fault now. */
  public boolean down(int node) {
    return faults.get(node) > 0;
  }

  /** Whether the node has been under a fault at any moment from then until now. */
  public boolean excusedSince(int node, long timeUs) {
    return ownSince(node, timeUs) || ownSince(primaryNodes[node], timeUs);
  }

  private boolean ownSince(int node, long timeUs) {
    return down(node) || lastEndUs.get(node) > timeUs;
  }

  private int primaryNode(int node) {
    int store = stores.storeOf(node);
    return store < 0 ? node : stores.nodes(stores.primary(store))[stores.node(node).shard()];
  }
}
