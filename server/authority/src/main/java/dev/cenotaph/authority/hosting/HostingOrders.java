package dev.cenotaph.authority.hosting;

import dev.cenotaph.authority.progress.NodeLedger;
import dev.cenotaph.authority.progress.NodeState;
import dev.cenotaph.authority.progress.Shortfalls;
import dev.cenotaph.authority.state.Events;
import dev.cenotaph.authority.state.FenceState;
import dev.cenotaph.authority.state.v1.HostingOrder;
import dev.cenotaph.authority.state.v1.Intent;
import dev.cenotaph.authority.state.v1.Outcome;
import dev.cenotaph.authority.state.v1.Register;
import dev.cenotaph.authority.state.v1.Registration;
import dev.cenotaph.authority.state.v1.Stamp;
import dev.cenotaph.authority.stores.DirectiveLedger;
import dev.cenotaph.authority.stores.Registry;
import dev.cenotaph.authority.stores.Registry.Member;
import dev.cenotaph.core.FenceLog;
import dev.cenotaph.core.Positions;
import dev.cenotaph.protocol.Generations;
import dev.cenotaph.protocol.StoreLevel;
import dev.cenotaph.protocol.v1.Hosting;
import dev.cenotaph.protocol.v1.Testimony;
import java.util.Optional;
import java.util.function.Consumer;

/** Applies an operator's order for a store that the hubs serve. */
public record HostingOrders(
    DirectiveLedger orders,
    Events events,
    FenceLog log,
    NodeLedger nodes,
    Testimonies testimonies,
    ReopenedRows reopened,
    GuardLedger guards,
    Consumer<Registration> register) {
  public Outcome.Builder apply(HostingOrder order, Registry registry, Stamp stamp) {
    Intent intent = stamp.getIntent();
    Registration store = registry.store(order.getStore());
    if (store == null || (store.hasRetired() && !order.hasAttest()) || !store.hasHosting()) {
      return FenceState.conflict("The hubs serve no store named " + order.getStore());
    }
    Member copy = registry.copiesOf(store).present().get(0);
    return switch (order.getKindCase()) {
      case LEVEL -> raise(copy, StoreLevel.parse(order.getLevel()), intent);
      case ATTEST -> attest(copy, order, stamp);
      case LOCAL_FENCE -> guards.order(store, order.getLocalFence(), events, intent);
      case HUB -> move(order, registry, intent);
      case OLD_ROWS, NEW_ROWS -> reopened.declare(order, copy, intent);
      case KIND_NOT_SET -> throw FenceState.fromLaterRelease();
    };
  }

  /** Every confirmation is withdrawn, so each one that stands was made at the present level. */
  private Outcome.Builder raise(Member copy, StoreLevel level, Intent intent) {
    Registration.Builder store = copy.store().toBuilder();
    StoreLevel before = StoreLevel.of(store.getHosting());
    if (level.isBelow(before)) {
      return FenceState.conflict(
          "%s is %s, and a level is only ever raised".formatted(store.getStore(), before.text()));
    }
    if (level != before) {
      store.getHostingBuilder().setLevel(level.text()).setRaisedAt(log.position()).clearNeeds();
      register.accept(store.build());
      noteLevel(store.getStore(), level, intent);
      nodes.startOver(copy, Shortfalls.RAISED + before.text(), intent.getAtMs());
    }
    return Outcome.newBuilder();
  }

  private void noteLevel(String store, StoreLevel level, Intent intent) {
    events.add(
        Events.of("store_level_set", intent).setStore(store).putDetails("level", level.text()));
  }

  /** It ends the erasure's calls at any level, and is evidence only in an attested store. */
  private Outcome.Builder attest(Member copy, HostingOrder order, Stamp stamp) {
    long position = order.getAttest();
    String reference = order.getReason();
    if (position < 1
        || position > log.position()
        || !Generations.isTombstone(log.get(position).getGeneration())) {
      return FenceState.conflict("No erasure has this id");
    }
    Registration store = copy.store();
    boolean evidence =
        StoreLevel.of(store.getHosting()) == StoreLevel.ATTESTED && !store.hasRetired();
    if (!evidence && !testimonies.callUnderWay(copy.number(), position)) {
      return FenceState.conflict(
          store.getStore()
              + " is no attested store in service, and has no call under way for this erasure");
    }
    Testimony known = testimonies.get(copy.number(), position);
    if (!order.hasCallsSentThrough()
        || known.getOpenCalls() == 0
        || known.getLastCalledIn() <= order.getCallsSentThrough()) {
      testimonies.endCalls(copy.number(), position);
    } else if (!evidence) {
      return FenceState.conflict(
          "A hub has just begun another call to "
              + store.getStore()
              + ". Attest once that has ended");
    }
    if (evidence) {
      if (testimonies.get(copy.number(), position).getReference().isEmpty()) {
        testimonies.attest(copy.number(), position, reference, stamp.getIntent().getBy());
      }
      nodes.attested(copy, position, stamp);
    }
    events.add(
        Events.of("erasure_attested", stamp.getIntent())
            .setStore(store.getStore())
            .setSubject(log.get(position).getSubject())
            .putDetails("erasure_id", events.erasureId(position))
            .putDetails("reference", reference));
    return Outcome.newBuilder();
  }

  /**
   * Registering a hosted store again may make it the directory, add to what it needs, or end the
   * doubt that follows a restore of the directory.
   */
  public Optional<String> amend(
      Register request, Registry registry, Intent intent, boolean strict) {
    Hosting asked = request.getHosting();
    if (!request.hasHosting() || asked.hasJoinedAt()) {
      return Optional.empty();
    }
    for (Registration other : registry.active().toList()) {
      if (asked.getDirectory()
          && other.getHosting().getDirectory()
          && !other.getStore().equals(request.getStore())) {
        return Optional.of(other.getStore() + " is the directory already");
      }
    }
    Registration known = registry.store(request.getStore());
    if (known == null && StoreLevel.of(asked) != StoreLevel.FENCED) {
      noteLevel(request.getStore(), StoreLevel.of(asked), intent);
    }
    if (known == null || known.hasRetired() || !known.hasHosting()) {
      return Optional.empty();
    }
    Hosting before = known.getHosting();

    Hosting after =
        before.toBuilder()
            .setDirectory(before.getDirectory() || asked.getDirectory())
            .addAllNeeds(
                asked.getNeedsList().stream()
                    .filter(kind -> !before.getNeedsList().contains(kind))
                    .toList())
            .build();
    if (strict && after.getDirectory() && !before.getDirectory()) {
      doubtMissingIdentifiers(registry);
    }
    if (asked.getDirectory()) {
      trustDirectory(registry.copiesOf(known).present().get(0), intent);
    }
    if (!after.equals(before)) {
      register.accept(known.toBuilder().setHosting(after).build());
      events.add(
          Events.of("store_amended", intent)
              .setStore(known.getStore())
              .putDetails("directory", Boolean.toString(after.getDirectory()))
              .putDetails("needs", String.join(",", after.getNeedsList())));
    }
    return Optional.empty();
  }

  private void trustDirectory(Member directory, Intent intent) {
    NodeState node = nodes.get(directory);
    if (node.kept().record().getLacksIdentifiers()) {
      nodes.set(directory, node.keeping(node.kept().record().toBuilder().clearLacksIdentifiers()));
      events.add(
          Events.of("store_amended", intent)
              .setStore(directory.store().getStore())
              .putDetails("identifiers_restored", "true"));
    }
  }

  /**
   * The new directory has been swept with no wait for the stores that need its identifiers. So
   * their open erasures count as called for, and its "no address" settles none of them.
   */
  private void doubtMissingIdentifiers(Registry registry) {
    for (Registration store :
        registry.active().filter(one -> one.getHosting().getNeedsCount() > 0).toList()) {
      Member copy = registry.copiesOf(store).present().get(0);
      Positions.range(store.getHosting().getJoinedAt() + 1, log.position())
          .minus(nodes.get(copy).progress())
          .stream()
          .forEach(position -> doubtNoIdentifiers(testimonies, copy, position));
    }
  }

  /** Makes the erasure count as one for which the store has been called. */
  static void doubtNoIdentifiers(Testimonies testimonies, Member copy, long position) {
    testimonies.edit(
        copy.number(), position, next -> next.setLastCalledIn(Math.max(1, next.getLastCalledIn())));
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
}
