package dev.cenotaph.protocol.shards;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.cenotaph.protocol.rpc.NetworkThread;
import dev.cenotaph.protocol.v1.ChangedShards;
import dev.cenotaph.protocol.v1.MemberList;
import dev.cenotaph.protocol.v1.ShardMapUpdate;
import dev.cenotaph.protocol.v1.ShardsGrpc;
import dev.cenotaph.protocol.v1.StoreShards;
import dev.cenotaph.protocol.v1.WatchRequest;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.Context;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.Status;
import io.grpc.SynchronizationContext;
import io.grpc.SynchronizationContext.ScheduledHandle;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the newest shard map that any authority member has sent. Thread-safe, and has no thread of
 * its own.
 *
 * <p>It watches a majority of the members at once. One of those is in whichever majority commits a
 * takeover, so a member that is frozen or cut off delays nothing. A watch that breaks or falls
 * silent moves to the member that has been left alone longest.
 */
public final class ShardWatcher implements AutoCloseable {
  private static final System.Logger LOG = System.getLogger(ShardWatcher.class.getName());

  /** A member sends something in each such interval. */
  private static final long INTERVAL_MS = 1000;

  /** Intervals are counted rather than timed, so a paused watcher does not blame the member. */
  private static final int MAX_SILENT_INTERVALS = 3;

  private static final long FIRST_PAUSE_MS = 20;
  private static final long MAX_PAUSE_MS = 1000;

  private final WatchRequest request;
  private final Function<MemberList, List<ManagedChannel>> follow;
  private final ScheduledExecutorService timers;
  private final Map<String, StoreShards> stores = new ConcurrentHashMap<>();
  private final CompletableFuture<Void> loaded = new CompletableFuture<>();

  /** Guards all that follows, and keeps each listener's updates in order. */
  private final SynchronizationContext serial =
      new SynchronizationContext(
          (thread, e) -> LOG.log(System.Logger.Level.ERROR, "The shard map's watcher failed", e));

  private final Deque<ManagedChannel> unwatched;
  private final List<Watch> watches = new ArrayList<>();
  private final Set<ManagedChannel> answered = new HashSet<>();
  private final Set<ManagedChannel> refused = new HashSet<>();
  private final List<Consumer<StoreShards>> listeners = new ArrayList<>();
  private List<ManagedChannel> members;

  /** The watches that are open, and those that are to open after a pause. */
  private int planned;

  private boolean closed;

  private ShardWatcher(
      List<ManagedChannel> members,
      List<String> stores,
      Function<MemberList, List<ManagedChannel>> follow) {
    this.follow = follow;
    request = WatchRequest.newBuilder().addAllStores(stores).setTakesChanges(true).build();
    this.members = members;
    List<ManagedChannel> shuffled = new ArrayList<>(members);
    Collections.shuffle(shuffled);
    unwatched = new ArrayDeque<>(shuffled);
    timers = NetworkThread.of(shuffled.get(0));
  }

  /**
   * Starts to watch, and returns at once.
   *
   * @param members a channel to each authority member. They stay the caller's to close
   * @param stores none for all
   */
  public static ShardWatcher start(List<ManagedChannel> members, List<String> stores) {
    return start(members, stores, any -> members);
  }

  /**
   * The same, from only some of the members, or from former ones.
   *
   * @param follow is given a member list of any age, and gives the channels to use from then on. It
   *     must not block
   */
  public static ShardWatcher start(
      List<ManagedChannel> seeds,
      List<String> stores,
      Function<MemberList, List<ManagedChannel>> follow) {
    checkArgument(!seeds.isEmpty(), "There is no authority member to watch");
    ShardWatcher watcher = new ShardWatcher(seeds, stores, follow);
    watcher.serial.execute(watcher::watchEnough);
    return watcher;
  }

  /** Takes in a member list that the caller has from elsewhere. */
  public void heardOf(MemberList authority) {
    serial.execute(() -> meet(authority));
  }

  /** Empty until a member has sent the store. It never waits. */
  public Optional<StoreShards> store(String name) {
    return Optional.ofNullable(stores.get(name));
  }

  /**
   * Completes once a majority of the members have sent their maps, so that a store still missing
   * can be taken not to exist. Fails if a majority refuse the token, though the watch goes on.
   */
  public CompletableFuture<Void> loaded() {
    return loaded.copy();
  }

  /**
   * Tells the listener of each store known so far, and then of each change. No shard's version ever
   * falls. It runs on network threads, one call at a time, and must not block.
   *
   * @return removes the listener
   */
  public Runnable listen(Consumer<StoreShards> listener) {
    serial.execute(
        () -> {
          listeners.add(listener);
          stores.values().forEach(listener);
        });
    return () -> serial.execute(() -> listeners.remove(listener));
  }

  @Override
  public void close() {
    serial.execute(
        () -> {
          closed = true;
          listeners.clear();
          List.copyOf(watches).forEach(Watch::end);
        });
  }

  private int majority() {
    return members.size() / 2 + 1;
  }

  private void watchEnough() {
    while (planned < majority()) {
      planned++;
      watchNext(FIRST_PAUSE_MS);
    }
  }

  private void meet(MemberList authority) {
    List<ManagedChannel> before = members;
    members = follow.apply(authority);
    unwatched.retainAll(members);
    members.stream().filter(member -> !before.contains(member)).forEach(unwatched::add);
    watchEnough();
  }

  private void watchNext(long pauseMs) {
    if (planned > majority()) {
      planned--;
    } else if (!closed) {
      // The watch must outlive any call in whose handler it happens to be started.
      Context.ROOT.run(() -> new Watch(unwatched.remove(), pauseMs).start());
    }
  }

  private void learn(StoreShards heard) {
    StoreShards known = stores.get(heard.getStore());
    StoreShards merged = known == null ? heard : ShardMaps.merge(known, heard);
    if (known == null || !merged.equals(known)) {
      stores.put(merged.getStore(), merged);
      for (Consumer<StoreShards> listener : listeners) {
        try {
          listener.accept(merged);
        } catch (RuntimeException e) {
          LOG.log(System.Logger.Level.ERROR, "A listener to the shard map failed", e);
        }
      }
    }
  }

  /** One call to one member. */
  private final class Watch extends ClientCall.Listener<ShardMapUpdate> {
    private final ManagedChannel member;
    private final ClientCall<WatchRequest, ShardMapUpdate> call;

    /** Each store's map as this member has it, which may be behind. */
    private final Map<String, StoreShards> told = new HashMap<>();

    private long pauseMs;
    private int silentIntervals;
    private @Nullable ScheduledHandle timer;

    Watch(ManagedChannel member, long pauseMs) {
      this.member = member;
      this.pauseMs = pauseMs;
      member.resetConnectBackoff();
      call = member.newCall(ShardsGrpc.getWatchMethod(), CallOptions.DEFAULT);
    }

    void start() {
      watches.add(this);
      timer =
          serial.scheduleWithFixedDelay(this::tick, INTERVAL_MS, INTERVAL_MS, MILLISECONDS, timers);
      call.start(this, new Metadata());
      call.request(Integer.MAX_VALUE);
      call.sendMessage(request);
      call.halfClose();
    }

    @Override
    public void onMessage(ShardMapUpdate update) {
      serial.execute(
          () -> {
            silentIntervals = 0;
            pauseMs = FIRST_PAUSE_MS;
            if (update.hasAuthority()) {
              meet(update.getAuthority());
            }
            update.getStoresList().forEach(this::take);
            for (ChangedShards changed : update.getChangedList()) {
              take(MapChanges.apply(Objects.requireNonNull(told.get(changed.getStore())), changed));
            }
            if (answered.add(member) && answered.size() >= majority()) {
              loaded.complete(null);
            }
          });
    }

    @Override
    public void onClose(Status status, Metadata trailers) {
      serial.execute(
          () -> {
            if (refuses(status) && refused.add(member) && refused.size() >= majority()) {
              loaded.completeExceptionally(status.asRuntimeException());
            }
            end();
          });
    }

    private void take(StoreShards map) {
      told.put(map.getStore(), map);
      learn(map);
    }

    private void tick() {
      if (++silentIntervals >= MAX_SILENT_INTERVALS) {
        end();
      }
    }

    void end() {
      if (!watches.remove(this)) {
        return;
      }
      if (timer != null) {
        timer.cancel();
      }
      call.cancel("The watch has ended", null);
      boolean stays = members.contains(member);
      if (stays) {
        unwatched.add(member);
      }
      if (!closed && !members.stream().allMatch(ManagedChannel::isShutdown)) {
        long next = Math.min(MAX_PAUSE_MS, 2 * pauseMs);
        // The random share keeps a restarted member's watchers from all coming at once.
        long delayMs = ThreadLocalRandom.current().nextLong(pauseMs / 2, pauseMs);
        serial.schedule(() -> watchNext(next), delayMs, MILLISECONDS, timers);
      }
    }
  }

  private static boolean refuses(Status status) {
    return switch (status.getCode()) {
      case UNAUTHENTICATED, PERMISSION_DENIED, UNIMPLEMENTED -> true;
      default -> false;
    };
  }
}
