package dev.cenotaph.store.writable;

import static com.google.common.base.Preconditions.checkState;

import dev.cenotaph.core.Io;
import dev.cenotaph.store.data.Backup;
import dev.cenotaph.store.data.CopyContext;
import dev.cenotaph.store.log.Lineage;
import dev.cenotaph.store.split.Portion;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * The last resort of a repair, for a shard that a split made and of which nothing survives. Data
 * from before that split has the shard's rows among its parent's.
 */
record Inheritance(CopyContext child, WritableCopies onNode) {
  /**
   * A new backup of the nearest ancestor on this node that may hold the shard's rows. It blocks.
   *
   * @param mayBeEmpty whether the operator has chosen to go on without any
   * @throws IllegalStateException if the operator has a step to take first
   */
  Optional<Holding> find(boolean mayBeEmpty) {
    int laidOut = child.identity().store().shards();
    Portion own = Portion.first(child.identity().shard(), laidOut);
    for (Portion born = own; born.isChild(); born = Portion.first(born.otherHalf(), laidOut)) {
      WritableCopy parent = onNode.find(born.otherHalf());
      if (parent != null && mayHoldChild(parent, born)) {
        checkState(
            parent.incarnation().notServing() == null,
            "Shard %s may hold this shard's rows from before a split. Accept its loss first, and ask again once it serves",
            born.otherHalf());
        if (hasRowOf(own, parent)) {
          return Optional.of(backUp(parent));
        }
      }
    }
    checkState(
        mayBeEmpty || !own.isChild(),
        "No copy has a row of this shard, which a split made. If shard %s has a backup from before the split, stop this node, copy that backup into %s, start it and ask again. To go on with no rows, add --from %s",
        own.otherHalf(),
        child.layout().backups(),
        child.identity().node());
    return Optional.empty();
  }

  private static boolean mayHoldChild(WritableCopy parent, Portion born) {
    return parent.incarnation().heldModulus() < born.modulus()
        && parent.current().holding().withBackups(parent.context()).stream()
            .anyMatch(source -> source.lastRecord() > 0);
  }

  /** A parent that was rebuilt from a cleaned log claims the first modulus, and has no such row. */
  private static boolean hasRowOf(Portion own, WritableCopy parent) {
    return CompletableFuture.supplyAsync(
            () -> Io.call(() -> parent.incarnation().hasRowOf(own)), parent.context().upkeep())
        .join();
  }

  private Holding backUp(WritableCopy parent) {
    Backup backup =
        CompletableFuture.supplyAsync(
                () -> Io.call(() -> parent.incarnation().backup()), parent.context().upkeep())
            .join();
    Lineage lineage = parent.context().data().lineage().unnumbered();
    return new Holding(child.identity().node(), backup, backup.marker(), lineage);
  }
}
