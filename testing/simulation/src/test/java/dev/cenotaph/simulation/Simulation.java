package dev.cenotaph.simulation;

import dev.cenotaph.protocol.config.Lease;
import dev.cenotaph.simulation.checks.AuditChecks;
import dev.cenotaph.simulation.checks.DiskChecks;
import dev.cenotaph.simulation.checks.History;
import dev.cenotaph.simulation.checks.RowChecks;
import dev.cenotaph.simulation.checks.ShardChecks;
import dev.cenotaph.simulation.checks.WatchChecks;
import dev.cenotaph.simulation.clients.Apps;
import dev.cenotaph.simulation.clients.Operator;
import dev.cenotaph.simulation.world.Promise;
import dev.cenotaph.simulation.world.World;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/** One seed's cluster, clients and checks. */
final class Simulation {
  private static final int SEEDS_PER_OUTAGE = 100;

  private final long seed;
  private final World world;
  private final Cluster cluster;
  private final History history;
  private final AuditChecks audit;
  private final RowChecks rows;
  private final WatchChecks watch;
  private final ShardChecks copies;
  private final Apps apps;
  private final Operator operator;

  /** {@code tracer} gets a line for each thing of note, unless it is null. */
  Simulation(long seed, Consumer<String> tracer) {
    this(seed, tracer, Cluster::anyLeases);
  }

  Simulation(long seed, Consumer<String> tracer, Function<World, Supplier<Lease>> leases) {
    this(seed, tracer, leases, false);
  }

  /** A cluster whose ledger has one shard, with three copies or soon to be raised to three. */
  static Simulation withCopies(long seed, Consumer<String> tracer) {
    return new Simulation(seed, tracer, Cluster::anyLeases, true);
  }

  private Simulation(
      long seed,
      Consumer<String> tracer,
      Function<World, Supplier<Lease>> leases,
      boolean replicated) {
    this.seed = seed;
    world = new World(seed, tracer);
    cluster = new Cluster(world, leases.apply(world), replicated);
    history = new History(world);
    cluster.stores().forEach(node -> history.toldRegistered(node.store()));
    audit = new AuditChecks(world, cluster.authorities().audit());
    rows = new RowChecks(world, history, audit);
    watch = new WatchChecks(world, history, cluster.stores());
    apps = new Apps(world, rows, new DiskChecks(world, history, cluster.stores()));
    operator = new Operator(world, cluster.authorities(), history, watch);
    copies =
        replicated ? new ShardChecks(world, history, rows, cluster.shard().orElseThrow()) : null;
  }

  /** Requests and faults, then healing and convergence. Throws the first {@link Violation}. */
  void run() {
    if (copies != null) {
      new CopiesRun(this).run();
      return;
    }
    Workload workload = new Workload(this);
    Faults faults = new Faults(this, null);
    world.pass(world.between(100, 3000));
    workload.start();
    faults.start();
    world.pass(world.between(5000, 15_000));
    workload.stop();
    faults.heal();
    converge();
    if (seed % SEEDS_PER_OUTAGE == 0) {
      if (cluster.stores().stream().filter(node -> !history.retiring(node.store())).count() == 1) {
        awaitFirstErasure();
      }
      new Outage(Duration.ofSeconds(20), 2000).endure(this);
      converge();
    }
  }

  void converge() {
    new Convergence(this).await();
  }

  /**
   * An authority that has restarted whole serves nothing until most of the store nodes have vouched
   * for its disks. An outage of the only store must begin after that, or it rightly stops erasures.
   */
  private void awaitFirstErasure() {
    Convergence convergence = new Convergence(this);
    convergence.eventually(
        Promise.CONVERGES,
        () ->
            Convergence.unless(
                convergence
                    .<List<Long>>answer(then -> operator.erase(List.of("first"), 1, then))
                    .isPresent(),
                "An erasure is not acknowledged though every store is up"));
  }

  World world() {
    return world;
  }

  Cluster cluster() {
    return cluster;
  }

  History history() {
    return history;
  }

  AuditChecks audit() {
    return audit;
  }

  RowChecks rows() {
    return rows;
  }

  WatchChecks watch() {
    return watch;
  }

  /** Null unless the ledger has three copies, or is to have. */
  ShardChecks copies() {
    return copies;
  }

  Apps apps() {
    return apps;
  }

  Operator operator() {
    return operator;
  }
}
