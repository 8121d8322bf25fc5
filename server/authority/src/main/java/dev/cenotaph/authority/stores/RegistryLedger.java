package dev.cenotaph.authority.stores;

import static dev.cenotaph.authority.state.FenceState.conflict;

import dev.cenotaph.authority.hosting.GuardLedger;
import dev.cenotaph.authority.hosting.HostedCalls;
import dev.cenotaph.authority.hosting.HostedList;
import dev.cenotaph.authority.hosting.HostingOrders;
import dev.cenotaph.authority.hosting.ReopenedRows;
import dev.cenotaph.authority.placement.CopyLedger;
import dev.cenotaph.authority.placement.CopyRaise;
import dev.cenotaph.authority.placement.MoveLedger;
import dev.cenotaph.authority.placement.ShardLedger;
import dev.cenotaph.authority.placement.SplitLedger;
import dev.cenotaph.authority.progress.Completion;
import dev.cenotaph.authority.progress.InspectionLedger;
import dev.cenotaph.authority.progress.NodeLedger;
import dev.cenotaph.authority.progress.NodeState;
import dev.cenotaph.authority.progress.ProgressTable;
import dev.cenotaph.authority.progress.RecoveryEpoch;
import dev.cenotaph.authority.state.ControlLedger;
import dev.cenotaph.authority.state.FenceState;
import dev.cenotaph.authority.state.Ledgers;
import dev.cenotaph.authority.state.Ledgers.Revision;
import dev.cenotaph.authority.state.v1.Change;
import dev.cenotaph.authority.state.v1.HostingOrder;
import dev.cenotaph.authority.state.v1.Intent;
import dev.cenotaph.authority.state.v1.MoveOrder;
import dev.cenotaph.authority.state.v1.Outcome;
import dev.cenotaph.authority.state.v1.Place;
import dev.cenotaph.authority.state.v1.Register;
import dev.cenotaph.authority.state.v1.Registration;
import dev.cenotaph.authority.state.v1.Relocation;
import dev.cenotaph.authority.state.v1.WriteOff;
import dev.cenotaph.authority.stores.Registry.Member;
import dev.cenotaph.core.FenceLog;
import dev.cenotaph.protocol.v1.PlaceReport;
import dev.cenotaph.protocol.v1.PlaceRuling;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * Keeps the {@link Registry}, and applies the commands that change which stores and copies there
 * are.
 */
public final class RegistryLedger {
  private final FenceLog log;
  private final ProgressTable records;
  private final NodeLedger nodes;
  private final CopyLedger copies;
  private final ShardLedger shards;
  private final InspectionLedger inspections;
  private final DirectiveLedger orders;
  private final ControlLedger controls;
  private final GuardLedger guards;
  private final Revision revision;
  private final Supplier<RecoveryEpoch> epoch;
  private Registry registry;

  public RegistryLedger(Ledgers all, List<Registration> saved, Supplier<RecoveryEpoch> epoch) {
    this.epoch = epoch;
    registry = new Registry(saved);
    log = all.log();
    records = all.records();
    nodes = all.nodes();
    copies = all.copies();
    shards = all.shards();
    inspections = all.inspections();
    orders = all.orders();
    controls = all.controls();
    guards = all.guards();
    revision = all.revision();
  }

  public Registry registry() {
    return registry;
  }

  public void put(Registration store) {
    registry = registry.with(store);
    placeShards();
  }

  /** Brings the shard map in line with the registry. */
  public void placeShards() {
    shards.follow(registry, epoch.get());
  }

  public Completion completion() {
    return new Completion(registry, nodes.states(), records);
  }

  public HostedCalls hostedCalls() {
    return new HostedCalls(log, registry, nodes, records, controls, reopenedRows());
  }

  public Outcome.Builder register(Register request, Intent intent) {
    return new RegistryRules(registry)
        .againstRegistering(request)
        .map(FenceState::conflict)
        .orElseGet(() -> add(request, intent));
  }

  public Outcome.Builder move(MoveOrder order, Intent intent) {
    return moves(order.getStore(), intent)
        .map(moves -> moves.order(order))
        .orElseGet(() -> conflict("No store in service has this name"));
  }

  public Outcome.Builder relocate(Relocation found, Intent intent) {
    moves(found.getStore(), intent)
        .ifPresent(moves -> moves.relocate(found.getNewest(), found.getReplica()));
    return Outcome.newBuilder();
  }

  private Outcome.Builder add(Register laidOut, Intent intent) {
    var rules = new RegistryRules(registry);
    Register request = rules.afterSplits(laidOut);
    if (request.getHubs() && registry.hubs().isPresent()) {
      registry = registry.with(copies.add(registry.hubs().get(), request.getPlacesList(), intent));
      return Outcome.newBuilder();
    }
    Optional<String> obstacle =
        hostingOrders().amend(request, registry, intent, HostedCalls.strict(controls));
    if (obstacle.isPresent()) {
      return conflict(obstacle.get());
    }
    Registration known = registry.store(request.getStore());
    if (known == null) {
      List<Place> places =
          request.getPlacesCount() == 0
              ? StoreCopies.onePerShard(request.getShards())
              : request.getPlacesList();
      int first = nodes.add(Collections.nCopies(places.size(), NodeState.NEW));
      registry =
          registry.with(
              HostedList.entryFor(request, log.position())
                  .setStore(request.getStore())
                  .setShards(request.getShards())
                  .setPrimary(request.getPrimary())
                  .addAllSplits(rules.splitsOf(request))
                  .setFirstNode(first)
                  .addAllCopies(StoreCopies.numbered(places, first))
                  .setRegistered(revision.stamp(intent))
                  .build());
    } else if (known.hasRetired()) {
      return conflict("Store " + known.getStore() + " was retired; choose another name");
    } else if (known.getShards() != request.getShards()) {
      return conflict(
          "Store " + known.getStore() + " has " + known.getShards() + " shards, which is fixed");
    }
    controls.registered(request, intent);
    return Outcome.newBuilder();
  }

  public Outcome.Builder addCopies(Register laidOut, Intent intent) {
    Register request = new RegistryRules(registry).afterSplits(laidOut);
    Registration known = registry.store(request.getStore());
    if (known == null || known.hasRetired() || known.getShards() != request.getShards()) {
      return conflict(
          String.format(
              Locale.ROOT,
              "No store in service is named %s and has %d shards",
              request.getStore(),
              request.getShards()));
    }
    CopyRaise raise = new CopyRaise(registry.copiesOf(known), request);
    Optional<String> obstacle = raise.obstacle(controls.view().saved().getTokenList());
    if (obstacle.isPresent()) {
      return conflict(obstacle.get());
    }
    if (raise.addsCopies()) {
      registry = registry.with(copies.add(raise.copies(), request.getPlacesList(), intent));
      controls.described(request, intent);
    }
    return Outcome.newBuilder();
  }

  public Outcome.Builder retire(Change change, Intent intent) {
    Optional<String> obstacle = new RegistryRules(registry).againstRetiring(change);
    if (obstacle.isPresent()) {
      return conflict(obstacle.get());
    }
    String store = change.getRetire();
    Registration known = registry.store(store);
    if (known == null) {
      return conflict("No store is named " + store);
    }
    if (!known.hasRetired()) {
      registry = registry.with(known.toBuilder().setRetired(revision.stamp(intent)).build());
      controls.alerts().retired(store, intent.getAtMs());
      inspections.retired(known, intent);
    }
    return Outcome.newBuilder();
  }

  public Outcome.Builder writeOff(WriteOff order, Intent intent) {
    if (order.hasDestroyedDiskId()) {
      copies.destroyed(registry, order, intent).ifPresent(store -> registry = registry.with(store));
      return Outcome.newBuilder();
    }
    List<Member> members = registry.membersOn(order.getNode());
    if (members.isEmpty() || members.get(0).store().hasRetired()) {
      return conflict("No node in service is named " + order.getNode());
    }
    StoreCopies store = registry.copiesOf(members.get(0).store());
    Optional<String> obstacle = CopyLedger.obstacle(store, members, shards.book(), order);
    if (obstacle.isPresent()) {
      return conflict(obstacle.get());
    }
    registry = registry.with(copies.writeOff(store, members, order.getReason(), intent));
    moves(store.store().getStore(), intent).ifPresent(MoveLedger::advance);
    return Outcome.newBuilder();
  }

  public Outcome.Builder orderHosted(HostingOrder order, Intent intent) {
    return hostingOrders().apply(order, registry, revision.stamp(intent));
  }

  public Outcome.Builder reportPlace(PlaceReport report, Intent intent) {
    if (report.hasSplit()) {
      return Outcome.newBuilder().setRuling(splits(intent).report(report));
    }
    return Outcome.newBuilder()
        .setRuling(
            moves(Registry.storeOf(report.getNode()), intent)
                .map(moves -> moves.report(report))
                .orElse(PlaceRuling.getDefaultInstance()));
  }

  /** Empty unless the store is in service. */
  public Optional<MoveLedger> moves(String store, Intent intent) {

    return Optional.ofNullable(registry.store(store))
        .filter(known -> !known.hasRetired())
        .map(known -> new MoveLedger(registry.copiesOf(known), copies, shards, this::put, intent));
  }

  public SplitLedger splits(Intent intent) {
    return new SplitLedger(registry, copies, changed -> registry = changed, intent);
  }

  private HostingOrders hostingOrders() {
    return new HostingOrders(
        orders,
        controls.events(),
        log,
        nodes,
        records.testimonies(),
        reopenedRows(),
        guards,
        store -> registry = registry.with(store));
  }

  private ReopenedRows reopenedRows() {
    return new ReopenedRows(log, orders, nodes, records, controls);
  }
}
