package dev.cenotaph.authority.api;

import dev.cenotaph.protocol.v1.Erasure;
import dev.cenotaph.protocol.v1.StoreProgress;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** An erasure as the HTTP API shows it. */
record ErasureView(
    String id,
    String subject,
    long generation,
    String state,
    List<String> pendingStores,
    Map<String, Progress> stores,
    String requestedBy,
    @Nullable String requestedAt) {

  record Progress(
      long rowsRemoved,
      int attempts,
      @Nullable String lastError,
      @Nullable String retryAt,
      @Nullable String verifiedAt,
      @Nullable String purgedAt) {}

  static ErasureView of(Erasure erasure) {
    Map<String, Progress> stores = new TreeMap<>();
    erasure.getStoresMap().forEach((name, progress) -> stores.put(name, progress(progress)));
    return new ErasureView(
        Long.toString(erasure.getId()),
        erasure.getSubject(),
        erasure.getGeneration(),
        state(erasure.getPendingStoresCount() == 0),
        erasure.getPendingStoresList(),
        stores,
        erasure.getRequestedBy(),
        Calls.time(erasure.getRequestedAtMs()));
  }

  static String state(boolean complete) {
    return complete ? "complete" : "partial";
  }

  private static Progress progress(StoreProgress store) {
    return new Progress(
        store.getRowsRemoved(),
        store.getAttempts(),
        store.getLastError().isEmpty() ? null : store.getLastError(),
        Calls.time(store.getRetryAtMs()),
        Calls.time(store.getVerifiedAtMs()),
        null);
  }
}
