package dev.cenotaph.bench.measure;

import static dev.cenotaph.bench.history.Event.NEVER;

import dev.cenotaph.bench.history.Manifest.Disturbance;
import dev.cenotaph.bench.workload.Shard;
import dev.cenotaph.bench.workload.Stores;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * Which nodes are under a fault, and which shards that excuses: those left without their only copy,
 * or with fewer than two of three. A replica is excused with its source. Faults may overlap.
 */
public final class Health {
  private final Stores stores;
  private final RunClock clock;
  private final AtomicIntegerArray faults;
  private final long[] beganUs;
  private final List<Disturbance> disturbances = new ArrayList<>();

  /** By node and by shard: when it was last out, which is NEVER while it is. */
  private final AtomicLongArray nodeOutUs;

  private final AtomicLongArray shardOutUs;

  public Health(Stores stores, RunClock clock) {
    this.stores = stores;
    this.clock = clock;
    int nodes = stores.cluster().nodes().size();
    faults = new AtomicIntegerArray(nodes);
    beganUs = new long[nodes];
    nodeOutUs = new AtomicLongArray(nodes);
    shardOutUs = new AtomicLongArray(stores.shards().size());
  }

  public synchronized void begin(int node) {
    if (faults.incrementAndGet(node) == 1) {
      beganUs[node] = clock.nowUs();
      nodeOutUs.set(node, NEVER);
      review(node);
    }
  }

  /** The node serves again. */
  public synchronized void end(int node) {
    if (faults.decrementAndGet(node) == 0) {
      nodeOutUs.set(node, clock.nowUs());
      review(node);
      disturbed(stores.storeOf(node), beganUs[node], clock.nowUs());
    }
  }

  /**
   * Notes a fault or a takeover in a store. The authority's, as store -1, make no client resend.
   */
  public synchronized void disturbed(int store, long fromUs, long toUs) {
    if (store >= 0) {
      disturbances.add(new Disturbance(store, fromUs, toUs));
    }
  }

  public synchronized List<Disturbance> disturbances() {
    return List.copyOf(disturbances);
  }

  /** Whether the node itself is under a fault now. */
  public boolean down(int node) {
    return faults.get(node) > 0;
  }

  /** Whether the node has been under a fault at any moment from then until now. */
  public boolean downSince(int node, long timeUs) {
    return nodeOutUs.get(node) > timeUs;
  }

  /** Whether the shard itself has too few copies to serve now. */
  public boolean down(Shard shard) {
    return shardOutUs.get(shard.number()) == NEVER;
  }

  /** Whether the shard has been excused at any moment from then until now. */
  public boolean excusedSince(Shard shard, long timeUs) {
    return shardOutUs.get(shard.number()) > timeUs
        || shardOutUs.get(stores.source(shard).number()) > timeUs;
  }

  private void review(int node) {
    for (Shard shard : stores.shardsOn(node)) {
      if (shard.nodes().stream().filter(copy -> !down(copy)).count() < shard.quorum()) {
        shardOutUs.set(shard.number(), NEVER);
      } else if (down(shard)) {
        shardOutUs.set(shard.number(), clock.nowUs());
      }
    }
  }
}
