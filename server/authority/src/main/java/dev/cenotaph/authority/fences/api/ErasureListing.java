package dev.cenotaph.authority.fences.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.google.common.base.Strings;
import com.google.common.collect.Lists;
import dev.cenotaph.authority.api.Calls;
import dev.cenotaph.authority.fences.Catalog;
import dev.cenotaph.authority.fences.Catalog.Entry;
import dev.cenotaph.authority.fences.ErasureState;
import dev.cenotaph.authority.fences.PartialCensus;
import dev.cenotaph.authority.hosting.SettledCensus;
import dev.cenotaph.authority.progress.api.RetainedView;
import dev.cenotaph.authority.requests.BrakeBook;
import dev.cenotaph.authority.requests.HoldBook;
import dev.cenotaph.authority.requests.RequestCensus;
import dev.cenotaph.authority.requests.RequestTerms;
import dev.cenotaph.authority.service.Controls;
import dev.cenotaph.authority.state.ControlView;
import dev.cenotaph.authority.state.View;
import dev.cenotaph.authority.state.v1.HeldRequest;
import dev.cenotaph.authority.state.v1.Hold;
import dev.cenotaph.authority.stores.api.WrittenOffView;
import dev.cenotaph.core.Positions;
import dev.cenotaph.http.Bodies;
import dev.cenotaph.http.Listing;
import dev.cenotaph.protocol.v1.Erasure;
import io.javalin.http.Context;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Lists and counts requests and erasures. Each read looks at a bounded stretch, because all
 * look-ups of a node share a few threads.
 *
 * <p>A cursor is the highest request number and the highest position that are still to be listed.
 */
final class ErasureListing {
  private static final int STRETCH = 8192;
  private static final int STRETCHES_PER_PAGE = 16;

  private final Controls controls;
  private final PartialCensus census = new PartialCensus();
  private final SettledCensus settledCensus = new SettledCensus();
  private final RequestCensus requestCensus = new RequestCensus();

  record Item(
      String id,
      String subject,
      @Nullable Long generation,
      ErasureState state,
      List<String> pendingStores,
      List<String> weakerStores,
      String requestedBy,
      @Nullable String requestedAt,
      @Nullable String ticket,
      @Nullable String dueAt,
      boolean atRisk,
      boolean late,
      List<String> holdReasons,
      @Nullable String batchId,
      List<String> unconfirmedStores,
      boolean nothingFound,
      @Nullable String reopenedAt,
      List<RetainedView> retained,
      List<WrittenOffView> writtenOffDisks,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean awaitsGuards) {}

  /** {@code retained} are those of the settled ones that wait only for kept rows. */
  record Counts(
      long partial,
      long settled,
      long complete,
      long held,
      long waiting,
      long cancelled,
      long atRisk,
      long retained) {}

  /** What is left to list, and what has been found. */
  private record Search(long request, long position, List<Item> items) {
    boolean over() {
      return request == 0 && position == 0;
    }
  }

  ErasureListing(Controls controls) {
    this.controls = controls;
  }

  void list(Context context) {
    ErasureFilter filter = ErasureFilter.of(context);
    int limit = Calls.limit(context);
    long[] cursor = Calls.cursor(context, 2);
    Search search = new Search(cursor[0], cursor[1], List.of());
    if (search.over()) {
      search = read(view -> new Search(lastRequest(view), view.position(), List.of()));
    }
    List<Item> items = new ArrayList<>();
    for (int i = 0; i < STRETCHES_PER_PAGE && items.size() < limit && !search.over(); i++) {
      Search from = search;
      int wanted = limit - items.size();
      int stretch = i == 0 ? wanted : STRETCH;
      search =
          read(
              view ->
                  from.request > 0
                      ? requests(view, filter, from, wanted)
                      : erasures(view, filter, from.position, wanted, stretch));
      items.addAll(search.items);
    }
    String next = search.over() ? null : search.request + "-" + search.position;
    Bodies.write(context, new Listing<>(items, next));
  }

  void count(Context context) {
    Calls.allowParameters(context);
    long nowMs = System.currentTimeMillis();
    PartialCensus.Tally partial = census.count(this::readState, nowMs);
    long erasures = read(view -> view.catalog().count());
    long retained = Math.max(0, read(view -> view.catalog().retainedCount()) - partial.retained());
    long finished = erasures - partial.partial() - retained;
    long settled =
        read(view -> view.catalog().allFenced())
            ? Math.min(finished, settledCensus.count(this::readState))
            : finished;
    ControlView now = read(View::controls);
    HoldBook.Numbers requests = now.holds().numbers();
    long waiting = ErasureState.waiting(now).size();
    Bodies.write(
        context,
        new Counts(
            partial.partial(),
            settled + retained,
            finished - settled,
            requests.waiting().size() - waiting,
            waiting,
            requests.cancelled().size(),
            partial.atRisk() + requestCensus.atRisk(this::readState, nowMs),
            retained));
  }

  private static Search requests(View view, ErasureFilter filter, Search from, int wanted) {
    HoldBook book = view.controls().holds();
    Positions waiting = ErasureState.waiting(view.controls());
    Positions left = filter.requests(book, waiting).intersect(Positions.range(1, from.request));
    List<Item> items = new ArrayList<>();
    long next = 0;
    long[] numbers = left.highest(STRETCH).stream().toArray();
    for (int i = numbers.length - 1; i >= 0 && items.size() < wanted; i--) {
      HeldRequest request = book.request(numbers[i]).orElseThrow();
      ErasureState state = ErasureState.of(request, waiting);
      if (filter.matches(state, false, request.getAtMs(), request.getDueAtMs())) {
        items.add(item(request, state, book));
      }
      next = numbers[i] - 1;
    }
    return new Search(left.intersect(Positions.range(1, next)).last(), from.position, items);
  }

  private static Search erasures(
      View view, ErasureFilter filter, long through, int wanted, int most) {
    Catalog catalog = view.catalog();
    long guardedThrough = view.guardedThrough();
    Positions left = filter.positions(catalog, through, most);
    Positions stretch =
        filter.ticket().isEmpty()
            ? left.highest(most)
            : catalog.under(filter.ticket(), left.last(), most);
    long next = stretch.size() < most ? 0 : stretch.lowest(1).last() - 1;
    List<Item> items = new ArrayList<>();
    for (Entry entry : Lists.reverse(catalog.entries(stretch.intersect(left)))) {
      ErasureState state = catalog.stateOf(entry);
      boolean retained = state == ErasureState.SETTLED && catalog.isRetained(entry.id());
      if (filter.matches(
          state, retained, catalog.requestedAtMs(entry), RequestTerms.dueAtMs(entry.intent()))) {
        if (items.size() == wanted) {
          next = entry.id();
          break;
        }
        items.add(item(entry, catalog, entry.id() > guardedThrough));
      }
    }
    return new Search(0, left.intersect(Positions.range(1, next)).last(), items);
  }

  private static Item item(Entry entry, Catalog catalog, boolean awaitsGuards) {
    long dueAtMs = RequestTerms.knownDueAtMs(entry.intent());
    Erasure erasure = catalog.summary(entry);
    return new Item(
        catalog.ids().textAt(entry.id()),
        entry.subject(),
        entry.generation(),
        ErasureState.of(erasure),
        erasure.getPendingStoresList(),
        erasure.getWeakerStoresList(),
        entry.intent().getBy(),
        Calls.time(erasure.getRequestedAtMs()),
        Strings.emptyToNull(entry.intent().getTicket()),
        Calls.time(dueAtMs),
        ErasureView.atRisk(erasure, entry.intent()),
        ErasureView.late(catalog, entry),
        List.of(),
        null,
        erasure.getUnconfirmedStoresList(),
        erasure.getNothingFound(),
        Calls.time(erasure.getReopenedAtMs()),
        RetainedView.of(erasure),
        WrittenOffView.of(erasure.getWrittenOffDisksList()),
        awaitsGuards);
  }

  private static Item item(HeldRequest request, ErasureState state, HoldBook book) {
    return new Item(
        HoldBook.requestId(request.getNumber()),
        request.getSubject(),
        null,
        state,
        List.of(),
        List.of(),
        request.getBy(),
        Calls.time(request.getAtMs()),
        Strings.emptyToNull(request.getTicket()),
        Calls.time(request.getDueAtMs()),
        state.atRisk(request.getDueAtMs()),
        false,
        state != ErasureState.CANCELLED
            ? book.activeOn(request.getSubject()).stream().map(Hold::getReason).toList()
            : List.of(),
        request.getBatch() == 0 ? null : BrakeBook.batchId(request.getBatch()),
        List.of(),
        false,
        null,
        List.of(),
        List.of(),
        false);
  }

  private static long lastRequest(View view) {
    return view.controls().holds().numbers().requests();
  }

  private <T> Optional<T> readState(Function<View, T> reader) {
    return Optional.of(read(reader));
  }

  private <T> T read(Function<View, T> reader) {
    return Calls.await(controls.read(reader));
  }
}
