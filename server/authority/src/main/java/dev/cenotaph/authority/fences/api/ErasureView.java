package dev.cenotaph.authority.fences.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.google.common.base.Strings;
import dev.cenotaph.authority.api.Calls;
import dev.cenotaph.authority.fences.Catalog;
import dev.cenotaph.authority.fences.Catalog.Entry;
import dev.cenotaph.authority.fences.ErasureState;
import dev.cenotaph.authority.progress.api.RetainedView;
import dev.cenotaph.authority.requests.HoldBook;
import dev.cenotaph.authority.requests.RequestTerms;
import dev.cenotaph.authority.requests.api.BatchView;
import dev.cenotaph.authority.requests.api.HoldView;
import dev.cenotaph.authority.state.View;
import dev.cenotaph.authority.state.v1.HeldRequest;
import dev.cenotaph.authority.state.v1.Intent;
import dev.cenotaph.authority.stores.api.WrittenOffView;
import dev.cenotaph.core.Positions;
import dev.cenotaph.protocol.v1.Erasure;
import dev.cenotaph.protocol.v1.RetainedRows;
import dev.cenotaph.protocol.v1.StoreProgress;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * An erasure, or a request that a hold or the brakes have kept from becoming one, as the HTTP API
 * shows it.
 *
 * @param generation null unless there is a tombstone
 * @param awaitedStores services with a local fence that lack its guard, so it is not acknowledged
 * @param weakerStores those that have confirmed with less than a fenced count
 * @param firstAnsweredAt when it was first complete or settled
 * @param firstCompletedAt it stays when a lapse or a new store makes the erasure partial again
 * @param unconfirmedStores retired without confirming, and so never checked
 * @param nothingFound no store that was checked held a row
 * @param writtenOffDisks those that had not purged it, which nothing waits for
 * @param requestId the id that the request had while it waited
 * @param batch the last in which the brakes kept it waiting
 * @param repeated another call asked for the subject while this request, which has no tombstone,
 *     waited
 * @param otherRequestIds of the subject's other requests that wait, if this has no tombstone
 */
public record ErasureView(
    String id,
    String subject,
    @Nullable Long generation,
    ErasureState state,
    List<String> pendingStores,
    List<String> pendingNodes,
    List<String> awaitedStores,
    List<String> weakerStores,
    Map<String, Progress> stores,
    String requestedBy,
    @Nullable String requestedAt,
    @Nullable String ticket,
    @Nullable String dueAt,
    boolean atRisk,
    boolean late,
    @Nullable String requestId,
    @Nullable BatchView batch,
    List<HoldView> holds,
    boolean repeated,
    List<String> otherRequestIds,
    @Nullable String cancelledBy,
    @Nullable String cancelledAt,
    @Nullable String firstAnsweredAt,
    @Nullable String firstCompletedAt,
    List<String> unconfirmedStores,
    boolean nothingFound,
    @Nullable String reopenedAt,
    @Nullable String reopenedBy,
    List<RetainedView> retained,
    List<WrittenOffView> writtenOffDisks) {

  /** {@code retired} says that the store is no longer waited for, which is no confirmation. */
  record Progress(
      long rowsRemoved,
      boolean countExact,
      int attempts,
      @Nullable String lastError,
      @Nullable String retryAt,
      @Nullable String verifiedAt,
      @Nullable String purgedAt,
      int lapses,
      boolean retired,
      long rowsKept,
      List<String> storedAs,
      String level,
      boolean waiting,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) String waitingFor,
      boolean notChecked,
      @Nullable String reference,
      @Nullable String attestedBy) {}

  /** Takes either kind of id. That of a held request leads to its erasure once it has started. */
  public static Optional<ErasureView> find(View view, String id) {
    if (!id.matches("h?[0-9]{1,18}")) {
      return Optional.empty();
    }
    if (!id.startsWith("h")) {
      return find(view, view.ids().positionOf(Long.parseLong(id)));
    }
    HoldBook book = view.controls().holds();
    return book.request(HoldBook.requestNumber(id))
        .flatMap(
            request ->
                request.getErasureId() == 0
                    ? Optional.of(of(request, view))
                    : find(view, request.getErasureId()));
  }

  /**
   * An erasure that waits only for kept rows has removed all that it is allowed to, and so is never
   * late.
   */
  static boolean atRisk(Erasure erasure, Intent intent) {
    return erasure.getPendingStoresCount() > 0
        && ErasureState.PARTIAL.atRisk(RequestTerms.dueAtMs(intent));
  }

  /** Whether a store was still awaited at the due date, though none has been at some time since. */
  static boolean late(Catalog catalog, Entry entry) {
    long dueAtMs = RequestTerms.deadlineMs(entry.intent());
    return dueAtMs != 0
        && dueAtMs < System.currentTimeMillis()
        && catalog.firstAnsweredAtMs(entry) > dueAtMs;
  }

  /** See {@link Catalog#describeNew}. */
  static ErasureView ofNew(View view, long id) {
    Entry entry = view.catalog().entries(Positions.of(view.ids().positionOf(id))).get(0);
    return of(view.catalog().describeNew(entry), view, entry);
  }

  private static Optional<ErasureView> find(View view, long position) {
    return view.erasure(position)
        .map(erasure -> of(erasure, view, view.catalog().entries(Positions.of(position)).get(0)));
  }

  private static ErasureView of(Erasure erasure, View view, Entry entry) {
    Catalog catalog = view.catalog();
    Intent intent = entry.intent();
    Map<String, Progress> stores = new TreeMap<>();
    erasure.getStoresMap().forEach((name, progress) -> stores.put(name, progress(progress)));
    ErasureState state = ErasureState.of(erasure);
    return new ErasureView(
        catalog.ids().textAt(entry.id()),
        erasure.getSubject(),
        erasure.getGeneration(),
        state,
        erasure.getPendingStoresList(),
        erasure.getPendingNodesList(),
        view.awaitedGuards(entry.id()),
        erasure.getWeakerStoresList(),
        stores,
        erasure.getRequestedBy(),
        Calls.time(erasure.getRequestedAtMs()),
        Strings.emptyToNull(intent.getTicket()),
        Calls.time(RequestTerms.knownDueAtMs(intent)),
        atRisk(erasure, intent),
        late(catalog, entry),
        intent.getRequest() == 0 ? null : HoldBook.requestId(intent.getRequest()),
        view.controls()
            .holds()
            .request(intent.getRequest())
            .flatMap(request -> BatchView.find(view, request.getBatch()))
            .orElse(null),
        erasure.getRetainedList().stream().anyMatch(RetainedRows::getHeld)
            ? holdsOn(entry.subject(), view)
            : List.of(),
        false,
        List.of(),
        null,
        null,
        Calls.time(erasure.getFirstAnsweredAtMs()),
        Calls.time(erasure.getFirstCompletedAtMs()),
        erasure.getUnconfirmedStoresList(),
        erasure.getNothingFound(),
        Calls.time(erasure.getReopenedAtMs()),
        Strings.emptyToNull(erasure.getReopenedBy()),
        RetainedView.of(erasure),
        WrittenOffView.of(erasure.getWrittenOffDisksList()));
  }

  private static ErasureView of(HeldRequest request, View view) {
    String id = HoldBook.requestId(request.getNumber());
    ErasureState state = ErasureState.of(request, ErasureState.waiting(view.controls()));
    return new ErasureView(
        id,
        request.getSubject(),
        null,
        state,
        List.of(),
        List.of(),
        List.of(),
        List.of(),
        Map.of(),
        request.getBy(),
        Calls.time(request.getAtMs()),
        Strings.emptyToNull(request.getTicket()),
        Calls.time(request.getDueAtMs()),
        state.atRisk(request.getDueAtMs()),
        false,
        id,
        BatchView.find(view, request.getBatch()).orElse(null),
        state != ErasureState.CANCELLED ? holdsOn(request.getSubject(), view) : List.of(),
        request.getRepeatedAtMs() != 0,
        view.controls().holds().waitingFor(request.getSubject()).stream()
            .map(other -> HoldBook.requestId(other.getNumber()))
            .filter(other -> !other.equals(id))
            .toList(),
        Strings.emptyToNull(request.getCancelledBy()),
        Calls.time(request.getCancelledAtMs()),
        null,
        null,
        List.of(),
        false,
        null,
        null,
        List.of(),
        List.of());
  }

  private static List<HoldView> holdsOn(String subject, View view) {
    return view.controls().holds().activeOn(subject).stream().map(HoldView::of).toList();
  }

  private static Progress progress(StoreProgress store) {
    return new Progress(
        store.getRowsRemoved(),
        store.getCountExact(),
        store.getAttempts(),
        Strings.emptyToNull(store.getLastError()),
        Calls.time(store.getRetryAtMs()),
        Calls.time(store.getVerifiedAtMs()),
        Calls.time(store.getPurgedAtMs()),
        store.getLapses(),
        store.getRetired(),
        store.getRowsKept(),
        store.getStoredAsList(),
        store.getLevel(),
        store.getTestimony().getWaitingUntilMs() != 0,
        store.getWaitingFor(),
        store.getTestimony().getNotChecked(),
        Strings.emptyToNull(store.getTestimony().getReference()),
        Strings.emptyToNull(store.getTestimony().getAttestedBy()));
  }
}
