package dev.cenotaph.authority.placement.api;

import static com.google.common.base.Preconditions.checkArgument;

import dev.cenotaph.authority.placement.ShardBook;
import dev.cenotaph.authority.service.Replica;
import dev.cenotaph.authority.service.StoreMaps;
import dev.cenotaph.authority.state.View;
import dev.cenotaph.authority.state.v1.SavedAddresses;
import dev.cenotaph.core.Loop;
import dev.cenotaph.protocol.Json;
import dev.cenotaph.protocol.config.ClusterMap;
import dev.cenotaph.protocol.config.Grant;
import dev.cenotaph.protocol.config.Role;
import dev.cenotaph.protocol.config.StoreSpec;
import dev.cenotaph.protocol.rpc.Callers;
import dev.cenotaph.protocol.shards.MapChanges;
import dev.cenotaph.protocol.v1.AuthorityMember;
import dev.cenotaph.protocol.v1.ChangedShards;
import dev.cenotaph.protocol.v1.MemberList;
import dev.cenotaph.protocol.v1.ShardMapUpdate;
import dev.cenotaph.protocol.v1.ShardsGrpc;
import dev.cenotaph.protocol.v1.StoreShards;
import dev.cenotaph.protocol.v1.WatchRequest;
import io.grpc.Status;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import java.time.Duration;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Sends the shard map to its watchers. Nothing is queued: a watcher that is not reading gets, once
 * it has room, the newest state of each store that has changed. A member that has not caught up is
 * silent.
 */
public final class ShardsService extends ShardsGrpc.ShardsImplBase {
  /** Nothing signals that this node has caught up, so the streams are also polled. */
  private static final Duration LOOK_AGAIN = Duration.ofMillis(100);

  private static final int LOOKS_PER_HEARTBEAT = 10;
  private static final int MAX_WATCHERS = 32_768;
  private static final int MAX_NAMED_STORES = 1000;

  private static final class Watcher {
    final ServerCallStreamObserver<ShardMapUpdate> stream;
    final Predicate<String> wanted;
    final boolean takesChanges;
    @Nullable Map<String, StoreShards> sent;
    long sentMembers;

    Watcher(
        ServerCallStreamObserver<ShardMapUpdate> stream,
        boolean takesChanges,
        Predicate<String> wanted) {
      this.takesChanges = takesChanges;
      this.stream = stream;
      this.wanted = wanted;
    }
  }

  private final String clusterId;

  private final Loop loop;
  private final Replica replica;
  private final StoreMaps maps;
  private final Set<Watcher> watchers = ConcurrentHashMap.newKeySet();
  private MemberList authority = MemberList.getDefaultInstance();
  private @Nullable ShardBook book;
  private Map<String, String> registered = Map.of();
  private SavedAddresses addresses = SavedAddresses.getDefaultInstance();

  /** Replaced on a change, in which an entry that is unchanged stays the same object. */
  private Map<String, StoreShards> stores = Map.of();

  /** From each earlier entry that a watcher has to today's. Most watchers have the same one. */
  private final IdentityHashMap<StoreShards, Optional<ChangedShards>> changes =
      new IdentityHashMap<>();

  private long looks;

  public ShardsService(ClusterMap cluster, Loop loop, Replica replica) {
    this.loop = loop;
    this.replica = replica;
    clusterId = cluster.id();

    maps = new StoreMaps(cluster);
    replica.watch(loop, this::refresh);
    loop.execute(this::tick);
  }

  @Override
  public void watch(WatchRequest request, StreamObserver<ShardMapUpdate> replies) {
    watch(
        Callers.require(Role.values()),
        request,
        (ServerCallStreamObserver<ShardMapUpdate>) replies);
  }

  /** For a caller whose token has been checked. */
  public void watch(
      Grant caller, WatchRequest request, ServerCallStreamObserver<ShardMapUpdate> replies) {
    checkArgument(
        request.getStoresCount() <= MAX_NAMED_STORES
            && request.getStoresList().stream().allMatch(StoreSpec::isName),
        "Give the names of up to %s stores, or none for all",
        MAX_NAMED_STORES);
    if (watchers.size() >= MAX_WATCHERS) {
      throw Status.RESOURCE_EXHAUSTED.withDescription("Too many watchers").asRuntimeException();
    }
    Set<String> asked = Set.copyOf(request.getStoresList());
    Watcher watcher =
        new Watcher(
            replies,
            request.getTakesChanges(),
            store -> caller.mayUse(store) && (asked.isEmpty() || asked.contains(store)));
    watcher.stream.setOnCancelHandler(() -> watchers.remove(watcher));
    watchers.add(watcher);
    loop.execute(() -> send(watcher, false));
  }

  private void tick() {
    loop.schedule(LOOK_AGAIN, this::tick);
    refresh();
    boolean heartbeat = ++looks % LOOKS_PER_HEARTBEAT == 0;
    watchers.forEach(watcher -> send(watcher, heartbeat));
  }

  @SuppressWarnings("ReferenceEquality")
  private void refresh() {
    View view = replica.read(now -> now).orElse(null);
    if (view == null) {
      return;
    }
    MemberList members = view.controls().saved().getMembers();
    if (members.getVersion() != authority.getVersion()) {
      authority = forCallers(members);
    }
    Map<String, String> described = view.controls().saved().getNewcomersMap();
    SavedAddresses started = view.controls().saved().getAddresses();
    if (view.shards() == book && described.equals(registered) && started.equals(addresses)) {
      return;
    }
    book = view.shards();
    registered = described;
    addresses = started;
    Map<String, StoreShards> fresh = new LinkedHashMap<>();
    for (String store : book.stores().keySet()) {
      StoreShards now = describe(view, store);
      StoreShards old = stores.getOrDefault(store, now);
      fresh.put(store, now.equals(old) ? old : now);
    }
    stores = fresh;
    changes.clear();
    watchers.forEach(watcher -> send(watcher, false));
  }

  @SuppressWarnings("ReferenceEquality")
  private void send(Watcher watcher, boolean heartbeat) {
    Map<String, StoreShards> sent = watcher.sent;
    boolean newMembers = watcher.sentMembers < authority.getVersion();
    if (book == null
        || (sent == stores && !heartbeat && !newMembers)
        || !watcher.stream.isReady()) {
      return;
    }
    watcher.sent = stores;
    ShardMapUpdate.Builder update = ShardMapUpdate.newBuilder().setClusterId(clusterId);
    stores.forEach(
        (store, now) -> {
          if (watcher.wanted.test(store) && (sent == null || sent.get(store) != now)) {
            StoreShards before = sent == null || !watcher.takesChanges ? null : sent.get(store);
            Optional.ofNullable(before)
                .flatMap(old -> changes.computeIfAbsent(old, first -> MapChanges.between(old, now)))
                .ifPresentOrElse(update::addChanged, () -> update.addStores(now));
          }
        });
    if (newMembers) {
      watcher.sentMembers = authority.getVersion();
      update.setAuthority(authority);
    }
    if (sent == null) {
      replica.read(View::stores).orElse(List.of()).stream()
          .filter(store -> store.retired() != null && watcher.wanted.test(store.name()))
          .forEach(store -> update.addRetired(store.name()));
    }
    if (sent == null
        || heartbeat
        || newMembers
        || update.getStoresCount() + update.getChangedCount() > 0) {
      watcher.stream.onNext(update.build());
    }
  }

  private static MemberList forCallers(MemberList whole) {
    MemberList.Builder list = whole.toBuilder().clearChange();
    list.getMembersBuilderList().forEach(AuthorityMember.Builder::clearTokenSha256);
    list.getRemovedBuilderList().forEach(AuthorityMember.Builder::clearTokenSha256);
    return list.build();
  }

  private StoreShards describe(View view, String store) {
    StoreShards.Builder entry =
        StoreShards.newBuilder()
            .setStore(store)
            .addAllShards(view.shards().states(store))
            .setTable(view.table(store))
            .addAllNodes(maps.addresses(view, store));
    maps.of(view, store)
        .ifPresent(
            map -> {
              StoreSpec spec = map.store(store);
              entry
                  .setKind(Json.MAPPER.convertValue(spec.kind(), String.class))
                  .setFollows(Objects.requireNonNullElse(spec.primary(), ""));
            });
    return entry.build();
  }
}
