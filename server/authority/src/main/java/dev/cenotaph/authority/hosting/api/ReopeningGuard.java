package dev.cenotaph.authority.hosting.api;

import dev.cenotaph.authority.fences.Act;
import dev.cenotaph.authority.service.Authority;
import dev.cenotaph.authority.service.ConflictException;
import dev.cenotaph.authority.service.ReopeningCheck;
import dev.cenotaph.authority.service.Requester;
import dev.cenotaph.authority.state.View;
import dev.cenotaph.authority.stores.api.RegisteredStores;
import dev.cenotaph.protocol.StoreLevel;
import dev.cenotaph.protocol.v1.Erasure;
import dev.cenotaph.protocol.v1.RetainedRows;
import dev.cenotaph.protocol.v1.SubjectChange;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Refuses a reopening that would pass erased rows off as new. A service's kept rows carry no
 * generation, and neither does a late write to a counted store, so both are counted again.
 */
public record ReopeningGuard(Authority authority, RegisteredStores stores)
    implements ReopeningCheck {
  private static final Duration PATIENCE = Duration.ofSeconds(12);

  /** A fenced service that is down delays a reopening by this much, and its record then stands. */
  private static final Duration PATIENCE_IF_FENCED = Duration.ofSeconds(2);

  private record Doubts(List<String> keeping, List<String> counted, List<String> fenced) {
    static final Doubts NONE = new Doubts(List.of(), List.of(), List.of());
  }

  private record Refusal(String why, boolean foundRows) {}

  @Override
  public CompletableFuture<?> check(SubjectChange change, Requester caller, boolean repeatsLost) {
    return authority
        .controls()
        .read(view -> doubts(view, change))
        .thenCompose(
            doubts -> {
              if (!doubts.keeping.isEmpty() && !repeatsLost) {
                throw new ConflictException(keepsRows(String.join(", ", doubts.keeping)));
              }
              return countAgain(
                  change.getSubject(), doubts.counted, repeatsLost ? List.of() : doubts.fenced);
            })
        .thenCompose(
            refusal ->
                refusal.isEmpty()
                    ? CompletableFuture.completedFuture(null)
                    : refuse(change, caller, refusal.get()));
  }

  /**
   * The state machine answers a repeat, and a store that is pending has yet to count anyway. While
   * the stores are closed, a lost reopening must be repeated before they sweep its new rows.
   */
  private static Doubts doubts(View view, SubjectChange change) {
    if (!stands(view, change) || view.controls().holds().storesClosed().isPresent()) {
      return Doubts.NONE;
    }
    List<Act> history = view.history(change.getSubject());
    Erasure erasure = view.erasure(history.get(history.size() - 1).position()).orElseThrow();
    return new Doubts(
        erasure.getRetainedList().stream()
            .map(RetainedRows::getStore)
            .filter(store -> view.hosting(store).isPresent() && !view.isRetired(store))
            .distinct()
            .toList(),
        view.storesInService().stream()
            .filter(store -> !erasure.getPendingStoresList().contains(store))
            .filter(
                store ->
                    view.hosting(store).map(StoreLevel::of).equals(Optional.of(StoreLevel.COUNTED)))
            .toList(),
        view.fencedServices().stream()
            .filter(store -> !erasure.getPendingStoresList().contains(store))
            .toList());
  }

  private static boolean stands(View view, SubjectChange change) {
    var now = view.subject(change.getSubject());
    return now.getErased() && now.getGeneration() == change.getExpectedGeneration();
  }

  private CompletableFuture<Optional<Refusal>> countAgain(
      String subject, List<String> counted, List<String> fenced) {
    List<CompletableFuture<Optional<Refusal>>> each =
        Stream.concat(
                counted.stream().map(store -> countAgain(subject, store)),
                fenced.stream().map(store -> countKeptRows(subject, store)))
            .toList();
    return CompletableFuture.allOf(each.toArray(CompletableFuture<?>[]::new))
        .thenApply(done -> each.stream().flatMap(one -> one.join().stream()).findFirst());
  }

  private static String keepsRows(String stores) {
    return stores
        + " keeps rows of the subject, and could not tell them from new ones. Give the person a new subject id. Or have those rows deleted, run cenotaph recheck, and reopen once the erasure is complete";
  }

  private CompletableFuture<Optional<Refusal>> countKeptRows(String subject, String store) {
    return stores
        .ask(store, reader -> reader.preview(subject, PATIENCE_IF_FENCED))
        .handle(
            (count, failure) ->
                failure == null
                        && count.getPreview().getTablesList().stream()
                            .anyMatch(table -> table.getKept() > 0)
                    ? Optional.of(new Refusal(keepsRows(store), /* foundRows= */ true))
                    : Optional.empty());
  }

  private CompletableFuture<Optional<Refusal>> countAgain(String subject, String store) {
    return stores
        .ask(store, reader -> reader.preview(subject, PATIENCE))
        .handle(
            (count, failure) -> {
              if (failure != null) {
                return Optional.of(
                    new Refusal(
                        "%s gave no count (%s), and has no fence, so erased rows may have come back. Reopen once it answers, or retire it"
                            .formatted(store, RegisteredStores.explain(failure)),
                        /* foundRows= */ false));
              }
              return count.getRows() == 0
                  ? Optional.empty()
                  : Optional.of(
                      new Refusal(
                          "Rows of the subject have come back in %s since the erasure, and are being deleted. Reopen once it is settled again"
                              .formatted(store),
                          /* foundRows= */ true));
            });
  }

  /** Another sending of this reopening may have passed meanwhile, and the rows are then new. */
  private CompletableFuture<Object> refuse(
      SubjectChange change, Requester caller, Refusal refusal) {
    return authority
        .controls()
        .read(view -> stands(view, change))
        .thenCompose(
            stands -> {
              if (!stands) {
                return CompletableFuture.completedFuture(null);
              }
              CompletableFuture<?> ordered =
                  refusal.foundRows
                      ? authority
                          .custodian()
                          .recheck(
                              change.getSubject(), Duration.ZERO, Requester.named(caller.name()))
                      : CompletableFuture.completedFuture(null);
              return ordered.thenApply(
                  done -> {
                    throw new ConflictException(refusal.why);
                  });
            });
  }
}
