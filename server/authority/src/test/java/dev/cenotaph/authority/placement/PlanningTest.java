package dev.cenotaph.authority.placement;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import dev.cenotaph.authority.state.v1.Move;
import dev.cenotaph.authority.state.v1.MoveOrder;
import dev.cenotaph.authority.state.v1.MovePlan;
import dev.cenotaph.authority.state.v1.MovePlanOrBuilder;
import dev.cenotaph.authority.state.v1.Registration;
import dev.cenotaph.authority.state.v1.RosterNode;
import dev.cenotaph.protocol.config.StoreKind;
import dev.cenotaph.protocol.config.StoreSpec;
import dev.cenotaph.protocol.v1.ShardState;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PlanningTest {
  private static final long SECOND = TimeUnit.SECONDS.toNanos(1);

  /**
   * Each shard is its nodes' digits, with the primary first. Those after a dash are out of sync.
   */
  private static MovePlanner.Facts store(
      String name, int nodes, Map<Integer, String> hosts, String... shards) {
    Registration.Builder entry = Registration.newBuilder().setStore(name).setRebuildAfterS(60);
    IntStream.range(0, nodes)
        .forEach(node -> entry.putRoster(node, RosterNode.getDefaultInstance()));
    List<ShardState> states = new ArrayList<>();
    for (String shard : shards) {
      ShardState.Builder state = ShardState.newBuilder().setShard(states.size());
      shard
          .replace("-", "")
          .chars()
          .forEach(node -> state.addCopiesBuilder().setNode(name + "-" + (char) node));
      shard
          .replaceFirst("-.*", "")
          .chars()
          .forEach(node -> state.addInSyncBuilder().setNode(name + "-" + (char) node));
      states.add(state.setPrimary(state.getInSync(0).getNode()).build());
    }
    return new MovePlanner.Facts(new StoreRoster(entry.build()), 1, states, hosts, Map.of(), null);
  }

  /** Each letter is a node's zone. */
  private static MovePlanner.Facts inZones(String zones, String... shards) {
    MovePlanner.Facts plain = store("kv", zones.length(), Map.of(), shards);
    Map<Integer, String> byNode =
        Maps.toMap(plain.roster().nodes(), node -> zones.substring(node, node + 1));
    return new MovePlanner.Facts(plain.roster(), 1, plain.states(), Map.of(), byNode, null);
  }

  private static List<String> moves(MovePlanOrBuilder plan) {
    return plan.getMovesList().stream()
        .map(move -> move.getShard() + ": " + move.getFrom() + ">" + move.getTo())
        .toList();
  }

  @Test
  void doublingTheNodesMovesHalfTheCopies() {
    var planner =
        new MovePlanner(
            store("kv", 6, Map.of(), "012", "120", "201", "012", "120", "201"), node -> true);
    planner.balance();

    assertThat(planner.plan().getMovesList())
        .extracting(Move::getTo)
        .containsExactlyInAnyOrder(3, 3, 3, 4, 4, 4, 5, 5, 5);
    assertThat(planner.plan().getMovesList())
        .extracting(Move::getFrom)
        .containsExactlyInAnyOrder(0, 0, 0, 1, 1, 1, 2, 2, 2);
  }

  @Test
  void oneNewNodeTakesAllTheShardsOfAReplicasNode() {
    MovePlanner.Facts plain = store("mirror", 2, Map.of(), "0", "0", "0");
    StoreSpec onOneNode = new StoreSpec("mirror", StoreKind.KEY_VALUE, 3, "kv").withCopies(1, 1);
    var facts =
        new MovePlanner.Facts(plain.roster(), 1, plain.states(), Map.of(), Map.of(), onOneNode);
    var planner = new MovePlanner(facts, node -> true);

    assertThat(planner.drain(0)).isEmpty();
    assertThat(moves(planner.plan())).containsExactly("0: 0>1", "1: 0>1", "2: 0>1");
  }

  @Test
  void noCopyGoesToANodeThatIsDownOrToAHostThatHasOne() {
    Map<Integer, String> hosts = Map.of(0, "a", 1, "b", 2, "c", 3, "b", 4, "d", 5, "a");
    MovePlanner.Facts store = store("kv", 6, hosts, "012");
    assertThat(new MovePlanner(store, node -> node < 4).drain(0)).containsExactly(0);

    var planner = new MovePlanner(store, node -> node != 4);
    assertThat(planner.drain(0)).isEmpty();
    assertThat(moves(planner.plan())).containsExactly("0: 0>5");
  }

  @Test
  void primariesSpreadAlongAChainOfNodes() {
    MovePlanner.Facts store = store("kv", 5, Map.of(), "012", "012", "134", "234", "314");

    assertThat(new PrimarySpread(List.of(store)).of(store, any -> true))
        .extracting(lead -> lead.getShard() + ">" + lead.getTo())
        .containsExactly("0>1", "2>4");
  }

  @Test
  void storesOfOneShardSpreadOverTheHosts() {
    Map<Integer, String> hosts = Map.of(0, "a", 1, "b", 2, "c");
    List<MovePlanner.Facts> stores =
        Stream.of("x", "y", "z").map(name -> store(name, 3, hosts, "012")).toList();
    var spread = new PrimarySpread(stores);

    assertThat(
            stores.stream()
                .flatMap(store -> spread.of(store, any -> true).stream())
                .map(MovePlan.HandOver::getTo))
        .containsExactly(1, 2);
  }

  @Test
  void aCopyThatKeepsGivingItsShardAwayIsAskedLessAndLessOften() {
    List<MovePlanner.Facts> bunched = List.of(store("kv", 3, Map.of(), "01-2", "0-12"));
    var caretaker = new Caretaker();

    assertThat(
            LongStream.range(0, 500)
                .filter(at -> !caretaker.review(bunched, Set.of(), at * SECOND).isEmpty()))
        .containsExactly(30L, 90L, 210L, 450L);
  }

  @Test
  void aNodeIsRebuiltOnlyOnceItHasBeenDownThroughout() {
    List<MovePlanner.Facts> stores =
        List.of(store("kv", 4, Map.of(), "01-2"), store("one", 2, Map.of(), "0"));
    Set<String> down = Set.of("kv-2", "one-0");
    var caretaker = new Caretaker();
    caretaker.review(stores, down, 0);
    caretaker.review(stores, Set.of("one-0"), 50 * SECOND);

    assertThat(caretaker.review(stores, down, 61 * SECOND)).isEmpty();
    List<MoveOrder> orders = caretaker.review(stores, down, 121 * SECOND);
    assertThat(orders).hasSize(1);
    assertThat(moves(orders.get(0).getPlan())).containsExactly("0: 2>3");
    assertThat(orders.get(0).getPlan().getLostList()).containsExactly(2);
  }

  @Test
  void noPlanLeavesAShardInFewerZones() {
    assertThat(new MovePlanner(inZones("abcb", "012"), node -> true).drain(0)).containsExactly(0);

    var rebuilding = new MovePlanner(inZones("abcac", "01-2"), node -> node != 2);
    rebuilding.rebuild(2);
    assertThat(moves(rebuilding.plan())).containsExactly("0: 2>4");

    var zoneDown = new MovePlanner(inZones("abcac", "01-2"), node -> node != 2 && node != 4);
    zoneDown.rebuild(2);
    assertThat(moves(zoneDown.plan())).isEmpty();

    var balancing = new MovePlanner(inZones("abcb", "012", "012"), node -> true);
    balancing.balance();
    assertThat(moves(balancing.plan())).containsExactly("0: 1>3");
  }

  @Test
  void aMoveWidensAShardsZonesIfItCan() {
    var planner = new MovePlanner(inZones("aabac", "012"), node -> true);
    planner.drain(0);

    assertThat(moves(planner.plan())).containsExactly("0: 0>4");
  }
}
