package dev.cenotaph.authority.api;

import static java.util.Comparator.comparingLong;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import dev.cenotaph.authority.rpc.v1.Sighting;
import dev.cenotaph.authority.rpc.v1.Sightings;
import dev.cenotaph.authority.service.Controls;
import dev.cenotaph.authority.state.CopyId;
import dev.cenotaph.authority.state.StoreStatus;
import dev.cenotaph.authority.state.StoreStatus.NodeStatus;
import dev.cenotaph.authority.state.View;
import dev.cenotaph.http.Bodies;
import dev.cenotaph.http.Listing;
import dev.cenotaph.http.Routes;
import io.javalin.http.Context;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Lists every node and whether it is up. It pools what all the authority's members have heard, so a
 * member that has just restarted, or that one node cannot reach, gives the same answer as the rest.
 */
public final class NodeRoutes implements Consumer<Routes> {
  /** A running copy calls every member at least once a second. */
  private static final long DOWN_AFTER_MS = 3000;

  private static final String SERVING = "serving";
  private static final String STARTING = "starting";
  private static final String DOWN = "down";

  record NodeView(
      String name,
      @Nullable String store,
      String state,
      @Nullable String lastHeardAt,
      List<CopyView> copies) {}

  record CopyView(int shard, String state) {}

  /** {@code idle} has the nodes that hold no copy, by store. */
  private record Registered(
      List<StoreStatus> stores, Map<CopyId, Long> bootIds, ListMultimap<String, String> idle) {}

  private final Controls controls;
  private final Supplier<Map<String, CompletableFuture<Sightings>>> members;
  private final Map<String, Long> membersHeardAtMs = new ConcurrentHashMap<>();

  /** {@code members} asks each authority node, this one included, and fails soon if it is down. */
  public NodeRoutes(
      Controls controls, Supplier<Map<String, CompletableFuture<Sightings>>> members) {
    this.controls = controls;
    this.members = members;
  }

  @Override
  public void accept(Routes routes) {
    routes.get("/v1/nodes", this::list, Calls.READERS);
  }

  private void list(Context context) {
    Calls.allowParameters(context, "cursor");
    Bodies.write(context, new Listing<>(all(), null));
  }

  List<NodeView> all() {
    return all(Calls.await(controls.readUnchecked(NodeRoutes::registered)));
  }

  private List<NodeView> all(Registered registered) {
    long nowMs = System.currentTimeMillis();
    Map<String, CompletableFuture<Sightings>> asked = members.get();
    List<NodeView> nodes = new ArrayList<>();
    List<Sighting> pooled = new ArrayList<>();
    asked.forEach(
        (name, answer) -> {
          Sightings heard = answer.exceptionally(down -> null).join();
          if (heard != null) {
            pooled.addAll(heard.getCopiesList());
            membersHeardAtMs.put(name, nowMs);
          }
          String state = heard == null ? DOWN : heard.getReady() ? SERVING : STARTING;
          String at = Calls.time(membersHeardAtMs.getOrDefault(name, 0L));
          nodes.add(new NodeView(name, null, state, at, List.of()));
        });
    pooled.sort(comparingLong(Sighting::getAgeMs));
    Map<String, List<Sighting>> byNode = pooled.stream().collect(groupingBy(Sighting::getNode));
    for (StoreStatus store : registered.stores) {
      store.nodes().stream()
          .sorted(Comparator.comparingInt(copy -> CopyId.of(copy.name()).shard()))
          .collect(groupingBy(NodeStatus::name, LinkedHashMap::new, toList()))
          .forEach(
              (name, copies) ->
                  nodes.add(
                      view(
                          store, copies, byNode.getOrDefault(name, List.of()), registered, nowMs)));
      for (String name : registered.idle.get(store.name())) {
        Optional<Long> ageMs =
            byNode.getOrDefault(name, List.of()).stream().findFirst().map(Sighting::getAgeMs);
        String state = ageMs.filter(age -> age < DOWN_AFTER_MS).isPresent() ? SERVING : DOWN;
        nodes.add(
            new NodeView(
                name, store.name(), state, Calls.time(nowMs - ageMs.orElse(nowMs)), List.of()));
      }
    }
    return nodes;
  }

  /**
   * The store nodes that no member has heard from lately. It is asked each second, so it reads no
   * log.
   */
  public Set<String> down() {
    Set<String> down = new HashSet<>(controls.peek(NodeRoutes::storeNodes).orElse(List.of()));
    for (CompletableFuture<Sightings> answer : members.get().values()) {
      answer.exceptionally(silent -> Sightings.getDefaultInstance()).join().getCopiesList().stream()
          .filter(sighting -> sighting.getAgeMs() < DOWN_AFTER_MS)
          .forEach(sighting -> down.remove(sighting.getNode()));
    }
    return down;
  }

  private static List<String> storeNodes(View view) {
    return view.shards().stores().keySet().stream()
        .flatMap(store -> view.roster(store).stream())
        .flatMap(roster -> roster.nodes().stream().map(roster::name))
        .toList();
  }

  /** A node serves only if all its copies do, and is down only if all are. */
  private static NodeView view(
      StoreStatus store,
      List<NodeStatus> copies,
      List<Sighting> newestFirst,
      Registered registered,
      long nowMs) {
    List<CopyView> views = new ArrayList<>();
    for (NodeStatus copy : copies) {
      long bootId = registered.bootIds.getOrDefault(new CopyId(copy.name(), copy.shard()), 0L);
      List<Sighting> own = newestFirst.stream().filter(s -> s.getShard() == copy.shard()).toList();
      views.add(new CopyView(copy.shard(), copy.writtenOff() ? "written_off" : state(own, bootId)));
    }
    List<String> states = views.stream().map(CopyView::state).distinct().toList();
    String state =
        states.size() == 1
            ? states.get(0)
            : states.stream()
                .filter(one -> !one.equals(SERVING) && !one.equals(DOWN))
                .findFirst()
                .orElse("degraded");
    long heardAtMs =
        newestFirst.isEmpty()
            ? copies.stream().mapToLong(NodeStatus::lastReceiptAtMs).max().orElse(0)
            : nowMs - newestFirst.get(0).getAgeMs();
    return new NodeView(copies.get(0).name(), store.name(), state, Calls.time(heardAtMs), views);
  }

  /** The current incarnation speaks for the copy, unless only another process is alive. */
  private static String state(List<Sighting> newestFirst, long bootId) {
    List<Sighting> fresh = newestFirst.stream().filter(s -> s.getAgeMs() < DOWN_AFTER_MS).toList();
    if (fresh.isEmpty()) {
      return DOWN;
    }
    boolean currentIsUp =
        fresh.stream().anyMatch(s -> s.getBootId() == bootId || s.getCondition().isEmpty());
    Optional<Sighting> word =
        newestFirst.stream()
            .filter(s -> !s.getCondition().isEmpty() && (!currentIsUp || s.getBootId() == bootId))
            .findFirst();
    return word.map(Sighting::getCondition).orElse(STARTING);
  }

  private static Registered registered(View view) {
    List<StoreStatus> stores =
        Stream.concat(
                view.stores().stream()
                    .filter(s -> s.retired() == null && view.hosting(s.name()).isEmpty()),
                view.hubs().stream())
            .toList();
    Map<CopyId, Long> bootIds = new HashMap<>();
    stores.stream()
        .flatMap(store -> store.nodes().stream())
        .map(copy -> new CopyId(copy.name(), copy.shard()))
        .forEach(copy -> bootIds.put(copy, view.bootId(copy)));
    ListMultimap<String, String> idle = ArrayListMultimap.create();
    for (StoreStatus store : stores) {
      view.roster(store.name())
          .ifPresent(
              roster -> idle.putAll(store.name(), Lists.transform(roster.nodes(), roster::name)));
      store.nodes().forEach(copy -> idle.remove(store.name(), copy.name()));
    }
    return new Registered(stores, bootIds, idle);
  }
}
