package dev.cenotaph.authority.state;

import dev.cenotaph.authority.state.v1.HostingOrder;
import dev.cenotaph.authority.state.v1.Intent;
import dev.cenotaph.authority.state.v1.Outcome;
import dev.cenotaph.authority.state.v1.Registration;
import dev.cenotaph.core.FenceLog;
import dev.cenotaph.core.Positions;
import dev.cenotaph.protocol.v1.Hosting;

/** Moves a hosted store to a hub, and dates the rows that it had when it joined. */
record HostingOrders(DirectiveLedger orders, Events events, FenceLog log) {
  Outcome.Builder apply(HostingOrder order, Registry registry, Intent intent) {
    Registration store = registry.store(order.getStore());
    if (store == null || store.hasRetired() || !store.hasHosting()) {
      return FenceState.conflict("The hubs serve no store named " + order.getStore());
    }
    return switch (order.getKindCase()) {
      case HUB -> move(order, registry, intent);
      case OLD_ROWS -> date(order, order.getOldRows(), store.getHosting(), intent);
      case NEW_ROWS -> date(order, order.getNewRows(), store.getHosting(), intent);
      case KIND_NOT_SET -> throw FenceState.fromLaterRelease();
    };
  }

  private Outcome.Builder move(HostingOrder order, Registry registry, Intent intent) {
    if (registry.membersOn(order.getHub()).stream().noneMatch(node -> node.store().getHubs())) {
      return FenceState.conflict("No hub is named " + order.getHub());
    }
    orders.change(order.getStore(), directives -> directives.setHub(order.getHub()));
    events.add(
        Events.of("store_moved", intent)
            .setStore(order.getStore())
            .putDetails("hub", order.getHub()));
    return Outcome.newBuilder();
  }

  /** The answer is kept under the subject's latest erasure, and holds for its earlier ones too. */
  private Outcome.Builder date(HostingOrder order, long position, Hosting hosting, Intent intent) {
    if (position < 1 || position > log.position()) {
      return FenceState.conflict("No erasure has this id");
    }
    String subject = log.get(position).getSubject();
    long[] history = log.history(subject);
    if (history.length % 2 == 1 || history[history.length - 1] > hosting.getJoinedAt()) {
      return FenceState.conflict(
          "Only a subject that was reopened before %s joined has rows of unknown age there"
              .formatted(order.getStore()));
    }
    Positions erasure = Positions.of(history[history.length - 2]);
    Positions old = order.hasOldRows() ? erasure : Positions.NONE;
    orders.change(
        order.getStore(),
        next ->
            next.setOldRows(Positions.from(next.getOldRows()).minus(erasure).plus(old).toMessage())
                .setNewRows(Positions.from(next.getNewRows()).plus(erasure).minus(old).toMessage())
                .setRetries(next.getRetries() + 1));
    events.add(
        Events.of("reopened_rows_declared", intent)
            .setStore(order.getStore())
            .setSubject(subject)
            .putDetails("erasure_id", events.erasureId(position))
            .putDetails("rows", order.hasOldRows() ? "old" : "new")
            .putDetails("reason", order.getReason()));
    return Outcome.newBuilder();
  }
}
