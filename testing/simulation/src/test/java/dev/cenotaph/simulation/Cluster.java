package dev.cenotaph.simulation;

import dev.cenotaph.participant.Identity;
import dev.cenotaph.participant.Settings;
import dev.cenotaph.protocol.config.ClusterMap;
import dev.cenotaph.protocol.config.Lease;
import dev.cenotaph.protocol.config.Schedule;
import dev.cenotaph.protocol.config.StoreKind;
import dev.cenotaph.protocol.config.StoreSpec;
import dev.cenotaph.simulation.authority.Authorities;
import dev.cenotaph.simulation.store.SimShard;
import dev.cenotaph.simulation.store.StoreHost;
import dev.cenotaph.simulation.world.Host;
import dev.cenotaph.simulation.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** The simulated machines. Their number, shape and limits are drawn from the seed. */
public final class Cluster {
  /** The store that is always there, and never retires. */
  public static final String LEDGER = "ledger";

  private final World world;
  private final Supplier<Lease> leases;
  private final Authorities authorities;
  private final SimShard shard;
  private final List<StoreHost> stores = new ArrayList<>();

  /** {@code leases} chooses each store's lease, or null for none. */
  Cluster(World world, Supplier<Lease> leases, boolean replicated) {
    this.world = world;
    this.leases = leases;
    int shards = replicated ? 1 : world.random().nextInt(1, 3);
    List<StoreSpec> specs = new ArrayList<>(List.of(spec(LEDGER, shards, null)));
    if (replicated && world.chance(0.75)) {
      specs.set(0, specs.get(0).withCopies(StoreSpec.REPLICATED, 0));
    }
    if (world.chance(replicated ? 0.3 : 0.6)) {
      specs.add(spec("replica", shards, LEDGER));
    }
    if (!replicated && world.chance(0.5)) {
      specs.add(spec("search", 1, null));
    }
    int members = replicated ? 3 : world.pick(List.of(3, 5));
    world.note("cluster: " + members + " authority nodes", specs);
    authorities = new Authorities(world, new ClusterMap("simulated", specs, List.of()), members);
    authorities.hosts().forEach(Host::start);
    shard = replicated ? new SimShard(world, authorities, LEDGER, 0) : null;
    specs.forEach(this::add);

    stores.forEach(Host::start);
  }

  public Authorities authorities() {
    return authorities;
  }

  /** The ledger's one shard, if it has three copies or is to have. */
  Optional<SimShard> shard() {
    return Optional.ofNullable(shard);
  }

  /** The same, or its child once that has a copy and serves the subject. */
  SimShard shardOf(String subject) {
    return stores.stream()
        .filter(host -> host.store().equals(LEDGER) && host.serves(subject))
        .findFirst()
        .flatMap(StoreHost::shard)
        .orElse(shard);
  }

  /** Starts the ledger's other copies, once the authority knows of them. */
  void raise(StoreSpec raised) {
    if (world.chance(0.5)) {
      // Otherwise its configuration goes on saying that it is alone.
      shard.copies().get(0).setStore(raised);
    }
    add(raised).forEach(Host::start);
  }

  /** Starts an empty machine for a copy of the ledger that a move has registered. */
  void moveIn(String node) {
    StoreSpec spec = shard.copies().get(0).identity().store();
    var identity = new Identity(authorities.map().id(), spec, 0, node);
    StoreHost host = new StoreHost(world, authorities, identity, settings(), null);
    shard.add(host);
    stores.add(host);
    host.start();
  }

  /** Starts the copy that a split gives a parent's node. It has a process of its own. */
  void addChild(StoreHost parent, SimShard half, Consumer<StoreHost> fill) {
    var identity =
        new Identity(authorities.map().id(), parent.identity().store(), 1, parent.name());
    StoreHost primary = parent.primary() == null ? null : half.copies().get(0);
    StoreHost child = new StoreHost(world, authorities, identity, settings(), primary);
    fill.accept(child);
    if (primary == null) {
      half.add(child);
    }
    stores.add(child);
    child.start();
  }

  /** Stands for the deletion of a copy's files. */
  void moveOut(StoreHost host) {
    host.scrap();
    host.abandoned().forEach(twin -> twin.inbox().process().kill());
    shard.copies().remove(host);
    stores.remove(host);
  }

  public List<StoreHost> stores() {
    return stores;
  }

  public List<Host> hosts() {
    return Stream.<Host>concat(authorities.hosts().stream(), stores.stream()).toList();
  }

  /** The node of each store that holds the subject. */
  public List<StoreHost> owners(String subject) {
    return stores.stream().filter(host -> host.identity().owns(subject)).toList();
  }

  StoreSpec spec(String name, int shards, String primary) {
    Schedule schedule =
        new Schedule(world.random().nextInt(1, 6), null, world.random().nextInt(1, 4), null);
    return new StoreSpec(name, StoreKind.KEY_VALUE, shards, primary, leases.get(), schedule);
  }

  Lease drawLease() {
    return leases.get();
  }

  /** Half of all clusters have no lease at all, and the others mix stores with and without one. */
  static Supplier<Lease> anyLeases(World world) {
    double share = world.pick(List.of(0.0, 0.67));
    return () -> world.chance(share) ? new Lease(world.random().nextInt(1, 4)) : null;
  }

  /** Adds the machines that a store lacks, without starting them. */
  List<StoreHost> add(StoreSpec spec) {
    List<StoreHost> primaries =
        stores.stream().filter(host -> host.store().equals(spec.primary())).toList();
    List<StoreHost> added = new ArrayList<>();
    for (int node = 0; node < spec.nodeCount(); node++) {
      String name = spec.nodeName(node);
      if (stores.stream().noneMatch(host -> host.name().equals(name))) {
        var identity = new Identity(authorities.map().id(), spec, spec.shardsOn(node).get(0), name);
        StoreHost primary = primaries.isEmpty() ? null : primaries.get(node);
        added.add(new StoreHost(world, authorities, identity, settings(), primary));
      }
    }
    if (shard != null && spec.name().equals(LEDGER)) {
      added.forEach(shard::add);
    }
    stores.addAll(added);
    return added;
  }

  /** Limits are often tiny, so that a short run reaches them. */
  private Settings settings() {
    Settings usual = Settings.DEFAULT;
    return new Settings(
        world.chance(0.3) ? usual.deadline() : world.between(200, 2000),
        world.chance(0.7) ? usual.barrierInterval() : world.between(0.1, 20),
        world.chance(0.8) ? usual.memoryBytes() : 40_000,
        world.chance(0.7) ? usual.spoolBytes() : 200);
  }
}
