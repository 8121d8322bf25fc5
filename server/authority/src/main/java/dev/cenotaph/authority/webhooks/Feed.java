package dev.cenotaph.authority.webhooks;

import dev.cenotaph.authority.state.v1.Deliveries;
import dev.cenotaph.core.Positions;
import dev.cenotaph.protocol.v1.PositionSet;
import java.util.function.BiConsumer;
import java.util.function.Function;

/** A numbered sequence from which messages are made. */
enum Feed {
  EVENTS(Deliveries::getEvents, Deliveries.Builder::setEvents),
  LAPSES(Deliveries::getLapses, Deliveries.Builder::setLapses),
  ACKNOWLEDGED(Deliveries::getAcknowledged, Deliveries.Builder::setAcknowledged),
  COMPLETED(Deliveries::getCompleted, Deliveries.Builder::setCompleted),
  REVERSALS(Deliveries::getReversals, Deliveries.Builder::setReversals);

  @SuppressWarnings("ImmutableEnumChecker") // A method reference has no state.
  private final Function<Deliveries, PositionSet> getter;

  @SuppressWarnings("ImmutableEnumChecker")
  private final BiConsumer<Deliveries.Builder, PositionSet> setter;

  Feed(
      Function<Deliveries, PositionSet> getter,
      BiConsumer<Deliveries.Builder, PositionSet> setter) {
    this.getter = getter;
    this.setter = setter;
  }

  /** The numbers that need no further delivery to the endpoint. */
  Positions done(Deliveries deliveries) {
    return Positions.from(getter.apply(deliveries));
  }

  /** Only what is new, since the whole can outgrow a command. */
  static Deliveries beyond(Deliveries saved, Deliveries now) {
    Deliveries.Builder more = now.toBuilder().clearOffered();
    for (Feed feed : values()) {
      feed.setter.accept(more, feed.done(now).minus(feed.done(saved)).toMessage());
    }
    return more.build();
  }

  void add(Deliveries.Builder deliveries, Positions more) {
    setter.accept(deliveries, done(deliveries.build()).plus(more).toMessage());
  }
}
