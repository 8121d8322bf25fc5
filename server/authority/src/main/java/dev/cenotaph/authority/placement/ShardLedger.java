package dev.cenotaph.authority.placement;

import com.google.common.collect.ImmutableSortedMap;
import dev.cenotaph.authority.progress.RecoveryEpoch;
import dev.cenotaph.authority.state.FenceState;
import dev.cenotaph.authority.state.v1.Move;
import dev.cenotaph.authority.state.v1.Move.Phase;
import dev.cenotaph.authority.state.v1.Recover;
import dev.cenotaph.authority.state.v1.Registration;
import dev.cenotaph.authority.state.v1.SavedShards;
import dev.cenotaph.authority.state.v1.SavedTakeover;
import dev.cenotaph.authority.stores.CopyId;
import dev.cenotaph.authority.stores.Registry;
import dev.cenotaph.authority.stores.Registry.Member;
import dev.cenotaph.authority.stores.StoreCopies;
import dev.cenotaph.protocol.v1.CopyPlace;
import dev.cenotaph.protocol.v1.CopyProcess;
import dev.cenotaph.protocol.v1.ShardChange;
import dev.cenotaph.protocol.v1.ShardState;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Keeps each shard's {@link ShardState}, and applies the copies' changes to it by compare-and-set.
 * It detects no failure and chooses no primary: the copies do that among themselves.
 */
public final class ShardLedger {
  private static final int TAKEOVERS_KEPT = 16;

  private ShardBook book;
  private @Nullable Registry followed;

  public ShardLedger(Map<String, SavedShards> saved) {
    book = new ShardBook(ImmutableSortedMap.copyOf(saved));
  }

  public ShardBook book() {
    return book;
  }

  /**
   * Gives each shard the copies that the registry has for it. That also makes the states of a new
   * store, and of every store in a snapshot of 0.1.0.
   */
  public void follow(Registry registry, RecoveryEpoch era) {
    if (registry == followed) {
      return;
    }
    followed = registry;
    Map<String, SavedShards> stores = new TreeMap<>();
    for (Registration store : registry.active().filter(entry -> !entry.hasHosting()).toList()) {
      SavedShards old = book.entry(store.getStore());
      SavedShards.Builder entry = old.toBuilder();
      for (int shard = 0; shard < store.getShards(); shard++) {
        StoreCopies copies = registry.copiesOf(store);
        if (shard == entry.getStatesCount()) {
          entry.addStates(initial(copies, shard).setVersion(era.number() + 1));
        } else if (!placed(old.getStates(shard), copies).equals(old.getStates(shard))) {
          entry.setStates(shard, next(placed(old.getStates(shard), copies)));
        }
      }
      SavedShards now = entry.build();
      stores.put(store.getStore(), now.equals(old) ? old : now);
    }
    book = new ShardBook(ImmutableSortedMap.copyOf(stores));
  }

  /**
   * Applies the change if it is allowed, and gives the state that results. A copy that is written
   * off may claim too, since it may alone hold confirmed writes. It then only feeds the others.
   *
   * @param bootId of the caller, which is the copy's current incarnation
   * @param position the fence log's end, from the feature level that keeps it
   */
  public ShardState change(
      Member caller, long bootId, ShardChange change, long atMs, OptionalLong position) {
    ShardState old = book.state(caller.id());
    if (change.getVersion() != old.getVersion() || old.getSheddingList().contains(caller.name())) {
      return old;
    }
    CopyProcess self = CopyProcess.newBuilder().setNode(caller.name()).setBootId(bootId).build();
    Optional<ShardState.Builder> changed =
        switch (change.getKindCase()) {
          case CLAIM -> claim(old, self, change.getClaim().getBy());
          case IN_SYNC -> accept(old, self, change.getInSync().getMembersList());
          case STOPPED_BECAUSE ->
              Optional.of(next(old).clearPrimary().setStoppedBecause(change.getStoppedBecause()));
          case KIND_NOT_SET -> throw FenceState.fromLaterRelease();
        };
    changed
        .map(ShardState.Builder::build)
        .ifPresent(
            now -> {
              put(caller.store().getStore(), now);
              countTakeover(caller.store().getStore(), old, now, atMs, position);
            });
    return book.state(caller.id());
  }

  /** See {@code Verification.led_since_ms}. */
  public OptionalLong ledSinceMs(Member member) {
    SavedShards store = book.entry(member.store().getStore());
    if (member.shard() >= store.getStatesCount()) {
      return OptionalLong.empty();
    }
    ShardState state = store.getStates(member.shard());
    if (state.getCopiesCount() < 2 || state.getInSyncCount() == 0) {
      return OptionalLong.empty();
    }
    long tookOverAtMs =
        store.getRecentTakeoversList().stream()
            .filter(each -> each.getShard() == member.shard())
            .mapToLong(SavedTakeover::getAtMs)
            .reduce(1, Math::max);
    return OptionalLong.of(state.getPrimary().equals(member.name()) ? tookOverAtMs : 0);
  }

  /** See {@code Verification.led_from}. It is for a copy that leads. */
  public long ledFrom(Member member) {
    SavedShards store = book.entry(member.store().getStore());
    if (store.containsTakenOverAfter(member.shard())) {
      return store.getTakenOverAfterOrThrow(member.shard()) + 1;
    }
    // An earlier takeover may have been of this shard, and has no position.
    return store.getPlacedTakeovers() == store.getTakeovers() ? 1 : 0;
  }

  /** Asks the primary of an epoch to hand over to a copy that is in sync. */
  void prefer(CopyId copy, long epoch) {
    ShardState old = book.state(copy);
    if (old.getEpoch() == epoch && ShardBook.inSync(old, copy.node())) {
      put(copy.store(), next(old).setPreferred(copy.node()).build());
    }
  }

  /** Makes a copy of a replica the one that readers are sent to. */
  void appoint(CopyId copy) {
    ShardState old = book.state(copy);
    ShardState.Builder now = next(old).setPrimary(copy.node()).clearAnyPair().clearInSync();
    put(copy.store(), now.addInSync(CopyProcess.newBuilder().setNode(copy.node())).build());
  }

  /** Rebuilds every state, above {@code number}, from those that the survivors know. */
  public void recovered(Recover recover, long number) {
    ShardRecovery recovery =
        new ShardRecovery(recover.getKnownShardsList(), recover.getRunningList(), number);
    book.stores()
        .forEach(
            (store, old) -> {
              SavedShards.Builder entry = old.toBuilder().clearStates();
              old.getStatesList().forEach(state -> entry.addStates(recovery.rebuild(state)));
              book = book.with(store, entry.build());
            });
  }

  private static Optional<ShardState.Builder> claim(
      ShardState old, CopyProcess caller, CopyProcess by) {
    return sameProcess(by, caller)
        ? Optional.of(
            next(old).setEpoch(old.getEpoch() + 1).setClaimant(by).clearPrimary().clearPreferred())
        : Optional.empty();
  }

  private static Optional<ShardState.Builder> accept(
      ShardState old, CopyProcess caller, List<CopyProcess> members) {
    Set<String> unused = new HashSet<>();
    old.getCopiesList().forEach(place -> unused.add(place.getNode()));
    if (!sameProcess(old.getClaimant(), caller)
        || members.isEmpty()
        || !sameProcess(members.get(0), caller)
        || !members.stream().allMatch(member -> unused.remove(member.getNode()))) {
      return Optional.empty();
    }
    return Optional.of(
        next(old)
            .setPrimary(caller.getNode())
            .clearInSync()
            .addAllInSync(members)
            .clearAnyPair()
            .clearStoppedBecause());
  }

  private void put(String store, ShardState now) {
    book = book.with(store, book.entry(store).toBuilder().setStates(now.getShard(), now).build());
  }

  private void countTakeover(
      String store, ShardState old, ShardState now, long atMs, OptionalLong position) {
    if (old.getInSyncCount() == 0
        || old.getInSync(0).getNode().equals(now.getInSync(0).getNode())) {
      return;
    }
    SavedShards.Builder entry = book.entry(store).toBuilder();
    entry
        .setTakeovers(entry.getTakeovers() + 1)
        .addRecentTakeovers(
            SavedTakeover.newBuilder()
                .setShard(now.getShard())
                .setFrom(old.getInSync(0).getNode())
                .setTo(now.getInSync(0).getNode())
                .setAtMs(atMs));
    position.ifPresent(
        end ->
            entry
                .putTakenOverAfter(now.getShard(), end)
                .setPlacedTakeovers(entry.getPlacedTakeovers() + 1));
    if (entry.getRecentTakeoversCount() > TAKEOVERS_KEPT) {
      entry.removeRecentTakeovers(0);
    }
    book = book.with(store, entry.build());
  }

  private static ShardState.Builder initial(StoreCopies copies, int shard) {
    ShardState.Builder state =
        placed(ShardState.newBuilder().setShard(shard).build(), copies).toBuilder();
    if (state.getCopiesCount() == 1) {
      String node = state.getCopies(0).getNode();
      state.setPrimary(node).addInSync(CopyProcess.newBuilder().setNode(node));
    }
    return state;
  }

  private static ShardState.Builder next(ShardState old) {
    return old.toBuilder().setVersion(old.getVersion() + 1);
  }

  /** The same state, with the copies and the moves that the registry has. */
  private static ShardState placed(ShardState old, StoreCopies copies) {
    int shard = old.getShard();
    ShardState.Builder state = old.toBuilder().clearCopies().clearShedding();
    for (Member member : copies.present(shard)) {
      if (copies.isShedding(member)) {
        state.addShedding(member.name()).setMoved(true);
        continue;
      }
      CopyPlace.Builder place =
          state.addCopiesBuilder().setNode(member.name()).setWrittenOff(member.writtenOff());
      for (Move move : copies.moves(shard, Phase.COPYING).toList()) {
        if (move.getTo() == member.node()) {
          place.setReplaces(copies.nodeName(move.getFrom()));
          state.setMoved(true);
        }
      }
    }
    boolean anyLeft = copies.all(shard).stream().anyMatch(member -> member.copy().getLeft());
    return copies.withSplit(state).setMoved(state.getMoved() || anyLeft).build();
  }

  private static boolean sameProcess(CopyProcess one, CopyProcess other) {
    return one.getNode().equals(other.getNode()) && one.getBootId() == other.getBootId();
  }
}
