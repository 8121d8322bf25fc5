package dev.cenotaph.authority.placement;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import com.google.common.net.HostAndPort;
import dev.cenotaph.authority.service.StoreMaps;
import dev.cenotaph.authority.state.View;
import dev.cenotaph.authority.state.v1.Move;
import dev.cenotaph.authority.state.v1.Move.Phase;
import dev.cenotaph.authority.state.v1.MovePlan;
import dev.cenotaph.protocol.config.NodeConfig;
import dev.cenotaph.protocol.config.StoreKind;
import dev.cenotaph.protocol.config.StoreSpec;
import dev.cenotaph.protocol.v1.NodeAddress;
import dev.cenotaph.protocol.v1.ShardState;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Chooses one store's moves. It goes by where the copies will be once the present moves have ended,
 * so a plan that is made twice adds nothing. Not thread-safe.
 */
public final class MovePlanner {
  /**
   * What a plan needs to know of a store.
   *
   * @param hosts by node. Nodes on loopback have none, and may share a shard
   * @param zones by node, for those that have one
   * @param replica how the store was laid out, if it is a backup-fed replica
   */
  public record Facts(
      StoreRoster roster,
      long tableVersion,
      List<ShardState> states,
      Map<Integer, String> hosts,
      Map<Integer, String> zones,
      @Nullable StoreSpec replica) {
    /** Of every store in service whose copies can move. */
    public static List<Facts> all(View view, StoreMaps maps) {
      return view.shards().stores().keySet().stream()
          .filter(store -> builtIn(view, maps, store).isPresent())
          .map(store -> of(view, maps, store))
          .toList();
    }

    public static Optional<StoreSpec> builtIn(View view, StoreMaps maps, String store) {
      return maps.of(view, store)
          .map(map -> map.store(store))
          .filter(spec -> spec.kind() != StoreKind.EXTERNAL);
    }

    /** The store must be in service. */
    public static Facts of(View view, StoreMaps maps, String store) {
      Map<Integer, String> hosts = new HashMap<>();
      for (NodeAddress node : maps.addresses(view, store)) {
        String host = HostAndPort.fromString(node.getRpc()).getHost();
        if (!host.equals("localhost") && !NodeConfig.isLoopback(host)) {
          hosts.put(StoreRoster.number(node.getName()), host);
        }
      }
      StoreRoster roster = view.roster(store).orElseThrow();
      Map<String, NodeAddress> started = view.controls().saved().getAddresses().getStartedMap();
      Map<Integer, String> zones =
          Maps.toMap(
              roster.nodes(),
              node ->
                  started
                      .getOrDefault(roster.name(node), roster.entry(node).getAddress())
                      .getZone());
      return new Facts(
          roster,
          view.table(store).getVersion(),
          view.shards().states(store),
          hosts,
          Maps.filterValues(zones, zone -> !zone.isEmpty()),
          builtIn(view, maps, store).filter(spec -> spec.primary() != null).orElse(null));
    }
  }

  private final Facts facts;
  private final Set<Integer> targets;
  private final MovePlan.Builder plan;

  /** By shard. */
  private final List<Set<Integer>> holders = new ArrayList<>();

  /** By shard: its holders, and every node that it has yet to leave. */
  private final List<Set<Integer>> touched = new ArrayList<>();

  private final Multiset<Integer> load = HashMultiset.create();

  /** Copies go only to the nodes that are {@code up}. */
  public MovePlanner(Facts facts, IntPredicate up) {
    this.facts = facts;
    StoreRoster roster = facts.roster;
    targets = new TreeSet<>(roster.nodes());
    targets.removeIf(node -> roster.entry(node).getDraining() || !up.test(node));
    plan = MovePlan.newBuilder().setTableVersion(facts.tableVersion);
    for (ShardState state : facts.states) {
      Set<Integer> nodes = new TreeSet<>();
      state.getCopiesList().forEach(place -> nodes.add(StoreRoster.number(place.getNode())));
      holders.add(nodes);
      touched.add(new TreeSet<>(nodes));
      load.addAll(nodes);
    }
    roster.store().getMovesList().forEach(this::project);
  }

  private void project(Move move) {
    Set<Integer> nodes = holders.get(move.getShard());
    touched.get(move.getShard()).add(move.getFrom());
    if (move.getPhase() != Phase.SHEDDING && nodes.remove(move.getFrom())) {
      load.remove(move.getFrom());
      touched.get(move.getShard()).add(move.getTo());
      if (nodes.add(move.getTo())) {
        load.add(move.getTo());
      }
    }
  }

  public MovePlan.Builder plan() {
    return plan;
  }

  /** Moves a node's copies away, and gives the shards that have nowhere to go. */
  public List<Integer> drain(int node) {
    targets.remove(node);
    plan.addDrain(node);
    return shardsOn(node).stream().filter(shard -> !moveAway(shard, node)).toList();
  }

  /** Gives up on a node. An only copy stays, since there is nothing to rebuild it from. */
  public void rebuild(int node) {
    boolean awaited =
        facts.roster.store().getMovesList().stream().anyMatch(move -> waitsFor(move, node));
    for (int shard : shardsOn(node)) {
      ShardState state = facts.states.get(shard);
      if (holders.get(shard).size() > 1
          && !state.getPrimary().isEmpty()
          && !ShardBook.inSync(state, facts.roster.name(node))) {
        awaited |= moveAway(shard, node);
      }
    }
    if (awaited) {
      plan.addLost(node);
    }
  }

  private static boolean waitsFor(Move move, int node) {
    return move.getFrom() == node
        ? !move.getLost()
        : move.getTo() == node && !move.getAbandoned() && move.getPhase() != Phase.SHEDDING;
  }

  /** Moves copies until none can go to a node that has two fewer than its own. */
  public void balance() {
    boolean moved = true;
    while (moved) {
      moved =
          targets.stream()
              .sorted(Comparator.comparingInt(node -> -load.count(node)))
              .anyMatch(this::relieve);
    }
  }

  /**
   * It gives up the shard that has moved least, and one that it follows before one that it leads.
   */
  private boolean relieve(int node) {
    String name = facts.roster.name(node);
    List<Integer> shards = new ArrayList<>(shardsOn(node));
    shards.sort(
        Comparator.<Integer>comparingInt(shard -> touched.get(shard).size())
            .thenComparing(shard -> facts.states.get(shard).getPrimary().equals(name)));
    for (int shard : shards) {
      if (target(shard, node).filter(to -> load.count(to) + 1 < load.count(node)).isPresent()) {
        return moveAway(shard, node);
      }
    }
    return false;
  }

  private List<Integer> shardsOn(int node) {
    return IntStream.range(0, holders.size())
        .filter(shard -> holders.get(shard).contains(node))
        .boxed()
        .toList();
  }

  private boolean moveAway(int shard, int from) {
    Optional<Integer> to = target(shard, from);
    if (to.isPresent()) {
      Move.Builder move = plan.addMovesBuilder().setShard(shard).setFrom(from).setTo(to.get());
      project(move.setReplica(facts.replica != null).build());
    }
    return to.isPresent();
  }

  private Optional<Integer> target(int shard, int from) {
    return targets.stream()
        .filter(to -> !touched.get(shard).contains(to) && !sharesAHost(shard, from, to))
        .filter(to -> facts.replica == null || facts.replica.mayFollow(to, shard))
        .filter(to -> zonesAfter(shard, from, to) >= zonesAfter(shard, from, from))
        .min(
            Comparator.<Integer>comparingLong(to -> -zonesAfter(shard, from, to))
                .thenComparingInt(load::count));
  }

  /** How many zones a shard is known to span after a move. */
  private long zonesAfter(int shard, int from, int to) {
    return holders.get(shard).stream()
        .map(node -> facts.zones.get(node == from ? to : node))
        .filter(Objects::nonNull)
        .distinct()
        .count();
  }

  private boolean sharesAHost(int shard, int from, int to) {
    String host = facts.hosts.get(to);
    return host != null
        && holders.get(shard).stream()
            .anyMatch(other -> other != from && host.equals(facts.hosts.get(other)));
  }
}
