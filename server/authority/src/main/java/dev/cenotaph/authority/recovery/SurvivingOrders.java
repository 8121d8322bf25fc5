package dev.cenotaph.authority.recovery;

import static java.util.Comparator.comparingLong;
import static java.util.Objects.requireNonNull;
import static java.util.function.BinaryOperator.maxBy;

import dev.cenotaph.authority.state.View;
import dev.cenotaph.authority.state.v1.Change;
import dev.cenotaph.authority.state.v1.Control;
import dev.cenotaph.authority.state.v1.Event;
import dev.cenotaph.authority.state.v1.Finding;
import dev.cenotaph.authority.state.v1.SweepControl;
import dev.cenotaph.authority.stores.StoreStatus;
import dev.cenotaph.protocol.KnownDisks;
import dev.cenotaph.protocol.config.Hubs;
import dev.cenotaph.protocol.config.StoreSpec;
import dev.cenotaph.protocol.v1.Directives;
import dev.cenotaph.protocol.v1.HostedStore;
import dev.cenotaph.protocol.v1.KnownDisk;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.ToLongFunction;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Repeats what operators ordered for stores in histories that the state does not continue. A
 * retirement in any of them stands. Of the pauses and of the limits, a store's latest stands, and
 * its own nodes or the hubs may be the only ones that know of it.
 */
record SurvivingOrders(
    Image state, List<Image> forks, List<? extends Chain> nodes, List<String> notes) {
  private static final String BY = "recovery";

  private record Target(String store, SweepControl.KindCase kind) {}

  private record Order(SweepControl control, long atMs) {
    Target target() {
      return new Target(control.getStore(), control.getKindCase());
    }
  }

  /** For once the state has every store and fence. */
  void repeat() {
    retire();
    Map<Target, Order> latest = steerSweeps();
    state.view().storesInService().forEach(store -> askNodes(store, latest));
    state.view().storesInService().forEach(this::learnFence);
  }

  /** A service may be going by its own guards, whatever the state has of that. */
  private void learnFence(String store) {
    if (state.view().hosting(store).isPresent()) {
      Stream.concat(forks.stream().map(fork -> directives(fork.view(), store)), heardBy(store))
          .filter(Directives::hasLocalFence)
          .forEach(
              heard ->
                  state.learn(
                      store, Finding.newBuilder().setLocalFence(heard.getLocalFence()), BY));
    }
  }

  /** The disks that other histories and each store's own nodes know of, and the state may lack. */
  List<KnownDisk> disks() {
    List<KnownDisk> disks = new ArrayList<>();
    for (String store : state.view().storesInService()) {
      disks.addAll(
          joinedDisks(store, Directives.newBuilder()).getDisksList().stream()
              .filter(
                  disk ->
                      disk.getId() != 0
                          && disk.getNode().matches(Pattern.quote(store) + "-[0-9]{1,9}"))
              .toList());
    }
    return disks;
  }

  private Directives.Builder joinedDisks(String store, Directives.Builder into) {
    int level = state.view().controls().level();
    Stream.concat(forks.stream().map(fork -> directives(fork.view(), store)), heardBy(store))
        .forEach(heard -> KnownDisks.add(into, heard, level));
    return into;
  }

  /**
   * The stores of which no node has kept its list of disks, or whose lists may have dropped one or
   * do not fit together. An external store has no such disks.
   */
  List<String> storesWithUnlistedDisks(Set<String> external) {
    return state.view().storesInService().stream()
        .filter(store -> !external.contains(store) && state.view().hosting(store).isEmpty())
        .filter(
            store ->
                heardBy(store).allMatch(heard -> heard.getDisksCount() == 0)
                    || !KnownDisks.isWhole(
                        joinedDisks(store, directives(state.view(), store).toBuilder())))
        .toList();
  }

  private Stream<Directives> heardBy(String store) {
    return state.view().hosting(store).isEmpty()
        ? heardByNodesOf(store)
        : heardByNodesOf(Hubs.NAME)
            .flatMap(hub -> hub.getHostedList().stream())
            .filter(hosted -> hosted.getName().equals(store))
            .map(HostedStore::getDirectives);
  }

  private Stream<Directives> heardByNodesOf(String store) {
    return nodes.stream()
        .filter(node -> StoreSpec.storeOfNode(node.name()).equals(store))
        .map(Chain::orders);
  }

  /** A node is believed only about its own store, whose sweeps it could hold up anyway. */
  private void askNodes(String store, Map<Target, Order> latest) {
    Directives now = directives(state.view(), store);
    SweepControl.Builder control = SweepControl.newBuilder().setStore(store);
    laterThanDisks(
            new Target(store, SweepControl.KindCase.PAUSED),
            Directives::getPauseChangedAtMs,
            latest)
        .filter(heard -> heard.getPaused() != now.getPaused())
        .ifPresent(
            heard ->
                apply(
                    new Order(
                        control.setPaused(heard.getPaused()).build(),
                        heard.getPauseChangedAtMs())));
    laterThanDisks(
            new Target(store, SweepControl.KindCase.ROWS_PER_S),
            Directives::getLimitChangedAtMs,
            latest)
        .filter(heard -> heard.getRowsPerS() != now.getRowsPerS())
        .ifPresent(
            heard ->
                apply(
                    new Order(
                        control.setRowsPerS(heard.getRowsPerS()).build(),
                        heard.getLimitChangedAtMs())));
    laterThanDisks(
            new Target(store, SweepControl.KindCase.LEASE_S),
            heard -> heard.getLease().getAtMs(),
            latest)
        .map(Directives::getLease)
        .ifPresent(
            lease ->
                apply(new Order(control.setLeaseS(lease.getSeconds()).build(), lease.getAtMs())));
  }

  /** Versions are counted in each history, so only times can be compared. */
  private Optional<Directives> laterThanDisks(
      Target target, ToLongFunction<Directives> changedAtMs, Map<Target, Order> latest) {
    String store = target.store();
    // An order that changed nothing is only in the events.
    long latestOnDisk =
        Stream.concat(Stream.of(state), forks.stream())
            .map(image -> directives(image.asLoaded(), store))
            .mapToLong(changedAtMs)
            .reduce(latest.containsKey(target) ? latest.get(target).atMs : 0, Math::max);
    return heardBy(store)
        .filter(heard -> changedAtMs.applyAsLong(heard) > latestOnDisk)
        .max(comparingLong(changedAtMs));
  }

  private static Directives directives(View view, String store) {
    return view.directives(store + "-0");
  }

  private void retire() {
    forks.stream()
        .flatMap(fork -> fork.view().stores().stream())
        .filter(store -> store.retired() != null)
        .sorted(comparingLong(store -> requireNonNull(store.retired()).atMs()))
        .forEach(this::retire);
  }

  private void retire(StoreStatus store) {
    List<String> inService = state.view().storesInService();
    if (inService.equals(List.of(store.name()))) {
      notes.add(store.name() + " had been retired, and is not now, since it is the last store.");
    } else if (inService.contains(store.name())) {
      // It is dated now, because the other history may have renewed the store's leases since.
      state.apply(
          Change.newBuilder().setBy(requireNonNull(store.retired()).by()).setRetire(store.name()));
      notes.add(store.name() + " had been retired, and is again.");
    }
  }

  /** Returns the latest orders on any disk. */
  private Map<Target, Order> steerSweeps() {
    Map<Target, Order> own = new HashMap<>();
    read(state, own);
    Map<Target, Order> latest = new HashMap<>(own);
    forks.forEach(fork -> read(fork, latest));
    latest.forEach(
        (target, order) -> {
          if (!order.equals(own.get(target))
              && state.view().storesInService().contains(target.store)) {
            apply(order);
          }
        });
    return latest;
  }

  /** It keeps its time, so that it outranks no later order if the recovery is redone. */
  private void apply(Order order) {
    state.apply(
        Change.newBuilder()
            .setBy(BY)
            .setAgreedAtMs(order.atMs)
            .setControl(Control.newBuilder().setSweeps(order.control)));
    notes.add(
        "A later order for %s's %s is in force again."
            .formatted(order.control.getStore(), order.control.hasLeaseS() ? "lease" : "sweeps"));
  }

  /** Within one history the last event counts, whatever its clocks said. */
  private static void read(Image image, Map<Target, Order> latest) {
    Map<Target, Order> last = new HashMap<>();
    Image.events(image.view())
        .flatMap(event -> control(event).map(c -> new Order(c.build(), event.getAtMs())).stream())
        .forEach(order -> last.put(order.target(), order));
    last.forEach((target, order) -> latest.merge(target, order, maxBy(comparingLong(Order::atMs))));
  }

  private static Optional<SweepControl.Builder> control(Event event) {
    SweepControl.Builder control = SweepControl.newBuilder().setStore(event.getStore());
    return switch (event.getType()) {
      case "sweeps_paused" -> Optional.of(control.setPaused(true));
      case "sweeps_resumed" -> Optional.of(control.setPaused(false));
      case "sweeps_limited" -> {
        String rate = event.getDetailsOrThrow("rows_per_s");
        yield Optional.of(control.setRowsPerS(rate.equals("unlimited") ? 0 : Long.parseLong(rate)));
      }
      case "lease_set" ->
          Optional.of(control.setLeaseS(Integer.parseInt(event.getDetailsOrThrow("seconds"))));
      default -> Optional.empty();
    };
  }
}
