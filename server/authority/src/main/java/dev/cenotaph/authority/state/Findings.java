package dev.cenotaph.authority.state;

import static java.util.Objects.requireNonNull;

import dev.cenotaph.authority.placement.CopyRaise;
import dev.cenotaph.authority.progress.Shortfalls;
import dev.cenotaph.authority.state.v1.Finding;
import dev.cenotaph.authority.state.v1.Intent;
import dev.cenotaph.authority.state.v1.Outcome;
import dev.cenotaph.authority.state.v1.Register;
import dev.cenotaph.authority.state.v1.Registration;
import dev.cenotaph.authority.stores.Registry.Member;
import dev.cenotaph.authority.stores.RegistryLedger;
import dev.cenotaph.authority.stores.StoreCopies;
import dev.cenotaph.protocol.StoreLevel;
import dev.cenotaph.protocol.config.Hubs;
import dev.cenotaph.protocol.v1.Directives;
import dev.cenotaph.protocol.v1.Hosting;
import java.util.Optional;

/** Applies what a recovery has learnt about stores, to its working copy. */
record Findings(Ledgers all, RegistryLedger stores) {
  Outcome.Builder apply(Finding found, Intent intent) {
    Registration store = requireNonNull(stores.registry().store(found.getStore()));
    switch (found.getKindCase()) {
      case COPIES -> {
        return addCopies(store, found.getCopies(), intent);
      }
      case HOSTING -> host(store, found.getHosting(), intent);
      case RETIRED_AT -> {
        Registration.Builder dated = store.toBuilder();
        dated
            .getRetiredBuilder()
            .setPosition(Math.min(found.getRetiredAt(), store.getRetired().getPosition()));
        stores.put(dated.build());
      }
      case ENDS_EVERY_ANSWER -> {
        all.orders().change(store.getStore(), Directives.Builder::clearOldRows);
        if (found.getEndsEveryAnswer()) {
          all.orders().change(store.getStore(), Directives.Builder::clearNewRows);
        }
      }
      case LOCAL_FENCE -> all.guards().learn(store.getStore(), found.getLocalFence());
      case NODE ->
          stores.put(
              store.toBuilder()
                  .putRoster(found.getNode().getNumber(), found.getNode().getEntry())
                  .setPlacedIn(all.revision().next())
                  .build());
      case KIND_NOT_SET -> throw FenceState.fromLaterRelease();
    }
    return Outcome.newBuilder();
  }

  /** A store that was found with no kind takes the kind and level with which it is added again. */
  void identify(Register request, Intent intent) {
    Registration known = stores.registry().store(request.getStore());
    if (known != null
        && !known.hasRetired()
        && request.hasHosting()
        && known.getHosting().getKind().equals(Hubs.UNKNOWN_KIND)) {
      Hosting.Builder named =
          known.getHosting().toBuilder()
              .setKind(request.getHosting().getKind())
              .setLevel(request.getHosting().getLevel())
              .setJoinedAt(all.log().position());
      Member copy = copyOf(known);
      if (all.nodes().get(copy).progress().isEmpty()) {
        if (StoreLevel.of(request.getHosting()) == StoreLevel.FENCED) {
          // It refuses late calls by itself, so none is in doubt.
          all.records().testimonies().recovered(copy.number(), 0, 0);
        }
      } else if (!named.getLevel().equals(known.getHosting().getLevel())) {
        named.setRaisedAt(all.log().position());
      }
      host(known, named.build(), intent);
    }
  }

  private void host(Registration store, Hosting hosting, Intent intent) {
    stores.put(store.toBuilder().setHosting(hosting).build());
    String before = store.getHosting().getLevel();
    if (!hosting.getLevel().equals(before)) {
      all.nodes().startOver(copyOf(store), Shortfalls.RAISED + before, intent.getAtMs());
    }
  }

  private Member copyOf(Registration hosted) {
    return stores.registry().copiesOf(hosted).present().get(0);
  }

  private Outcome.Builder addCopies(Registration store, Register places, Intent intent) {
    StoreCopies copies = stores.registry().copiesOf(store);
    Optional<String> mismatch =
        new CopyRaise(copies, places).mismatch(all.controls().view().saved().getTokenList());
    if (mismatch.isPresent()) {
      return FenceState.conflict(mismatch.get());
    }
    stores.put(all.copies().add(copies, places.getPlacesList(), intent));
    return Outcome.newBuilder();
  }
}
