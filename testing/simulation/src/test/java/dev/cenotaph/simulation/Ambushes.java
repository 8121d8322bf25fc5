package dev.cenotaph.simulation;

import dev.cenotaph.simulation.authority.AuthorityHost;
import dev.cenotaph.simulation.store.StoreHost;
import dev.cenotaph.simulation.world.Host;
import dev.cenotaph.simulation.world.World;
import java.time.Duration;
import java.util.List;

/** Faults that strike together, in shapes that random draws would almost never make. */
final class Ambushes {
  private final World world;
  private final Cluster cluster;
  private final List<AuthorityHost> members;

  Ambushes(World world, Cluster cluster) {
    this.world = world;
    this.cluster = cluster;
    members = cluster.authorities().hosts();
  }

  /** Entries commit, and reach stores through the leader, long before a majority applies them. */
  Object holdBackFollowers() {
    Duration time = world.between(30, 5000);
    followers().forEach(host -> host.program().holdBackApplying(time));
    return time;
  }

  /**
   * A minority lags, and is all that one store can reach. Then a member that had applied everything
   * restarts, is slow to apply it again, and completes that store's majority.
   */
  Object offerStaleMajority() {
    Duration half = world.between(500, 2000);
    Duration whole = half.multipliedBy(2);
    StoreHost node = world.pick(cluster.stores());
    List<AuthorityHost> lagging = followers().stream().limit(members.size() / 2).toList();
    List<AuthorityHost> current = members.stream().filter(one -> !lagging.contains(one)).toList();
    AuthorityHost restarting = world.pick(current);
    lagging.forEach(host -> host.program().holdBackApplying(whole));
    current.forEach(host -> separate(node, host, host == restarting ? half : whole));
    world.after(
        half,
        () -> {
          restarting.crash(Duration.ZERO);
          restarting.start();
          restarting.program().holdBackApplying(half);
        });
    return node + " through " + restarting;
  }

  /**
   * The authority forgets, in a restart, the lease that it gave to a store that it cannot reach.
   */
  Object restartBehindAStoresBack() {
    StoreHost node = world.pick(cluster.stores());
    Duration time = world.between(2000, 5000);
    for (AuthorityHost host : members) {
      separate(node, host, time);
      host.crash(world.between(5, 50));
    }
    return node;
  }

  /** A restored node replays its log, with the rows of reopened subjects, before it can sweep. */
  Object delaySweepsAfterARestore() {
    StoreHost node = world.pick(cluster.stores());
    node.wipe(Duration.ZERO);
    node.ailments().sweepFails.addAll(Workload.ERASABLE);
    world.after(world.between(200, 1500), node.ailments()::cure);
    return node;
  }

  private List<AuthorityHost> followers() {
    return members.stream().filter(host -> !host.program().leads()).toList();
  }

  private void separate(Host one, Host other, Duration time) {
    world.network().separate(one.name(), other.name(), time);
  }
}
