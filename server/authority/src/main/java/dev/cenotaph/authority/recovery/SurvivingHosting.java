package dev.cenotaph.authority.recovery;

import static java.util.stream.Collectors.toSet;

import dev.cenotaph.authority.state.Placement;
import dev.cenotaph.authority.state.View;
import dev.cenotaph.authority.state.v1.Change;
import dev.cenotaph.authority.state.v1.Register;
import dev.cenotaph.protocol.config.Hubs;
import dev.cenotaph.protocol.config.StoreSpec;
import dev.cenotaph.protocol.v1.Hosting;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * The hubs, and the stores that they serve, by all that survives. No configuration of the
 * authority's names such a store, so the hubs may be the only ones that know of it.
 */
record SurvivingHosting(int hubs, List<Image> images, List<StoreCopy> nodes) {
  /** The other stores' layouts, less what they say of hosted stores. */
  List<Register> withNodesOfTheirOwn(List<Register> stores) {
    Map<String, Hosting> hosted = hosted();
    return stores.stream().filter(store -> !hosted.containsKey(store.getStore())).toList();
  }

  /** Like every registration, this comes before any fence is added. */
  void registerForgotten(Image state, String by) {
    if (hubs == 0) {
      return;
    }
    state.apply(Change.newBuilder().setBy(by).setRegister(Placement.ofHubs(hubs)));
    hosted()
        .forEach(
            (store, hosting) -> {
              if (state.view().hosting(store).isEmpty()
                  && !state.view().storesInService().contains(store)
                  && !state.view().isRetired(store)) {
                state.apply(
                    Change.newBuilder().setBy(by).setRegister(Placement.ofHosted(store, hosting)));
              }
            });
  }

  /** One that was retired on a surviving disk is retired again later in the recovery. */
  private Map<String, Hosting> hosted() {
    Map<String, Hosting> hosted = new LinkedHashMap<>();
    for (Image image : images) {
      View view = image.view();
      view.storesInService()
          .forEach(store -> view.hosting(store).ifPresent(how -> hosted.putIfAbsent(store, how)));
    }
    Set<String> names = IntStream.range(0, hubs).mapToObj(Hubs.SPEC::nodeName).collect(toSet());
    nodes.stream()
        .filter(node -> names.contains(node.name()))
        .flatMap(hub -> hub.orders().getHostedList().stream())
        .filter(store -> StoreSpec.isName(store.getName()))
        .forEach(store -> hosted.putIfAbsent(store.getName(), store.getHosting()));
    return hosted;
  }
}
