package dev.cenotaph.authority.webhooks;

import dev.cenotaph.authority.fences.Catalog;
import dev.cenotaph.authority.fences.Catalog.Entry;
import dev.cenotaph.authority.fences.ErasureIds;
import dev.cenotaph.authority.fences.ErasureState;
import dev.cenotaph.authority.state.View;
import dev.cenotaph.authority.state.v1.Deliveries;
import dev.cenotaph.authority.state.v1.Reversal;
import dev.cenotaph.core.Positions;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * Finds the erasures that are no longer as an endpoint may have been told. A lapse, a withdrawn
 * confirmation or a new store can turn any number partial at once, so one message names many. It is
 * saved before it is sent, and the next waits for it, so that they arrive in order and unchanged.
 */
final class Reversals {
  private static final int ERASURES_PER_MESSAGE = 1000;

  /**
   * The sequence counts these, because old disks take a message's number back and not the time. It
   * adds the era, whose leap at each recovery outweighs a clock that is three centuries behind.
   */
  private static final long SEQUENCE_TICK_MS = 10;

  /** Where the next search goes on. Searches take turns over a longer backlog. */
  private volatile long after;

  static Message message(Reversal reversal, ErasureIds ids) {
    String back = reversal.getToSettled() ? "erasures.settled_again" : "erasures.complete_again";
    return new Message(
        new Message.Key(Feed.REVERSALS, reversal.getNumber()),
        reversal.getToPartial() ? "erasures.partial_again" : back,
        reversal.getAtMs(),
        Map.of(
            "sequence",
            reversal.getEra() + reversal.getAtMs() / SEQUENCE_TICK_MS,
            "erasure_ids",
            Positions.from(reversal.getErasures()).stream().mapToObj(ids::textAt).toList()));
  }

  /** The reversal that follows the last, which the endpoint has accepted. */
  Optional<Reversal> next(View view, Deliveries done) {
    Catalog catalog = view.catalog();
    Positions partial = Positions.from(done.getReversal().getPartial());
    Positions unsettled = catalog.unsettled();
    Positions settled = partial.minus(unsettled).lowest(ERASURES_PER_MESSAGE);
    Positions left =
        Feed.COMPLETED
            .done(done)
            .plus(Positions.from(done.getOffered()))
            .intersect(unsettled)
            .minus(Positions.range(1, after));
    Positions open = left.lowest(ERASURES_PER_MESSAGE);
    Positions turned = ids(catalog, open.minus(partial), entry -> !catalog.awaitsNoStore(entry));
    Positions back =
        settled
            .plus(ids(catalog, open.intersect(partial), catalog::awaitsNoStore))
            .lowest(ERASURES_PER_MESSAGE);
    after = open.equals(left) ? 0 : open.last();
    if (turned.isEmpty() && back.isEmpty()) {
      return Optional.empty();
    }
    boolean toPartial = !turned.isEmpty();
    Positions onlySettled =
        ids(catalog, back, entry -> catalog.stateOf(entry) == ErasureState.SETTLED);
    back = onlySettled.isEmpty() ? back : onlySettled;
    return Optional.of(
        Reversal.newBuilder()
            .setNumber(done.getReversal().getNumber() + 1)
            .setAtMs(
                Math.max(
                    System.currentTimeMillis(), done.getReversal().getAtMs() + SEQUENCE_TICK_MS))
            .setEra(view.controls().saved().getRecoveredIn())
            .setToPartial(toPartial)
            .setToSettled(!toPartial && !onlySettled.isEmpty())
            .setErasures((toPartial ? turned : back).toMessage())
            .setPartial((toPartial ? partial.plus(turned) : partial.minus(back)).toMessage())
            .build());
  }

  private static Positions ids(Catalog catalog, Positions among, Predicate<Entry> wanted) {
    return Positions.of(
        catalog.entries(among).stream().filter(wanted).mapToLong(Entry::id).toArray());
  }
}
