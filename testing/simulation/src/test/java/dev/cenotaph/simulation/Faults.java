package dev.cenotaph.simulation;

import dev.cenotaph.participant.Condition;
import dev.cenotaph.protocol.config.StoreSpec;
import dev.cenotaph.simulation.authority.AuthorityHost;
import dev.cenotaph.simulation.checks.History.Tombstone;
import dev.cenotaph.simulation.store.Ailments;
import dev.cenotaph.simulation.store.LogKeeper;
import dev.cenotaph.simulation.store.Row;
import dev.cenotaph.simulation.store.StoreHost;
import dev.cenotaph.simulation.world.Host;
import dev.cenotaph.simulation.world.SimDisk;
import dev.cenotaph.simulation.world.SimLoop;
import dev.cenotaph.simulation.world.Weather;
import dev.cenotaph.simulation.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** The faults that have a target. Each run draws from a subset of them. To add one, list it. */
final class Faults {
  private static final String JOINING = "joining";

  /** Gives its victim, or null if it cannot strike now. */
  record Fault(String name, Supplier<Object> strike) {}

  private interface LogSwap {
    boolean strike(LogKeeper logs, boolean withDataAndBackups, Duration downtime);
  }

  private final Simulation run;
  private final World world;
  private final Cluster cluster;
  private final CopyFaults ofCopies;
  private final List<Fault> common =
      List.of(
          new Fault("authority node crashes", () -> crash(authority())),
          new Fault("store node crashes", () -> crash(store())),
          new Fault("everything crashes", this::crashAll),
          new Fault("power cut armed for the next sync", this::doomSync),
          new Fault("power cut armed for a sync of the log", this::doomLog),
          new Fault("process pauses", this::pauseProcess),
          new Fault("one loop pauses", this::pauseLoop),
          new Fault("followers stop applying", () -> ambushes().holdBackFollowers()),
          new Fault("stale majority is offered", () -> ambushes().offerStaleMajority()),
          new Fault("authority restarts behind a cut", () -> ambushes().restartBehindAStoresBack()),
          new Fault("one-way cut", this::cutOneWay),
          new Fault("partition", this::partition),
          new Fault("old authority disk", () -> forget(false)),
          new Fault("empty authority disk", () -> forget(true)),
          new Fault("store restored from a backup", () -> rewind(StoreHost::restoreBackup)),
          new Fault("old store disk", () -> rewind(StoreHost::restoreOldDisk)),
          new Fault("empty store disk", () -> rewind(StoreHost::wipe)),
          new Fault("sweeps are late after a restore", () -> ambushes().delaySweepsAfterARestore()),
          new Fault("store joins", this::join),
          new Fault("store retires", this::retire),
          new Fault("subject fails to sweep", () -> ail(this::failSubject)),
          new Fault("sweeper lies", () -> ail(ailments -> ailments.sweeperLies = true)),
          new Fault("engine is flaky", () -> ail(ailments -> ailments.flaky = true)),
          new Fault("rows are planted", this::plant),
          new Fault("spool disk is full", this::fillSpoolDisk));
  private final List<Fault> ofOneCopy =
      List.of(
          new Fault("lost write log", () -> swapLog(LogKeeper::lose)),
          new Fault("old write log", () -> swapLog(LogKeeper::rollBack)),
          new Fault("duplicate store process", () -> duplicate(store())),
          new Fault("store restarts with another lease", this::changeLease));
  private boolean healed;

  /** {@code ofCopies} is null if every shard has one copy. */
  Faults(Simulation run, CopyFaults ofCopies) {
    this.ofCopies = ofCopies;
    this.run = run;
    world = run.world();
    cluster = run.cluster();
  }

  void start() {
    if (ofCopies == null || world.chance(0.5)) {
      world.setWeather(Weather.draw(world));
    }
    if (ofCopies == null && world.chance(0.15)) {
      String subject = world.pick(Workload.ERASABLE);
      world.note("fault: subject can never be swept", subject);
      cluster.owners(subject).get(0).ailments().neverSwept.add(subject);
    }
    if (ofCopies == null) {
      strikeSomeOf(
          Stream.concat(common.stream(), ofOneCopy.stream()).toList(), world.between(300, 2500));
      return;
    }
    // A takeover needs about a second, and most should get to serve before the next fault.
    strikeSomeOf(ofCopies.all(), world.between(1000, 5000));
    if (world.chance(0.4)) {
      strikeSomeOf(common, world.between(1000, 4000));
    }
  }

  private void strikeSomeOf(List<Fault> all, Duration longestGap) {
    double share = world.pick(List.of(0.15, 0.4, 1.0));
    List<Fault> chosen = new ArrayList<>(List.of(world.pick(all)));
    all.stream().filter(fault -> world.chance(share)).forEach(chosen::add);
    strikeLater(chosen, longestGap);
  }

  void heal() {
    healed = true;
    world.setWeather(Weather.CALM);
    world.network().heal();
    for (StoreHost node : cluster.stores()) {
      node.abandoned().forEach(twin -> twin.inbox().process().kill());
      node.ailments().cure();
      node.disks().spool().setFull(false);
      node.disks().spool().setDoomed(false);
      node.disks().fences().setDoomed(false);
      node.disks().log().setDoomed(false);
    }
    cluster.hosts().forEach(Host::start);
  }

  private void strikeLater(List<Fault> chosen, Duration longestGap) {
    world.after(
        Duration.ofNanos(world.random().nextLong(longestGap.toNanos())),
        () -> {
          if (healed) {
            return;
          }
          Fault fault = world.pick(chosen);
          Object victim = fault.strike.get();
          if (victim != null) {
            world.note("fault: " + fault.name, victim);
          }
          store().backUp();
          authority().takeImage();
          strikeLater(chosen, longestGap);
        });
  }

  private Ambushes ambushes() {
    return new Ambushes(world, cluster);
  }

  private Duration spell() {
    return world.between(30, 5000);
  }

  private StoreHost store() {
    return world.pick(cluster.stores());
  }

  /** The leader is picked more often than the others. */
  private AuthorityHost authority() {
    List<AuthorityHost> hosts = cluster.authorities().hosts();
    AuthorityHost any = world.pick(hosts);
    return world.chance(0.7)
        ? any
        : hosts.stream().filter(host -> host.program().leads()).findFirst().orElse(any);
  }

  private Host crash(Host host) {
    host.crash(spell());
    return host;
  }

  private Object crashAll() {
    cluster.hosts().forEach(host -> host.crash(world.between(10, 500)));
    return "";
  }

  private Object doomSync() {
    StoreHost node = store();
    (world.chance(0.5) ? node.disks().spool() : node.disks().fences()).setDoomed(true);
    return node;
  }

  /** Sometimes the node restarts first, so that the cut falls among the syncs of its start. */
  private Object doomLog() {
    StoreHost node = store();
    if (!node.process().alive()) {
      return null;
    }
    if (world.chance(0.3)) {
      node.crash(Duration.ZERO);
      node.start();
    }
    node.disks().log().doomAfter(world.random().nextInt(8));
    return node;
  }

  private Object swapLog(LogSwap swap) {
    StoreHost node = store();
    return swap.strike(node.logs(), world.chance(0.6), world.between(5, 1000)) ? node : null;
  }

  private Object pauseProcess() {
    Host host = world.pick(cluster.hosts());
    host.process().pause(spell());
    return host;
  }

  private Object pauseLoop() {
    SimLoop loop = world.pick(world.pick(cluster.hosts()).process().loops());
    loop.pause(spell());
    return loop;
  }

  private Object cutOneWay() {
    Host host = world.pick(cluster.hosts());
    boolean deaf = world.chance(0.5);
    Duration time = spell();
    for (Host other : cluster.hosts()) {
      if (other != host && world.chance(0.7)) {
        world.network().cut((deaf ? other : host).name(), (deaf ? host : other).name(), time);
      }
    }
    return (deaf ? "to " : "from ") + host + " for " + time;
  }

  private Object partition() {
    List<Host> side = cluster.hosts().stream().filter(host -> world.chance(0.4)).toList();
    Duration time = spell();
    for (Host inside : side) {
      for (Host outside : cluster.hosts()) {
        if (!side.contains(outside)) {
          world.network().separate(inside.name(), outside.name(), time);
        }
      }
    }
    return side + " for " + time;
  }

  private Object forget(boolean everything) {
    AuthorityHost host = authority();
    if (!cluster.authorities().canSpare(host)) {
      return null;
    }
    host.forget(everything, world.between(10, 1000));
    return host;
  }

  private Object rewind(BiConsumer<StoreHost, Duration> how) {
    StoreHost node = store();
    how.accept(node, world.between(5, 1000));
    return node;
  }

  private Object duplicate(StoreHost node) {
    if (!node.process().alive()) {
      return null;
    }
    if (world.chance(0.5)) {
      node.process().pause(spell());
    }
    node.duplicate();
    return node;
  }

  private Object changeLease() {
    StoreHost node = store();
    node.setLease(cluster.drawLease());
    return world.chance(0.5) && node.process().alive() ? duplicate(node) : crash(node);
  }

  /** The store comes with rows of its own, some of subjects that were erased long ago. */
  private Object join() {
    if (cluster.stores().stream().anyMatch(node -> node.store().equals(JOINING))) {
      return null;
    }
    StoreSpec spec = cluster.spec(JOINING, 1, null);
    StoreHost node = cluster.add(spec).get(0);
    node.preload(Workload.ERASABLE.stream().map(one -> new Row(world.nextId(), one, 1)).toList());
    node.start();
    run.operator().register(spec);
    return spec;
  }

  private Object retire() {
    String store = store().store();
    if (store.equals(Cluster.LEDGER) || run.history().retiring(store) || !run.operator().idle()) {
      return null;
    }
    run.operator().retire(store);
    return store;
  }

  /** Then asks after the erasure again and again, to catch the lapse at each of its steps. */
  private Object plant() {
    var erasures = run.history().erasures();
    if (erasures.isEmpty()) {
      return null;
    }
    Map.Entry<Long, Tombstone> erasure =
        world.chance(0.7) ? erasures.lastEntry() : world.pick(List.copyOf(erasures.entrySet()));
    String subject = erasure.getValue().subject();
    List<StoreHost> owners = cluster.owners(subject);
    StoreHost node = world.chance(0.85) ? world.pick(owners) : store();
    if (!node.process().alive() || owners.get(0).ailments().neverSwept.contains(subject)) {
      return null;
    }
    long generation = erasure.getValue().generation() - 1;
    List<Row> rows =
        Stream.generate(() -> Row.plant(world.nextId(), subject, generation, world.chance(0.4)))
            .limit(world.random().nextInt(1, 6))
            .toList();
    node.plant(rows);
    run.watch().planted(node, erasure.getValue(), rows);
    for (int i = 0; i < 20; i++) {
      world.after(
          world.between(100, 5000), () -> run.operator().status(erasure.getKey(), status -> {}));
    }
    return node + " " + rows;
  }

  private void failSubject(Ailments ailments) {
    ailments.sweepFails.add(world.pick(Workload.ERASABLE));
  }

  private Object ail(Consumer<Ailments> how) {
    StoreHost node = store();
    how.accept(node.ailments());
    world.after(world.between(300, 5000), node.ailments()::cure);
    return node;
  }

  /** Only once the node is running, since a node that cannot create its spool does not start. */
  private Object fillSpoolDisk() {
    StoreHost node = store();
    if (!node.process().alive() || node.program().condition() == Condition.STARTING) {
      return null;
    }
    SimDisk spool = node.disks().spool();
    spool.setFull(true);
    world.after(world.between(300, 5000), () -> spool.setFull(false));
    return node;
  }
}
