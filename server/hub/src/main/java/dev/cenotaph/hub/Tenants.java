package dev.cenotaph.hub;

import com.google.common.collect.Maps;
import dev.cenotaph.core.Fatal;
import dev.cenotaph.core.Io;
import dev.cenotaph.hub.connector.StoreFailure;
import dev.cenotaph.participant.Condition;
import dev.cenotaph.participant.Participant;
import dev.cenotaph.protocol.StoreLevel;
import dev.cenotaph.protocol.v1.Directives;
import dev.cenotaph.protocol.v1.HostedStore;
import dev.cenotaph.protocol.v1.Hosting;
import dev.cenotaph.protocol.v1.HubReach;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;

/**
 * The stores that the authority lists for the hubs. It starts and stops their sagas on this one.
 */
final class Tenants {
  private static final Duration TICK = Duration.ofMillis(100);

  /**
   * A hub that returns waits for the others to notice, so that they hand its stores back cleanly.
   */
  private static final int TICKS_BEFORE_SWEEPING = 10;

  private static final int TICKS_PER_LOOK = 10;

  private final Tenant.Commons commons;
  private final String self;
  private final Participant node;
  private final Peers peers;
  private final Map<String, Tenant> tenants = new ConcurrentSkipListMap<>();
  private final CompletableFuture<Void> handedOver = new CompletableFuture<>();
  private long ticksServing;
  private volatile boolean leaving;

  Tenants(Tenant.Commons commons, Participant node, Peers peers) {
    this.commons = commons;
    this.node = node;
    this.peers = peers;
    self = node.identity().node();
    commons
        .host()
        .loop()
        .execute(
            () -> {
              commons.host().listen(this::follow);
              commons.host().beforeSweeps(() -> all().forEach(one -> one.guards().advance()));
              tick();
            });
  }

  boolean serving() {
    return !leaving && node.condition() == Condition.SERVING && !node.cutOff();
  }

  Collection<Tenant> all() {
    return tenants.values();
  }

  HubReach reach() {
    return peers.reach().of(self);
  }

  String sweeperOf(Tenant tenant) {
    return peers.sweeperOf(tenant.listed().getName(), tenant.listed().getDirectives().getHub());
  }

  /** Empty only if no such store was in service when the call was made. */
  CompletableFuture<Optional<Tenant>> find(String store) {
    Optional<Tenant> known = ready(store);
    return known.isPresent()
        ? CompletableFuture.completedFuture(known)
        : node.gate().read(filter -> CompletableFuture.completedFuture(ready(store)));
  }

  /** The sweeps rely on no write being admitted without the fences from before the store joined. */
  private Optional<Tenant> ready(String store) {
    return Optional.ofNullable(tenants.get(store))
        .filter(
            tenant ->
                tenant.listed().getHosting().getJoinedAt() <= commons.host().fences().position());
  }

  /** Fails if the store would work in the background, and cannot be covered as it is. */
  CompletableFuture<?> tryJoin(String store, Hosting hosting) {
    return CompletableFuture.runAsync(
        () -> Io.run(() -> commons.files().checkJoin(store, hosting)), commons.threads());
  }

  /** A call is announced and sent in one task of the engine loop, so this waits for that loop. */
  CompletableFuture<?> finishCalls(String store) {
    return CompletableFuture.runAsync(() -> {}, commons.engineLoop(store));
  }

  /** Stops every saga. The result completes once the authority has their counts, if ever. */
  CompletableFuture<Void> leave() {
    leaving = true;
    return handedOver.copy();
  }

  private void follow(Directives directives) {
    Map<String, HostedStore> listed =
        Maps.uniqueIndex(directives.getHostedList(), HostedStore::getName);
    for (Tenant tenant : List.copyOf(tenants.values())) {
      HostedStore now = listed.get(tenant.listed().getName());
      if (now == null || !now.getHosting().equals(tenant.listed().getHosting())) {
        tenants.remove(tenant.listed().getName());
        tenant.close();
      }
    }
    listed.forEach(
        (name, store) ->
            tenants
                .computeIfAbsent(name, first -> new Tenant(commons, store, this::openDirectory))
                .update(store));
  }

  private StoreFiles.Opened openDirectory() throws StoreFailure {
    HostedStore directory =
        tenants.values().stream()
            .map(Tenant::listed)
            .filter(store -> store.getHosting().getDirectory())
            .findFirst()
            .orElseThrow(() -> new StoreFailure("no store is the directory"));
    return commons.files().open(directory.getName(), directory.getHosting());
  }

  private void tick() {
    commons.host().loop().schedule(TICK, this::tick);
    if (node.condition() == Condition.SUPERSEDED) {
      Fatal.halt("Stopping", new IllegalStateException("Another process has started as " + self));
    }
    ticksServing += serving() ? 1 : 0;
    boolean sweeps = serving() && ticksServing > TICKS_BEFORE_SWEEPING;
    tenants.values().forEach(tenant -> tenant.tick(sweeps && sweeperOf(tenant).equals(self)));
    if (sweeps && ticksServing % TICKS_PER_LOOK == 0) {
      tenants.forEach(
          (store, tenant) ->
              peers
                  .reach()
                  .look(
                      store,
                      tenant.trouble().isPresent(),
                      () -> tenant.tryLevel(StoreLevel.of(tenant.listed().getHosting()))));
    }
    if (leaving && tenants.values().stream().allMatch(Tenant::idle)) {
      handedOver.complete(null);
    }
  }
}
