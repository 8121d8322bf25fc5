package dev.cenotaph.simulation;

import dev.cenotaph.authority.placement.StoreRoster;
import dev.cenotaph.authority.state.View;
import dev.cenotaph.authority.state.v1.MoveOrder;
import dev.cenotaph.authority.state.v1.MovePlan;
import dev.cenotaph.authority.state.v1.Registration;
import dev.cenotaph.protocol.config.StoreSpec;
import dev.cenotaph.protocol.shards.ShardMaps;
import dev.cenotaph.protocol.v1.CopyPlace;
import dev.cenotaph.protocol.v1.PlaceReport;
import dev.cenotaph.protocol.v1.PlaceRuling;
import dev.cenotaph.protocol.v1.ShardState;
import dev.cenotaph.simulation.store.EmptiedNode;
import dev.cenotaph.simulation.store.SimShard;
import dev.cenotaph.simulation.store.StoreHost;
import dev.cenotaph.simulation.world.Promise;
import dev.cenotaph.simulation.world.World;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * Orders moves of the ledger's shard, and stands in for what a node does around its copies: it
 * opens one that the map gives it, and deletes one when the authority rules so.
 */
final class SimMoves {
  private static final Duration POLL = Duration.ofMillis(150);

  private final Simulation run;
  private final World world;
  private final SimShard shard;
  private final Set<String> opened = new HashSet<>();
  private Registration entry = Registration.getDefaultInstance();
  private int nextNode;
  private final Map<String, EmptiedNode> emptied = new HashMap<>();

  SimMoves(Simulation run) {
    this.run = run;
    world = run.world();
    shard = run.cluster().shard().orElseThrow();
    shard.copies().forEach(copy -> opened.add(copy.name()));
    nextNode = opened.size();
    run.cluster().authorities().observe(this::heard);
    world.always(
        () ->
            world.require(
                shard.state().getInSyncCount() <= StoreSpec.REPLICATED,
                Promise.CONVERGES,
                "The set has four members"));
    poll();
  }

  private void heard(View view) {
    view.roster(Cluster.LEDGER)
        .map(StoreRoster::store)
        .filter(newer -> newer.getPlacedIn() >= entry.getPlacedIn())
        .ifPresent(newer -> entry = newer);
  }

  /** Adds a node, and drains this one to it. Gives the new node's name. */
  String drain(StoreHost from) {
    int to = nextNode++;
    String name = Cluster.LEDGER + "-" + to;
    var added = MoveOrder.AddNode.newBuilder();
    added.getAddressBuilder().setName(name);
    added.getTokenBuilder().setName(name).setRole("NODE").setSha256(name);
    run.operator()
        .move(
            Cluster.LEDGER,
            view -> MoveOrder.newBuilder().setAddNode(added),
            () -> run.operator().move(Cluster.LEDGER, view -> plan(view, from, to), () -> {}));
    return name;
  }

  private static MoveOrder.Builder plan(View view, StoreHost from, int to) {
    int node = StoreRoster.number(from.name());
    MovePlan.Builder plan = MovePlan.newBuilder().addDrain(node);
    plan.setTableVersion(view.table(Cluster.LEDGER).getVersion());
    if (view.roster(Cluster.LEDGER).orElseThrow().store().getCopiesList().stream()
        .noneMatch(copy -> copy.getPlace().getNode() == to)) {
      plan.addMovesBuilder().setFrom(node).setTo(to);
    }
    return MoveOrder.newBuilder().setPlan(plan);
  }

  void abandon() {
    run.operator().move(Cluster.LEDGER, view -> MoveOrder.newBuilder().setAbandon(true), () -> {});
  }

  void handOverTo(StoreHost copy) {
    run.operator()
        .move(
            Cluster.LEDGER,
            view -> {
              MovePlan.Builder plan = MovePlan.newBuilder();
              plan.addHandOversBuilder()
                  .setTo(StoreRoster.number(copy.name()))
                  .setEpoch(shard.state().getEpoch());
              return MoveOrder.newBuilder()
                  .setPlan(plan.setTableVersion(view.table(Cluster.LEDGER).getVersion()));
            },
            () -> {});
  }

  boolean haveEnded() {
    return run.operator().idle() && entry.getMovesCount() == 0;
  }

  Optional<String> unfinished() {
    return Convergence.unless(haveEnded(), "Moves remain: " + entry.getMovesList() + shard.state());
  }

  private void poll() {
    world.after(POLL, this::poll);
    ShardState state = shard.state();
    state.getCopiesList().stream()
        .map(CopyPlace::getNode)
        .filter(opened::add)
        .forEach(run.cluster()::moveIn);
    Set<String> asking = new TreeSet<>(state.getSheddingList());
    for (StoreHost copy : shard.copies()) {
      if (!copy.process().alive()) {
        asking.remove(copy.name());
      } else if (state.getMoved() && !ShardMaps.holds(state, copy.name())) {
        asking.add(copy.name());
      }
    }
    for (String node : asking) {
      report(PlaceReport.newBuilder().setNode(node), ruling -> obey(node, ruling));
    }
  }

  private void obey(String node, PlaceRuling ruling) {
    List<StoreHost> hosts =
        shard.copies().stream().filter(copy -> copy.name().equals(node)).toList();
    if (ruling.getKind() == PlaceRuling.Kind.DELETE
        && hosts.stream().allMatch(SimMoves::hasShipped)) {
      for (StoreHost host : hosts) {
        run.cluster().moveOut(host);
        emptied.computeIfAbsent(node, name -> new EmptiedNode(world, host)).start();
      }
      var deletion = PlaceReport.Deletion.newBuilder().setCopy(ruling.getCopy());
      report(
          PlaceReport.newBuilder().setNode(node).setDeleted(deletion),
          again -> Optional.ofNullable(emptied.remove(node)).ifPresent(EmptiedNode::scrap));
    }
  }

  /** A node reports its last deletion only once it has shipped its audit events. */
  private static boolean hasShipped(StoreHost host) {
    return host.process().alive()
        && host.program().spoolIsEmpty()
        && host.abandoned().stream()
            .allMatch(twin -> twin.spoolIsEmpty() || !twin.inbox().process().alive());
  }

  private void report(PlaceReport.Builder report, Consumer<PlaceRuling> ruled) {
    run.operator().askNode(member -> member.node().participants().report(report.build()), ruled);
  }
}
