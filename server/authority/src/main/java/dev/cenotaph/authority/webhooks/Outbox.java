package dev.cenotaph.authority.webhooks;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import dev.cenotaph.authority.fences.Catalog;
import dev.cenotaph.authority.fences.Catalog.Entry;
import dev.cenotaph.authority.fences.ErasureState;
import dev.cenotaph.authority.progress.api.RetainedView;
import dev.cenotaph.authority.requests.HoldBook;
import dev.cenotaph.authority.state.View;
import dev.cenotaph.authority.state.v1.Deliveries;
import dev.cenotaph.authority.state.v1.Event;
import dev.cenotaph.authority.stores.api.WrittenOffView;
import dev.cenotaph.core.Positions;
import dev.cenotaph.protocol.config.Webhook;
import dev.cenotaph.protocol.v1.Erasure;
import dev.cenotaph.protocol.v1.Lapse;
import dev.cenotaph.protocol.v1.StoreProgress;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Stream;

/** Works out, from one view, the next messages to send to an endpoint. */
final class Outbox {
  /** Open erasures looked at in one round. The rounds take turns over a longer backlog. */
  private static final int OPEN_PER_ROUND = 2048;

  private static final int EARLIER_PER_ROUND = 16_384;

  private static final Map<String, String> EVENT_TYPES =
      Map.of(
          "erasure_held",
          "erasure.held",
          "erasure_delayed",
          "erasure.delayed",
          "erasure_cancelled",
          "erasure.cancelled",
          "erasure_joined",
          "erasure.joined",
          "store_level_set",
          "store.level_set",
          "alert_raised",
          "alert.raised",
          "alert_cleared",
          "alert.cleared",
          "disk_written_off",
          "disk.written_off");

  /**
   * The work of one round.
   *
   * @param passed the numbers looked at that need no message
   * @param turn where the next round goes on looking at open erasures
   */
  record Round(List<Message> messages, Deliveries passed, long turn) {}

  private final View view;
  private final Catalog catalog;
  private final Webhook endpoint;
  private final Deliveries done;
  private final List<Message> messages = new ArrayList<>();
  private final Deliveries.Builder passed;

  Outbox(View view, Webhook endpoint) {
    this.view = view;
    this.endpoint = endpoint;
    catalog = view.catalog();
    done = view.controls().deliveries(endpoint.name());
    passed = done.toBuilder();
    if (done.getEndpoint().isEmpty()) {
      passed
          .setEndpoint(endpoint.name())
          .setFirstFences(view.position())
          .setFirstEvents(view.controls().saved().getEvents())
          .setFirstLapses(view.lapseCount());
    }
  }

  /** An upper bound on the number of messages that are due now. */
  long backlog() {
    return Stream.of(Feed.values())
        .map(feed -> feed == Feed.COMPLETED ? owed(feed).minus(catalog.unsettled()) : owed(feed))
        .mapToLong(Positions::size)
        .sum();
  }

  /** The next round, which leaves out the messages that are resting after a failure. */
  Round next(Map<Feed, Retries.Share> shares, long turn, Reversals reversals) {
    Function<Feed, Retries.Share> share = feed -> requireNonNull(shares.get(feed));
    Function<Feed, Positions> due = feed -> owed(feed).minus(share.apply(feed).resting());
    Positions events = share.apply(Feed.EVENTS).choose(owed(Feed.EVENTS));
    offer(Feed.EVENTS, events, view.controls().events(events).stream().flatMap(this::of));
    Positions lapses = share.apply(Feed.LAPSES).choose(owed(Feed.LAPSES));
    offer(
        Feed.LAPSES,
        lapses,
        lapses.stream()
            .mapToObj(number -> view.lapses(number - 1, 1).get(0))
            .filter(
                lapse -> isNews(lapse.getNumber(), passed.getFirstLapses(), lapse.getFoundAtMs()))
            .map(this::of));
    // An erasure's completion is sent only after the endpoint has accepted the message about its
    // acknowledgement.
    Positions told = due.apply(Feed.COMPLETED).intersect(Feed.ACKNOWLEDGED.done(done));
    Positions unsorted = passOverEarlier();
    Positions fences =
        share.apply(Feed.ACKNOWLEDGED).choose(owed(Feed.ACKNOWLEDGED).minus(unsorted));
    offer(Feed.ACKNOWLEDGED, fences, catalog.entries(fences).stream().map(this::acknowledged));
    long nextTurn = offerCompleted(told, turn, share.apply(Feed.COMPLETED));
    if (owed(Feed.REVERSALS).isEmpty()) {
      reversals.next(view, done).ifPresent(passed::setReversal);
    } else if (!due.apply(Feed.REVERSALS).isEmpty()) {
      messages.add(Reversals.message(done.getReversal(), view.ids()));
    }
    return new Round(List.copyOf(messages), passed.build(), nextTurn);
  }

  /**
   * Passes over some more of the erasures that predate the endpoint, but for the completions that
   * do not. Gives those that have yet to be looked at.
   */
  private Positions passOverEarlier() {
    Positions left = owed(Feed.ACKNOWLEDGED).intersect(Positions.range(1, passed.getFirstFences()));
    Positions next = left.lowest(EARLIER_PER_ROUND);
    Positions earlier =
        next.minus(
            Positions.of(
                catalog
                    .entries(catalog.mayDateFrom(next, endpoint.sinceMs(), Long.MAX_VALUE))
                    .stream()
                    .filter(entry -> entry.intent().getAtMs() >= endpoint.sinceMs())
                    .mapToLong(Entry::id)
                    .toArray()));
    if (!earlier.isEmpty()) {
      Feed.ACKNOWLEDGED.add(passed, earlier);
      Feed.COMPLETED.add(
          passed, earlier.minus(catalog.mayHaveBeenOpen(earlier, endpoint.sinceMs())));
    }
    return left.minus(next);
  }

  private long offerCompleted(Positions told, long turn, Retries.Share share) {
    Positions unsettled = catalog.unsettled();
    Positions waiting = told.intersect(unsettled).minus(Positions.range(1, turn));
    Positions open = waiting.lowest(OPEN_PER_ROUND);
    long[] complete =
        catalog.entries(open).stream()
            .filter(catalog::awaitsNoStore)
            .mapToLong(Entry::id)
            .toArray();
    Positions ready = share.choose(told.minus(unsettled).plus(Positions.of(complete)));
    offer(Feed.COMPLETED, ready, catalog.entries(ready).stream().flatMap(this::completedIfNews));
    return open.equals(waiting) ? 0 : open.last();
  }

  /** A message has the stores' times, and their clocks may be behind. */
  private Stream<Message> completedIfNews(Entry entry) {
    Message message = completed(entry);
    return isNews(entry.id(), passed.getFirstFences(), message.atMs())
            || catalog.awaitedReceiptUntil(entry, endpoint.sinceMs())
        ? Stream.of(message)
        : Stream.empty();
  }

  private boolean isNews(Event event) {
    return isNews(event.getNumber(), passed.getFirstEvents(), event.getAtMs());
  }

  private boolean isNews(long number, long countAtFirst, long atMs) {
    return number > countAtFirst || atMs >= endpoint.sinceMs();
  }

  private void offer(Feed feed, Positions lookedAt, Stream<Message> found) {
    List<Message> made = found.toList();
    messages.addAll(made);
    long[] numbers = made.stream().mapToLong(message -> message.key().number()).toArray();
    feed.add(passed, lookedAt.minus(Positions.of(numbers)));
  }

  private Positions owed(Feed feed) {
    long last =
        switch (feed) {
          case EVENTS -> view.controls().saved().getEvents();
          case LAPSES -> view.lapseCount();
          case REVERSALS -> done.getReversal().getNumber();
          case ACKNOWLEDGED, COMPLETED -> view.guardedThrough();
        };
    return Positions.range(1, last).minus(feed.done(passed.build()));
  }

  private Stream<Message> of(Event event) {
    if (event.getType().equals("retention_ended")) {
      return completedByTime(event);
    }
    String type = EVENT_TYPES.get(event.getType());
    if (type == null || !isNews(event)) {
      return Stream.empty();
    }
    Map<String, Object> data = new HashMap<>(event.getDetailsMap());
    // A hold's reason may be legally privileged, so it is left out. Those who may see it can use
    // the API.
    data.remove("reason");
    if (!event.getType().equals("store_level_set")) {
      data.put("subject", event.getSubject());
    }
    if (!event.getStore().isEmpty()) {
      data.put("store", event.getStore());
    }
    return Stream.of(
        new Message(new Message.Key(Feed.EVENTS, event.getNumber()), type, event.getAtMs(), data));
  }

  /**
   * The completions' own feed tells of this one, unless it has already told that it is retained.
   */
  private Stream<Message> completedByTime(Event event) {
    long id = view.ids().positionOf(Long.parseLong(event.getDetailsOrThrow("erasure_id")));
    Entry entry = catalog.entries(Positions.of(id)).get(0);
    if (!isNews(event)
        || !catalog.awaitsNoStore(entry)
        || !Feed.COMPLETED.done(passed.build()).contains(id)) {
      return Stream.empty();
    }
    Erasure erasure = catalog.describe(entry);
    long firstAtMs = erasure.getFirstCompletedAtMs();
    // Rows that a restore brought back have gone once more.
    boolean repeat =
        event.containsDetails("again") && firstAtMs != 0 && firstAtMs < event.getAtMs();
    if (repeat || erasure.getRetainedCount() > 0) {
      return Stream.empty();
    }
    Message message = completed(entry);
    return Stream.of(
        new Message(
            new Message.Key(Feed.EVENTS, event.getNumber()),
            message.type(),
            message.atMs(),
            message.data()));
  }

  private Message of(Lapse lapse) {
    return new Message(
        new Message.Key(Feed.LAPSES, lapse.getNumber()),
        "erasure.lapsed",
        lapse.getFoundAtMs(),
        Map.of(
            "erasure_id", view.ids().textAt(lapse.getErasureId()),
            "subject", view.fences(lapse.getErasureId() - 1, 1).get(0).getSubject(),
            "store", lapse.getStore(),
            "rows", lapse.getRows()));
  }

  private Message acknowledged(Entry entry) {
    Message.Key key = new Message.Key(Feed.ACKNOWLEDGED, entry.id());
    return new Message(key, "erasure.acknowledged", entry.intent().getAtMs(), data(entry));
  }

  Message completed(Entry entry) {
    Erasure erasure = view.erasure(entry.id()).orElseThrow();
    Map<String, Object> data = data(entry);
    if (erasure.getRetainedCount() > 0) {
      data.put(
          "retained",
          RetainedView.of(erasure).stream()
              .map(
                  kept ->
                      Map.of(
                          "store",
                          kept.store(),
                          "table",
                          kept.table(),
                          "rows",
                          kept.rows(),
                          "until",
                          String.valueOf(kept.until()),
                          "held",
                          kept.held()))
              .toList());
    }
    data.put("unconfirmed_stores", new TreeSet<>(erasure.getUnconfirmedStoresList()));
    data.put("written_off_disks", WrittenOffView.of(erasure.getWrittenOffDisksList()));
    data.put("weaker_stores", new TreeSet<>(erasure.getWeakerStoresList()));
    data.put(
        "levels",
        Maps.toMap(
            erasure.getWeakerStoresList(), store -> erasure.getStoresOrThrow(store).getLevel()));
    data.put("nothing_found", erasure.getNothingFound());
    String finished =
        ErasureState.of(erasure) == ErasureState.COMPLETE ? "erasure.completed" : "erasure.settled";
    long firstAtMs = Math.max(erasure.getFirstAnsweredAtMs(), erasure.getFirstCompletedAtMs());
    long atMs =
        erasure.getStoresMap().values().stream()
            .mapToLong(StoreProgress::getVerifiedAtMs)
            .reduce(Math.max(entry.intent().getAtMs(), firstAtMs), Math::max);
    return new Message(
        new Message.Key(Feed.COMPLETED, entry.id()),
        erasure.getRetainedCount() > 0 ? "erasure.retained" : finished,
        atMs,
        data);
  }

  private Map<String, Object> data(Entry entry) {
    Map<String, Object> data = new HashMap<>();
    data.put("erasure_id", view.ids().textAt(entry.id()));
    data.put("subject", entry.subject());
    data.put("generation", entry.generation());
    if (!entry.intent().getTicket().isEmpty()) {
      data.put("ticket", entry.intent().getTicket());
    }
    if (entry.intent().getRequest() != 0) {
      data.put("request_id", HoldBook.requestId(entry.intent().getRequest()));
    }
    return data;
  }
}
