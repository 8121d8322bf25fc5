package dev.cenotaph.authority.hosting;

import com.google.common.collect.ImmutableSortedMap;
import dev.cenotaph.authority.state.Events;
import dev.cenotaph.authority.state.FenceState;
import dev.cenotaph.authority.state.v1.Event;
import dev.cenotaph.authority.state.v1.Intent;
import dev.cenotaph.authority.state.v1.Outcome;
import dev.cenotaph.authority.state.v1.Registration;
import dev.cenotaph.authority.stores.DirectiveLedger;
import dev.cenotaph.authority.stores.Registry;
import dev.cenotaph.core.FenceLog;
import dev.cenotaph.core.Positions;
import dev.cenotaph.protocol.FenceModes;
import dev.cenotaph.protocol.StoreLevel;
import dev.cenotaph.protocol.v1.Directives;
import dev.cenotaph.protocol.v1.GuardReport;
import dev.cenotaph.protocol.v1.Hosting;
import dev.cenotaph.protocol.v1.LocalFence;
import dev.cenotaph.protocol.v1.LogHead;
import java.util.Map;
import java.util.TreeMap;

/**
 * The services that go by their own guards, and how far each has them. An erasure is acknowledged
 * only once all of them have its guard. {@code testing/models/localfence.pml} has the rules.
 */
public final class GuardLedger {
  private final FenceLog log;
  private final DirectiveLedger orders;
  private ImmutableSortedMap<String, Long> guarded;

  public GuardLedger(FenceLog log, DirectiveLedger orders, Map<String, Long> saved) {
    this.log = log;
    this.orders = orders;
    guarded = ImmutableSortedMap.copyOf(saved);
  }

  /** By store whose guards are awaited, the position through which it has them. Immutable. */
  public Map<String, Long> guarded() {
    return guarded;
  }

  public static boolean hasGuards(Hosting store) {
    return store.getKind().equals("service") && StoreLevel.of(store) == StoreLevel.FENCED;
  }

  Outcome.Builder order(Registration store, boolean local, Events events, Intent intent) {
    String name = store.getStore();
    if (local && !hasGuards(store.getHosting())) {
      return FenceState.conflict(
          name + " is not a fenced service, so it has no guards of its own to go by");
    }
    LocalFence now = fenceOf(name);
    if (FenceModes.isLocal(now.getEpoch()) != local) {
      set(name, now.toBuilder().setEpoch(FenceModes.epoch(now) + 1));
      events.add(fenceSet(name, local, intent));
    } else if (!now.getNewServer().isEmpty()) {
      // The repeat is the operator's word that no process uses the old server.
      set(name, now.toBuilder().setServer(now.getNewServer()).clearNewServer());
      events.add(fenceSet(name, local, intent).putDetails("server", now.getNewServer()));
    }
    return Outcome.newBuilder();
  }

  private static Event.Builder fenceSet(String store, boolean local, Intent intent) {
    return Events.of("store_fence_set", intent)
        .setStore(store)
        .putDetails("fence", local ? "local" : "gate");
  }

  public Outcome.Builder report(
      GuardReport report, Registry registry, Events events, Intent intent) {
    Map<String, Long> next = new TreeMap<>(guarded);
    for (GuardReport.Store said : report.getStoresList()) {
      Registration store = registry.store(said.getName());
      LogHead head = said.hasTried() ? said.getTried() : said.getThrough();
      // A report from before a recovery may be of fences that the log no longer has.
      if (store != null
          && store.hasHosting()
          && !store.hasRetired()
          && Long.compareUnsigned(head.getPosition(), log.position()) <= 0
          && log.headAt(head.getPosition()).equals(head)) {
        if (isOfTheServer(said) && !returnsToGate(said, events, intent)) {
          take(said, next);
        }
      }
    }
    guarded = ImmutableSortedMap.copyOf(next);
    return Outcome.newBuilder();
  }

  /** A process that has the old server and no hub cannot tell a failover from an outage. */
  private boolean isOfTheServer(GuardReport.Store said) {
    LocalFence.Builder fence = fenceOf(said.getName()).toBuilder();
    if (!fence.getServer().isEmpty() && !said.getServer().isEmpty()) {
      boolean same = said.getServer().equals(fence.getServer());
      set(said.getName(), fence.setNewServer(same ? "" : said.getServer()));
    }
    return fence.getNewServer().isEmpty();
  }

  /** No guard is ever lowered, and this one would let an erased subject pass for a live one. */
  private boolean returnsToGate(GuardReport.Store said, Events events, Intent intent) {
    LocalFence now = fenceOf(said.getName());
    boolean returns =
        said.getGuardAhead() != 0
            && FenceModes.isLocal(now.getEpoch())
            && said.getEpoch() == now.getEpoch();
    if (returns) {
      set(said.getName(), now.toBuilder().setEpoch(now.getEpoch() + 1));
      events.add(
          fenceSet(said.getName(), /* local= */ false, intent)
              .putDetails("why", FenceModes.guardAhead(events.erasureId(said.getGuardAhead()))));
    }
    return returns;
  }

  private void take(GuardReport.Store said, Map<String, Long> next) {
    String store = said.getName();
    LocalFence.Builder fence = fenceOf(store).toBuilder();
    long epoch = FenceModes.epoch(fence.build());
    if (said.getEpoch() > epoch) {
      // The database remembers a change that the authority has lost. The present mode overtakes it.
      fence.setEpoch(said.getEpoch() + (said.getEpoch() - epoch) % 2);
    }
    if (Math.max(FenceModes.FIRST_EPOCH, said.getEpoch()) >= epoch
        && !FenceModes.isLocal(said.getEpoch())) {
      fence.clearAwaitedFrom().clearServer();
      next.remove(store);
    } else if (said.getEpoch() >= epoch && !fence.hasAwaitedFrom()) {
      fence.setAwaitedFrom(log.position());
      next.put(store, said.getEpoch() == epoch ? log.position() : 0);
    }
    if (fence.hasAwaitedFrom() && fence.getServer().isEmpty()) {
      fence.setServer(said.getServer());
    }
    next.computeIfPresent(
        store, (same, before) -> Math.max(before, said.getThrough().getPosition()));
    Positions later =
        Positions.from(fence.getOutOfOrder())
            .plus(
                Positions.range(1, said.getTried().getPosition())
                    .minus(Positions.from(said.getBlocked())))
            .minus(Positions.range(1, next.getOrDefault(store, log.position())));
    set(store, later.isEmpty() ? fence.clearOutOfOrder() : fence.setOutOfOrder(later.toMessage()));
  }

  /** In a recovery. A store that any survivor awaits is awaited until a hub has looked at it. */
  public void learn(String store, LocalFence heard) {
    LocalFence.Builder fence = fenceOf(store).toBuilder();
    fence.setEpoch(Math.max(fence.getEpoch(), heard.getEpoch()));
    if (heard.hasAwaitedFrom() && !fence.hasAwaitedFrom()) {
      fence.setAwaitedFrom(0);
      guarded =
          ImmutableSortedMap.<String, Long>naturalOrder()
              .putAll(guarded)
              .put(store, 0L)
              .buildOrThrow();
    }
    if (heard.hasAwaitedFrom() && fence.getServer().isEmpty()) {
      fence.setServer(heard.getServer());
    }
    set(store, fence);
  }

  private LocalFence fenceOf(String store) {
    return orders.byStore().getOrDefault(store, Directives.getDefaultInstance()).getLocalFence();
  }

  private void set(String store, LocalFence.Builder fence) {
    if (!fence.build().equals(fenceOf(store))) {
      orders.change(store, directives -> directives.setLocalFence(fence));
    }
  }
}
