package dev.cenotaph.hub;

import static java.util.Objects.requireNonNull;

import dev.cenotaph.http.Problem;
import dev.cenotaph.hub.connector.ObjectStore;
import dev.cenotaph.hub.connector.ObjectStore.Folder;
import dev.cenotaph.hub.connector.StoreFailure;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/** Apps' calls to one {@link ObjectStore}. None blocks its caller. Thread-safe. */
final class ObjectCalls {
  private static final int AT_ONCE = 64;

  /** The store's gate. */
  interface Judge {
    CompletableFuture<List<GateCall.Verdict>> judge(List<GateCall.Asked> writes);
  }

  private interface Call<T> {
    T on(ObjectStore store) throws StoreFailure;
  }

  private final MarkedStore.Opener opener;
  private final Judge gate;
  private final Executor threads;
  private final Semaphore room = new Semaphore(AT_ONCE);

  ObjectCalls(MarkedStore.Opener opener, Judge gate, Executor threads) {
    this.opener = opener;
    this.gate = gate;
    this.threads = threads;
  }

  /**
   * The verdict that counts comes after the reservation, so every sweep that could concern this
   * upload finds its object. The one before only keeps an erased subject from getting a
   * placeholder.
   */
  CompletableFuture<ObjectStore.Upload> upload(Folder folder, String name) {
    return judge(folder)
        .thenAccept(ObjectCalls::requireAccepted)
        .thenCompose(live -> run(store -> store.reserve(folder, name)))
        .thenCompose(upload -> judgeReserved(folder, name).thenApply(accepted -> upload));
  }

  CompletableFuture<?> delete(Folder folder, String name) {
    return judge(folder)
        .thenAccept(ObjectCalls::requireAccepted)
        .thenCompose(live -> remove(folder, name));
  }

  CompletableFuture<Optional<String>> tag(Folder folder, String name) {
    return run(store -> store.tag(folder, name));
  }

  CompletableFuture<Optional<ObjectStore.Content>> open(
      Folder folder, String name, String tag, @Nullable String range) {
    return run(store -> store.open(folder, name, tag, range));
  }

  CompletableFuture<ObjectStore.Links> links() {
    return run(ObjectStore::links);
  }

  CompletableFuture<ObjectStore.Listing<String>> names(Folder folder, String cursor) {
    return run(store -> store.names(folder, cursor));
  }

  /** In a generation that still lives, what was reserved may be an object that must stay. */
  private CompletableFuture<?> judgeReserved(Folder folder, String name) {
    return judge(folder)
        .thenCompose(
            verdict ->
                verdict.expectedGeneration() > folder.generation()
                    ? remove(folder, name).handle((removed, leftToThePatrol) -> verdict)
                    : CompletableFuture.completedFuture(verdict))
        .thenAccept(ObjectCalls::requireAccepted);
  }

  private CompletableFuture<?> remove(Folder folder, String name) {
    return run(
        store -> {
          store.delete(folder, name);
          return name;
        });
  }

  private CompletableFuture<GateCall.Verdict> judge(Folder folder) {
    return gate.judge(
            List.of(
                new GateCall.Asked(
                    0, folder.subject(), folder.generation(), UndatedRows.Writer.SPARES)))
        .thenApply(verdicts -> verdicts.get(0));
  }

  private static void requireAccepted(GateCall.Verdict verdict) {
    if (!verdict.accepted()) {
      throw new Problem(409, "The write is refused: " + verdict.reason())
          .with("reason", requireNonNull(verdict.reason()))
          .with("expected_generation", verdict.expectedGeneration());
    }
  }

  private <T> CompletableFuture<T> run(Call<T> call) {
    if (!room.tryAcquire()) {
      return CompletableFuture.failedFuture(
          new Problem(429, "Too many calls are waiting for this store"));
    }
    CompletableFuture<T> result = CompletableFuture.supplyAsync(() -> runNow(call), threads);
    return result.whenComplete((value, failure) -> room.release());
  }

  private <T> T runNow(Call<T> call) {
    try {
      if (opener.open().store() instanceof ObjectStore store) {
        return call.on(store);
      }
      throw new Problem(404, "This store holds no objects");
    } catch (StoreFailure e) {
      throw new Problem(503, "The store cannot be used: " + e);
    }
  }
}
