package dev.cenotaph.store.writable;

import static com.google.common.base.Preconditions.checkState;

import dev.cenotaph.engines.JournaledEngine;
import dev.cenotaph.participant.RowScan;
import dev.cenotaph.protocol.Limits;
import dev.cenotaph.store.data.CopyContext;
import dev.cenotaph.store.data.Fencing;
import dev.cenotaph.store.split.Portion;
import dev.cenotaph.store.v1.Position;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * The last resort of a repair, for a shard that a split made and of which nothing survives. Files
 * from before that split have the shard's rows among its parent's, on whichever node they lie.
 */
record Inheritance(CopyContext child, Fencing fences) {
  /**
   * Fetches the best files of the nearest ancestor that has the shard's rows, ready to be swapped
   * in. It blocks.
   *
   * @param mayBeEmpty whether the operator has chosen to go on without any
   * @param goOnWithout throws unless the repair may do without these nodes' answers. The text is to
   *     end its refusal.
   * @throws IllegalStateException if the operator has a step to take first
   */
  Optional<Holding> fetch(boolean mayBeEmpty, BiConsumer<List<String>, String> goOnWithout)
      throws IOException {
    int laidOut = child.identity().store().shards();
    Portion own = Portion.first(child.identity().shard(), laidOut);
    for (Portion born = own; born.isChild(); born = Portion.first(born.otherHalf(), laidOut)) {
      List<Holding> offers =
          offersOf(born.otherHalf(), silent -> goOnWithout.accept(silent, ". " + advice(own)));
      while (!offers.isEmpty()) {
        Holding best = Holding.furthest(offers.stream()).orElseThrow();
        offers.remove(best);
        Salvage.fetch(
            child,
            best,
            Position.newBuilder().setShard(born.otherHalf()).setHeir(own.shard()),
            fences);
        if (fetchedRowOf(own)) {
          return Optional.of(
              new Holding(best.node(), null, best.reaches(), best.lineage().unnumbered()));
        }
        child.data().tidy();
      }
    }
    checkState(
        mayBeEmpty || !own.isChild(),
        "No copy has a row of this shard, which a split made. %s. To go on without one, add --from %s",
        advice(own),
        child.identity().node());
    return Optional.empty();
  }

  private String advice(Portion own) {
    return "If you have kept a backup of shard %s from before the split, stop this node, copy that backup into %s, start it and ask again"
        .formatted(own.otherHalf(), child.layout().backups());
  }

  private List<Holding> offersOf(int ancestor, Consumer<List<String>> goOnWithout) {
    var copies = new OtherCopies(child, ancestor);
    List<String> silent = new ArrayList<>();
    List<Holding> offers = new ArrayList<>(copies.askForHeir(child.identity().shard(), silent));
    offers.removeIf(offer -> offer.lastRecord() == 0);
    List<String> holders = child.peers().copiesOf(ancestor);
    if (!child.peers().hasMoved(ancestor)) {
      silent.retainAll(holders);
    }
    goOnWithout.accept(silent);
    // The ancestor's own repair may find more, on a replica.
    checkState(
        offers.stream().noneMatch(offer -> holders.contains(offer.node()))
            || holders.stream()
                .flatMap(node -> child.peers().node(node).stream())
                .anyMatch(node -> copies.endOf(node).isPresent()),
        "Shard %s may hold this shard's rows from before a split. Accept its loss first, and ask again once it serves",
        ancestor);
    return offers;
  }

  /** A parent that was rebuilt from a cleaned log claims the first modulus, and has no such row. */
  private boolean fetchedRowOf(Portion own) throws IOException {
    // The repair tells the operator of damage.
    if (child.data().damageInIncoming(child.identity().store().kind()) != null) {
      return true;
    }
    try (JournaledEngine engine = child.openEngine(child.data().incoming())) {
      RowScan scan = engine.rows().rawScan();
      String cursor = "";
      do {
        RowScan.Stretch stretch = scan.scan(cursor, Limits.PAGE_ROWS);
        if (stretch.rows().stream().anyMatch(row -> own.owns(row.subject()))) {
          return true;
        }
        cursor = stretch.next();
      } while (!cursor.isEmpty());
      return false;
    }
  }
}
