package dev.cenotaph.authority.stores.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.google.common.collect.Lists;
import dev.cenotaph.authority.api.Calls;
import dev.cenotaph.authority.progress.api.FaultView;
import dev.cenotaph.authority.progress.api.PatrolView;
import dev.cenotaph.authority.service.Authority;
import dev.cenotaph.authority.state.View;
import dev.cenotaph.authority.stores.CopyId;
import dev.cenotaph.authority.stores.StoreStatus;
import dev.cenotaph.http.Bodies;
import dev.cenotaph.http.Listing;
import dev.cenotaph.http.Problem;
import dev.cenotaph.protocol.FenceModes;
import dev.cenotaph.protocol.Json;
import dev.cenotaph.protocol.config.StoreKind;
import dev.cenotaph.protocol.config.StoreSpec;
import dev.cenotaph.protocol.v1.Directives;
import dev.cenotaph.protocol.v1.Hosting;
import io.javalin.http.Context;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The stores in the registry: the status of each, and a way to read it with this node's token. */
public final class RegisteredStores {
  private final Authority authority;
  private final StoreDirectory directory;

  public record StoreView(
      String name,
      @Nullable String kind,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String level,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String fence,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean directory,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> needs,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) String hub,
      String state,
      boolean paused,
      @Nullable Long rowsPerS,
      long backlog,
      @Nullable String registeredAt,
      @Nullable String retiredAt,
      PatrolView patrol,
      List<NodeView> nodes,
      List<WrittenOffView> writtenOffDisks,
      @Nullable Integer orderedLeaseS,
      @Nullable Integer longestLeaseMs) {}

  /** One node's copy of one shard. */
  record NodeView(
      String name,
      int shard,
      boolean writtenOff,
      long incarnation,
      long backlog,
      @Nullable String lastReceiptAt,
      @Nullable String lastPurgeAt,
      @Nullable String quarantinedSince,
      List<FaultView> faults,
      PatrolView patrol) {}

  public RegisteredStores(Authority authority, StoreDirectory directory) {
    this.authority = authority;
    this.directory = directory;
  }

  /** The stores that are registered now and not retired. */
  public List<String> names() {
    return Calls.await(authority.stores()).stream()
        .filter(store -> store.retired() == null)
        .map(StoreStatus::name)
        .toList();
  }

  /** Throws {@link IllegalArgumentException} if this node has no address for the store. */
  public StoreReader open(String store) {
    return directory.open(store);
  }

  public Optional<StoreSpec> spec(String store) {
    return directory.spec(store);
  }

  public boolean hasAgent(String store) {
    return spec(store).filter(spec -> spec.kind() == StoreKind.EXTERNAL).isPresent();
  }

  /** Calls a store. Having no address for it fails the future, like any other failure. */
  public <T> CompletableFuture<T> ask(
      String store, Function<StoreReader, CompletableFuture<T>> call) {
    return CompletableFuture.completedFuture(store).thenApply(this::open).thenCompose(call);
  }

  public static String explain(Throwable failure) {
    Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
    return String.valueOf(Objects.requireNonNullElse(cause, failure).getMessage());
  }

  public void list(Context context) {
    Bodies.write(context, new Listing<>(views(store -> true), null));
  }

  public StoreView find(String name) {
    return views(name::equals).stream()
        .findFirst()
        .orElseThrow(() -> new Problem(404, "No store has this name"));
  }

  private List<StoreView> views(Predicate<String> wanted) {
    return Calls.await(authority.controls().read(state -> views(state, wanted)));
  }

  private List<StoreView> views(View state, Predicate<String> wanted) {
    Map<String, Integer> leasesMs = StoreLeases.longestMs(state);
    return state.stores().stream()
        .filter(store -> wanted.test(store.name()))
        .map(store -> view(store, state, leasesMs.get(store.name())))
        .toList();
  }

  private StoreView view(StoreStatus store, View state, @Nullable Integer leaseMs) {
    Directives directives = state.directives(store.nodes().get(0).name());
    Optional<Hosting> hosting = state.hosting(store.name());
    Map<CopyId, Long> backlogs = state.backlogs(store.name());
    List<NodeView> nodes =
        store.nodes().stream()
            .map(
                node ->
                    new NodeView(
                        node.name(),
                        node.shard(),
                        node.writtenOff(),
                        node.incarnation(),
                        backlogs.getOrDefault(node.id(), 0L),
                        Calls.time(node.lastReceiptAtMs()),
                        Calls.time(node.custody().getLastPurgeAtMs()),
                        Calls.time(node.custody().getRestoring().getNoticedAtMs()),
                        FaultView.of(node.custody().getFaultsList()),
                        PatrolView.of(List.of(node.custody()))))
            .toList();
    long backlog = nodes.stream().mapToLong(NodeView::backlog).max().orElse(0);
    StoreStatus.Decision retired = store.retired();
    boolean faulty =
        nodes.stream().anyMatch(node -> !node.writtenOff && FaultView.anyStops(node.faults));
    return new StoreView(
        store.name(),
        hosting
            .map(Hosting::getKind)
            .or(
                () ->
                    spec(store.name())
                        .map(spec -> Json.MAPPER.convertValue(spec.kind(), String.class)))
            .orElse(null),
        hosting.map(Hosting::getLevel).orElse(null),
        directives.hasLocalFence() ? FenceModes.text(directives.getLocalFence()) : null,
        hosting.map(Hosting::getDirectory).orElse(false),
        hosting.<List<String>>map(Hosting::getNeedsList).orElse(List.of()),
        directives.getHub(),
        retired != null ? "retired" : faulty ? "faulty" : backlog > 0 ? "behind" : "current",
        directives.getPaused(),
        directives.getRowsPerS() == 0 ? null : directives.getRowsPerS(),
        backlog,
        Calls.time(store.registered().atMs()),
        retired == null ? null : Calls.time(retired.atMs()),
        PatrolView.of(Lists.transform(store.counted(), StoreStatus.NodeStatus::custody)),
        nodes,
        WrittenOffView.of(store.writtenOff()),
        directives.hasLease() ? directives.getLease().getSeconds() : null,
        leaseMs);
  }
}
