package dev.cenotaph.authority.state;

import static dev.cenotaph.authority.state.FenceState.conflict;

import com.google.common.collect.Lists;
import dev.cenotaph.authority.state.Registry.Member;
import dev.cenotaph.authority.state.v1.Intent;
import dev.cenotaph.authority.state.v1.Outcome;
import dev.cenotaph.authority.state.v1.Registration;
import dev.cenotaph.authority.state.v1.Split;
import dev.cenotaph.authority.state.v1.Stamp;
import dev.cenotaph.protocol.v1.ShardState;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * The authority's side of splitting one store. {@code models/move.pml} has the rules.
 *
 * <p>This is off: no route or node proposes a step, because store nodes cannot yet seed a child or
 * log a cut. journal/splitting.md lists what must be built before it is turned on.
 *
 * @param save puts the store's new entry in the registry
 */
record SplitLedger(
    StoreCopies copies, CopyLedger ledger, Consumer<Registration> save, Intent intent) {
  private static final int MAX_SHARDS = 1024;

  /**
   * The children are registered before they get a byte, so that every open erasure waits for them.
   */
  Outcome.Builder begin(int fromShards) {
    Registration store = copies.store();
    if (store.getSplitsList().stream().anyMatch(split -> split.getFromShards() == fromShards)) {
      return Outcome.newBuilder();
    }
    if (store.getShards() != fromShards || 2 * fromShards > MAX_SHARDS) {
      return conflict(
          store.getStore() + " has " + store.getShards() + " shards, and can have " + MAX_SHARDS);
    }
    if (copies.splitting()
        || store.getMovesCount() > 0
        || !copies.present().equals(copies.counted())) {
      return conflict(store.getStore() + " is still splitting, moving or rebuilding a copy");
    }
    Stamp stamp = ledger.stamps().apply(intent);
    save.accept(
        ledger
            .addChildren(copies, stamp)
            .setShards(2 * fromShards)
            .addAllModuli(Collections.nCopies(fromShards, 0))
            .addSplits(
                Split.newBuilder()
                    .setFromShards(fromShards)
                    .addAllParted(Collections.nCopies(fromShards, Stamp.getDefaultInstance()))
                    .setChangedIn(stamp.getRevision()))
            .build());
    return Outcome.newBuilder();
  }

  Outcome.Builder cut(int fromShards, Member caller, ShardState state) {
    int parent = caller.shard();
    if (!isUnderWay(fromShards)
        || parent >= fromShards
        || !state.getPrimary().equals(caller.name())) {
      return conflict("Only the primary of a shard that is splitting can cut it");
    }
    if (!isCut(parent)) {
      Registration.Builder store =
          copies.store().toBuilder()
              .setModuli(parent, 2 * fromShards)
              .setModuli(parent + fromShards, 2 * fromShards);
      newest(store).setChangedIn(ledger.stamps().apply(intent).getRevision());
      save.accept(store.build());
    }
    return Outcome.newBuilder();
  }

  /** Two shards part only when all their copies are clean, since any copy can seed another. */
  Outcome.Builder clean(int fromShards, Member caller) {
    if (!isUnderWay(fromShards) || !isCut(caller.shard() % fromShards)) {
      return conflict("The shard has not been cut");
    }
    List<Member> both = copies.counted(copies.holdersNow(caller.shard()));
    Registration.Builder store = copies.store().toBuilder();
    Split.Builder split = newest(store);
    int parent = caller.shard() % fromShards;
    if (split.getParted(parent).getRevision() == 0) {
      Set<Integer> clean = new TreeSet<>(split.getCleanCopiesList());
      List<Integer> numbers = Lists.transform(both, Member::number);
      clean.add(caller.number());
      if (clean.containsAll(numbers)) {
        Stamp stamp = ledger.stamps().apply(intent);
        numbers.forEach(clean::remove);
        split.setParted(parent, stamp).setChangedIn(stamp.getRevision());
      }
      split.clearCleanCopies().addAllCleanCopies(clean);
      save.accept(store.build());
    }
    return Outcome.newBuilder();
  }

  private boolean isUnderWay(int fromShards) {
    return copies.store().getSplitsCount() > 0 && copies.store().getShards() == 2L * fromShards;
  }

  private boolean isCut(int parent) {
    return copies.store().getModuli(parent) == copies.store().getShards();
  }

  private static Split.Builder newest(Registration.Builder store) {
    return store.getSplitsBuilder(store.getSplitsCount() - 1);
  }
}
