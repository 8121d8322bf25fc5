package dev.cenotaph.hub;

import dev.cenotaph.hub.connector.GuardedStore;
import dev.cenotaph.hub.connector.StoreFailure;
import dev.cenotaph.protocol.FenceModes;
import dev.cenotaph.protocol.Generations;
import dev.cenotaph.protocol.v1.Fence;
import dev.cenotaph.protocol.v1.GuardReport;
import dev.cenotaph.protocol.v1.LocalFence;
import java.util.List;
import java.util.Optional;

/**
 * Sets every erased subject's guard in a service with a local fence, in the order of the fence log,
 * for one incarnation. It deletes nothing, so neither a pause nor a huge subject holds it up. One
 * step runs at a time.
 */
final class GuardPass {
  /** Does what must precede these subjects' guards. */
  interface Preparation {
    void before(List<Erased> subjects) throws StoreFailure;
  }

  private final Sweeper.Setting setting;
  private final MarkedStore store;
  private final Preparation preparation;

  /** -1 until it has been read from the store. */
  private volatile long through = -1;

  /** The authority's word and the store's epoch, as they were in the last step. */
  private volatile LocalFence followed = LocalFence.getDefaultInstance();

  private volatile long epochSeen;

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
    return !order.equals(followed)
        || epoch != epochSeen
        || (inUse && !atTheGate(order) && through < setting.horizon().getAsLong());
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
    }
    LocalFence order = order();
    long wanted = FenceModes.epoch(order);
    long horizon = setting.horizon().getAsLong();
    if (epoch() != 0 && epoch() < wanted) {
      // With no targets, since MySQL's writers lock the epoch after their guards.
      store.guard(List.of(), numbers(wanted, through));
      store.check();
      if (epoch() < wanted) {
        throw new StoreFailure("the store does not keep the epoch that it is given");
      }
    }
    if (epoch() <= wanted && !atTheGate(order) && through < horizon) {
      guardThrough(Math.min(horizon, through + setting.opener().open().can().batch()), wanted);
    }
    followed = order;
    epochSeen = epoch();
    // Acknowledgements begin to wait with the first report, so that comes after the backlog.
    if (!order.hasAwaitedFrom() && epochSeen <= wanted && through < horizon) {
      return Optional.empty();
    }
    return Optional.of(
        GuardReport.Store.newBuilder()
            .setName(setting.listed().get().getName())
            .setEpoch(epochSeen)
            .setThrough(setting.fences().headAt(through))
            .build());
  }

  /** Whether the database has the change to the gate, so that no process goes by its guards. */
  private boolean atTheGate(LocalFence order) {
    return !FenceModes.isLocal(order.getEpoch())
        && Math.max(FenceModes.FIRST_EPOCH, epoch()) == FenceModes.epoch(order);
  }

  private void guardThrough(long last, long epoch) throws StoreFailure {
    List<Erased> subjects =
        setting.standing(
            setting.fences().read(through + 1, last).stream()
                .filter(fence -> Generations.isTombstone(fence.getGeneration()))
                .map(Fence::getSubject));
    preparation.before(subjects);
    store.guard(
        subjects.stream()
            .map(one -> new GuardedStore.Target(one.subject(), one.tombstone()))
            .toList(),
        numbers(epoch, last));
    through = last;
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
