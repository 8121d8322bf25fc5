package dev.cenotaph.authority.recovery;

import dev.cenotaph.authority.fences.Act;
import dev.cenotaph.authority.hosting.GuardLedger;
import dev.cenotaph.authority.placement.Placement;
import dev.cenotaph.authority.state.View;
import dev.cenotaph.authority.state.v1.Change;
import dev.cenotaph.authority.state.v1.Finding;
import dev.cenotaph.authority.state.v1.Register;
import dev.cenotaph.protocol.StoreLevel;
import dev.cenotaph.protocol.config.Hubs;
import dev.cenotaph.protocol.config.StoreSpec;
import dev.cenotaph.protocol.levels.Levels;
import dev.cenotaph.protocol.v1.Directives;
import dev.cenotaph.protocol.v1.HostedStore;
import dev.cenotaph.protocol.v1.Hosting;
import dev.cenotaph.protocol.v1.LocalFence;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * The hubs, and the stores that they serve, by all that survives. No configuration of the
 * authority's names such a store, so the hubs may be the only ones that know of it.
 */
record SurvivingHosting(int hubs, List<Image> images, List<? extends Chain> nodes) {

  /** The other stores' layouts, less what they say of hosted stores. */
  List<Register> withNodesOfTheirOwn(List<Register> stores) {
    Map<String, Hosting> hosted = hosted();
    return stores.stream().filter(store -> !hosted.containsKey(store.getStore())).toList();
  }

  /** Like every registration, this comes before any fence is added. It gives the notes. */
  List<String> registerForgotten(Image state, String by) {
    List<String> notes = new ArrayList<>();
    if (hubs == 0) {
      return notes;
    }
    state.apply(Change.newBuilder().setBy(by).setRegister(Placement.ofHubs(hubs)));
    hosted()
        .forEach(
            (store, hosting) -> {
              if (isUnknown(state.view(), store)) {
                register(state, store, hosting, by);
              } else if (!state.view().isRetired(store)
                  && !state.view().hosting(store).orElse(hosting).equals(hosting)) {
                state.learn(store, Finding.newBuilder().setHosting(hosting), by);
              }
            });
    for (Chain hub : hubNodes().toList()) {
      for (String store : hub.storeFiles()) {
        if (StoreSpec.isName(store) && !store.equals(Hubs.NAME) && isUnknown(state.view(), store)) {
          notes.add(registerByFile(state, store, hub.name(), by));
        }
      }
    }
    return notes;
  }

  /**
   * Repeats the retirements, and ends the operators' answers about rows, any of which may have been
   * corrected since. This is for once the state has every fence. It gives the notes.
   *
   * @param behind whether commands may have been lost
   */
  List<String> settle(Image state, boolean behind, String by) {
    List<String> notes = new ArrayList<>();
    View base = state.asLoaded();
    for (Directives list : lists()) {
      for (HostedStore retired : list.getRetiredHostedList()) {
        String store = retired.getName();
        // A list from before an earlier recovery says nothing of a store that has served since.
        boolean news =
            isUnknown(base, store) || (!base.isRetired(store) && list.getVersion() >= state.era());
        if (news
            && state.view().hosting(store).isPresent()
            && !state.view().storesInService().equals(List.of(store))) {
          if (!state.view().isRetired(store)) {
            state.apply(Change.newBuilder().setBy(Act.UNKNOWN_AUTHOR).setRetire(store));
            notes.add(store + " had been retired, and is again.");
          }
          state.learn(store, Finding.newBuilder().setRetiredAt(retired.getRetiredAt()), by);
        }
      }
    }
    for (String store : state.view().storesInService()) {
      if (behind && hubNodes().count() < hubs) {
        doubtFence(state, store, by);
      }
      Directives orders = state.view().directives(store + "-0");
      if (orders.getOldRows().getBoundsCount() > 0
          || (behind && orders.getNewRows().getBoundsCount() > 0)) {
        state.learn(store, Finding.newBuilder().setEndsEveryAnswer(behind), by);
        notes.add(
            "Earlier answers about reopened subjects' rows in %s have ended. Answer again if an erasure asks."
                .formatted(store));
      }
    }
    return notes;
  }

  /** A lost hub may have been the only one to know that a service goes by its own guards. */
  private static void doubtFence(Image state, String store, String by) {
    if (state.view().controls().level() >= Levels.OF_0_6
        && state.view().hosting(store).filter(GuardLedger::hasGuards).isPresent()) {
      LocalFence awaited = LocalFence.newBuilder().setAwaitedFrom(0).build();
      state.learn(store, Finding.newBuilder().setLocalFence(awaited), by);
    }
  }

  /** The file gives no kind or level, so the store confirms nothing until it is added again. */
  private static String registerByFile(Image state, String store, String hub, String by) {
    String found = "%s has a file for %s, of which no other source knows".formatted(hub, store);
    register(
        state,
        store,
        Hosting.newBuilder()
            .setKind(Hubs.UNKNOWN_KIND)
            .setLevel(StoreLevel.ATTESTED.text())
            .setJoinedAt(0)
            .build(),
        by);
    return found
        + ". Every erasure waits for that store until you run \"cenotaph store add\" for it again, or retire it.";
  }

  private static void register(Image state, String store, Hosting hosting, String by) {
    state.apply(Change.newBuilder().setBy(by).setRegister(Placement.ofHosted(store, hosting)));
  }

  private static boolean isUnknown(View view, String store) {
    return !view.storesInService().contains(store) && !view.isRetired(store);
  }

  /** Those that were retired too. They are retired again later in the recovery. */
  private Map<String, Hosting> hosted() {
    Map<String, Hosting> hosted = new LinkedHashMap<>();
    lists().stream()
        .flatMap(
            list ->
                Stream.concat(list.getHostedList().stream(), list.getRetiredHostedList().stream()))
        .filter(
            store ->
                StoreSpec.isName(store.getName())
                    && StoreLevel.find(store.getHosting().getLevel()).isPresent())
        .forEach(
            store -> hosted.merge(store.getName(), store.getHosting(), SurvivingHosting::later));
    return hosted;
  }

  /** A level only rises, a directory stays one, and within one level the needs only grow. */
  private static Hosting later(Hosting one, Hosting other) {
    boolean outdated =
        one.getKind().equals(Hubs.UNKNOWN_KIND) || StoreLevel.of(one).isBelow(StoreLevel.of(other));
    Hosting.Builder merged = (outdated ? other : one).toBuilder();
    if (one.getLevel().equals(other.getLevel())) {
      merged
          .clearNeeds()
          .addAllNeeds(
              Stream.concat(one.getNeedsList().stream(), other.getNeedsList().stream())
                  .distinct()
                  .toList());
    }
    return merged.setDirectory(one.getDirectory() || other.getDirectory()).build();
  }

  /** The hubs' directives, as each disk has them and as each hub remembers them. */
  private List<Directives> lists() {
    return Stream.concat(
            images.stream().map(image -> image.asLoaded().directives(Hubs.SPEC.nodeName(0))),
            hubNodes().map(Chain::orders))
        .toList();
  }

  private Stream<? extends Chain> hubNodes() {
    return nodes.stream()
        .filter(node -> hubs > 0 && StoreSpec.storeOfNode(node.name()).equals(Hubs.NAME));
  }
}
