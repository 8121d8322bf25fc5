package dev.cenotaph.hub;

import dev.cenotaph.core.Positions;
import dev.cenotaph.hub.connector.GuardedStore;
import dev.cenotaph.hub.connector.StoreFailure;
import dev.cenotaph.protocol.FenceModes;
import dev.cenotaph.protocol.Generations;
import dev.cenotaph.protocol.v1.Fence;
import dev.cenotaph.protocol.v1.GuardReport;
import dev.cenotaph.protocol.v1.LocalFence;
import dev.cenotaph.protocol.v1.StoreFault;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sets every erased subject's guard in a service with a local fence, in the order of the fence log,
 * for one incarnation. It deletes nothing, so neither a pause nor a huge subject holds it up, and
 * it goes on past a guard that is blocked. One step runs at a time.
 */
final class GuardPass {
  private static final Logger LOG = LoggerFactory.getLogger(GuardPass.class);

  /** For what another try at once would not mend. */
  private static final long AGAIN_NANOS = Duration.ofSeconds(5).toNanos();

  /** Does what must precede these subjects' guards. */
  interface Preparation {
    void before(List<Erased> subjects) throws StoreFailure;
  }

  private final Sweeper.Setting setting;
  private final MarkedStore store;
  private final Preparation preparation;

  /** -1 until it has been read from the store. */
  private volatile long through = -1;

  /** No less. Every erasure up to here has its guard, or is blocked. */
  private volatile long tried;

  private final BlockedGuards blocked = new BlockedGuards();

  /** The authority's word and the store's epoch, as they were in the last step. */
  private volatile LocalFence followed = LocalFence.getDefaultInstance();

  private volatile long epochSeen;

  /** Guards that may be from a reopening that a recovery has forgotten. */
  private final Map<Erased, Long> high = new ConcurrentHashMap<>();

  /** The first erasure whose guard is, or 0. The pass stops before it. */
  private volatile long ahead;

  private volatile long steppedAt = System.nanoTime();
  private long epochDueAt = System.nanoTime();
  private boolean caughtUp;

  GuardPass(Sweeper.Setting setting, MarkedStore store, Preparation preparation) {
    this.setting = setting;
    this.store = store;
    this.preparation = preparation;
  }

  /** It never blocks. */
  boolean hasWork() {
    LocalFence order = order();
    long epoch = epoch();
    boolean inUse = order.hasAwaitedFrom() || (epoch > 0 && FenceModes.isLocal(order.getEpoch()));
    if (!inUse && epoch <= FenceModes.epoch(order)) {
      return false;
    }
    if (!order.equals(followed) || epoch != epochSeen) {
      return true;
    }
    boolean guarding = inUse && !atTheGate(order);
    if (guarding
        && ahead == 0
        && (!high.isEmpty()
            || blocked.due().isPresent()
            || (blocked.all().isEmpty() ? through : tried) < setting.horizon().getAsLong())) {
      return true;
    }
    // The authority notes a server's name only from feature level 7.
    boolean unnamed = order.getServer().isEmpty() && !store.server().isEmpty();
    boolean unfinished = (guarding && (ahead != 0 || unnamed)) || lacksEpoch(order);
    return unfinished && System.nanoTime() - steppedAt >= AGAIN_NANOS;
  }

  /** Takes note of a guard that the store has shown. Any thread may call. */
  void note(Erased erasure, long guard) {
    if (isAhead(erasure, guard)) {
      high.put(erasure, guard);
    }
  }

  /** It never blocks. */
  List<StoreFault> faults() {
    LocalFence order = order();
    if (order.getNewServer().isEmpty()) {
      return List.of();
    }
    String command =
        "cenotaph store fence %s %s"
            .formatted(
                setting.listed().get().getName(),
                FenceModes.isLocal(order.getEpoch()) ? "local" : "gate");
    return List.of(
        StoreFault.newBuilder()
            .setKind(StoreFault.Kind.SERVER_CHANGED)
            .setName("(" + command + ")")
            .setDetail(
                "The service's database is on another server, so no new erasure is acknowledged."
                    + " Once no process of the service can reach the old one, run: "
                    + command)
            .build());
  }

  /**
   * Makes one batch of guards, and gives the news for the authority, if any.
   *
   * @param barrier returns once this hub has every fence that another may have guarded
   */
  Optional<GuardReport.Store> step(Runnable barrier) throws StoreFailure {
    if (through < 0) {
      barrier.run();
      through =
          store.shownLocal().map(it -> Guarded.position(it.guarded(), setting.fences())).orElse(0L);
      tried = through;
    }
    LocalFence order = order();
    long wanted = FenceModes.epoch(order);
    long horizon = setting.horizon().getAsLong();
    if (lacksEpoch(order) && System.nanoTime() - epochDueAt >= 0) {
      saveEpoch(order);
    }
    if (epoch() <= wanted && !atTheGate(order)) {
      advance(horizon, epoch() == 0 ? wanted : epoch(), barrier);
    }
    followed = order;
    epochSeen = epoch();
    steppedAt = System.nanoTime();
    // Acknowledgements begin to wait with the first report, so that comes after the backlog.
    if (!order.hasAwaitedFrom() && epochSeen <= wanted && through < horizon && ahead == 0) {
      return Optional.empty();
    }
    GuardReport.Store.Builder news =
        GuardReport.Store.newBuilder()
            .setName(setting.listed().get().getName())
            .setEpoch(epochSeen)
            .setThrough(setting.fences().headAt(through))
            .setServer(store.server())
            .setGuardAhead(ahead);
    if (tried > through) {
      news.setTried(setting.fences().headAt(tried)).setBlocked(blocked.all().toMessage());
    }
    return Optional.of(news.build());
  }

  private boolean lacksEpoch(LocalFence order) {
    return epoch() != 0 && epoch() < FenceModes.epoch(order);
  }

  /** In MySQL it waits for every open write of a local fence, so the guards do not wait for it. */
  private void saveEpoch(LocalFence order) throws StoreFailure {
    try {
      // With no targets, since MySQL's writers lock the epoch after their guards.
      store.guard(List.of(), numbers(FenceModes.epoch(order), through));
    } catch (StoreFailure e) {
      // In the first epoch no writer locks it, and the server has shown no name yet.
      if (epoch() == FenceModes.FIRST_EPOCH || !store.held()) {
        throw e;
      }
      LOG.warn(
          "Cannot yet change the fence of {}: {}",
          setting.listed().get().getName(),
          e.getMessage());
      epochDueAt = System.nanoTime() + AGAIN_NANOS;
      return;
    }
    store.check();
    if (lacksEpoch(order)) {
      throw new StoreFailure("the store does not keep the epoch that it is given");
    }
  }

  private void advance(long horizon, long epoch, Runnable barrier) throws StoreFailure {
    lookForGuardsAhead(barrier);
    if (ahead == 0) {
      long last = Math.min(horizon, tried + setting.opener().open().can().batch());
      Optional<Positions> batch =
          tried < last ? Optional.of(Positions.range(tried + 1, last)) : blocked.due();
      if (batch.isPresent()) {
        attempt(batch.get(), epoch);
        lookForGuardsAhead(barrier);
      }
    }
    if (ahead != 0) {
      tried = Math.min(Math.min(through, tried), ahead - 1);
      blocked.clear();
    }
    long reached = Positions.range(1, tried).minus(blocked.all()).watermark();
    if (reached != through) {
      guard(List.of(), epoch, reached);
    }
    caughtUp |= through >= horizon;
  }

  private void attempt(Positions batch, long epoch) throws StoreFailure {
    // After a recovery, no process may be vouched for before the first guards have been looked at.
    boolean next = caughtUp && batch.contains(through + 1);
    try {
      guard(erasedAt(batch), epoch, next ? batch.last() : through);
      blocked.passed(batch);
    } catch (StoreFailure e) {
      // This throws if the store is down, or has been restored.
      store.check();
      if (blocked.all().isEmpty()) {
        LOG.warn(
            "Cannot yet set some guards of {}: {}",
            setting.listed().get().getName(),
            e.getMessage());
      }
      blocked.failed(batch);
    }
    tried = Math.max(tried, batch.last());
  }

  private void lookForGuardsAhead(Runnable barrier) {
    Map<Erased, Long> suspects = Map.copyOf(high);
    if (!suspects.isEmpty()) {
      barrier.run();
      high.entrySet().removeIf(one -> !isAhead(one.getKey(), one.getValue()));
    }
    long first =
        suspects.keySet().stream()
            .filter(high::containsKey)
            .mapToLong(Erased::position)
            .min()
            .orElse(0);
    if (first != 0 && first != ahead) {
      LOG.warn("In {}: {}", setting.listed().get().getName(), FenceModes.guardAhead("" + first));
    }
    ahead = first;
  }

  /** A local fence takes an odd guard for a live subject. */
  private boolean isAhead(Erased erasure, long guard) {
    return !Generations.isTombstone(guard)
        && guard > erasure.tombstone()
        && guard > setting.fences().generation(erasure.subject());
  }

  /** Whether the database has the change to the gate, so that no process goes by its guards. */
  private boolean atTheGate(LocalFence order) {
    return !FenceModes.isLocal(order.getEpoch())
        && Math.max(FenceModes.FIRST_EPOCH, epoch()) == FenceModes.epoch(order);
  }

  /** The batch is one range. */
  private List<Erased> erasedAt(Positions batch) {
    return setting.standing(
        setting.fences().read(batch.last() - batch.size() + 1, batch.last()).stream()
            .filter(fence -> Generations.isTombstone(fence.getGeneration()))
            .map(Fence::getSubject));
  }

  private void guard(List<Erased> subjects, long epoch, long reached) throws StoreFailure {
    preparation.before(subjects);
    List<GuardedStore.Removal> results =
        store.guard(
            subjects.stream()
                .map(one -> new GuardedStore.Target(one.subject(), one.tombstone()))
                .toList(),
            numbers(epoch, reached));
    for (int i = 0; i < subjects.size(); i++) {
      note(subjects.get(i), results.get(i).guard());
    }
    through = reached;
  }

  private GuardedStore.Local numbers(long epoch, long position) {
    return new GuardedStore.Local(epoch, Guarded.at(position, setting.fences()));
  }

  private LocalFence order() {
    return setting.listed().get().getDirectives().getLocalFence();
  }

  /** 0 if the store has shown none. */
  private long epoch() {
    return store.shownLocal().map(GuardedStore.Local::epoch).orElse(0L);
  }
}
