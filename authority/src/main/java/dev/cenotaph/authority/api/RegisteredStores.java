package dev.cenotaph.authority.api;

import com.google.common.collect.Lists;
import dev.cenotaph.authority.service.Authority;
import dev.cenotaph.authority.state.StoreStatus;
import dev.cenotaph.client.CenotaphClient;
import dev.cenotaph.client.StoreClient;
import dev.cenotaph.http.Bodies;
import dev.cenotaph.http.Listing;
import io.javalin.http.Context;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The stores in the registry: how each stands, and a way to read it with this node's token. */
final class RegisteredStores {
  private final Authority authority;
  private final CenotaphClient client;

  record StoreView(
      String name,
      String state,
      long backlog,
      @Nullable String registeredAt,
      @Nullable String retiredAt,
      List<NodeView> nodes) {}

  record NodeView(String name, long incarnation, long backlog, @Nullable String lastReceiptAt) {}

  RegisteredStores(Authority authority, CenotaphClient client) {
    this.authority = authority;
    this.client = client;
  }

  /** The stores that are registered now and not retired. */
  List<String> names() {
    return Calls.await(authority.stores()).stream()
        .filter(store -> store.retired() == null)
        .map(StoreStatus::name)
        .toList();
  }

  /** Throws {@link IllegalArgumentException} if this node has no address for the store. */
  StoreClient open(String store) {
    return client.store(store);
  }

  /** Calls a store. Having no address for it fails the future, like any other failure. */
  <T> CompletableFuture<T> ask(String store, Function<StoreClient, CompletableFuture<T>> call) {
    return CompletableFuture.completedFuture(store).thenApply(this::open).thenCompose(call);
  }

  static String explain(Throwable failure) {
    Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
    return String.valueOf(Objects.requireNonNullElse(cause, failure).getMessage());
  }

  void list(Context context) {
    List<StoreStatus> stores = Calls.await(authority.stores());
    Bodies.write(context, new Listing<>(Lists.transform(stores, RegisteredStores::view), null));
  }

  private static StoreView view(StoreStatus store) {
    List<NodeView> nodes =
        store.nodes().stream()
            .map(
                node ->
                    new NodeView(
                        node.name(),
                        node.incarnation(),
                        node.backlog(),
                        Calls.time(node.lastReceiptAtMs())))
            .toList();
    long backlog = nodes.stream().mapToLong(NodeView::backlog).max().orElse(0);
    StoreStatus.Decision retired = store.retired();
    return new StoreView(
        store.name(),
        retired != null ? "retired" : backlog > 0 ? "behind" : "current",
        backlog,
        Calls.time(store.registered().atMs()),
        retired == null ? null : Calls.time(retired.atMs()),
        nodes);
  }
}
