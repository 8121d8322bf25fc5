package dev.cenotaph.store.writable;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.cenotaph.protocol.config.StoreSpec;
import dev.cenotaph.protocol.v1.CopyPlace;
import dev.cenotaph.store.copies.CopyLog;
import dev.cenotaph.store.data.CopyContext;
import dev.cenotaph.store.data.StoreIncarnation;
import io.grpc.Status;
import java.time.Duration;
import java.util.List;

/**
 * Keeps a primary's damaged rows from spreading to a copy that the third could rebuild, or to the
 * new copy of a move, whose end could delete the last sound rows.
 */
final class SeedCheck {
  private static final Duration HAND_OVER_PATIENCE = Duration.ofSeconds(5);
  private static final Duration POLL = Duration.ofMillis(100);

  private final CopyContext context;
  private final StoreIncarnation store;
  private final CopyLog log;

  SeedCheck(CopyContext context, StoreIncarnation store, CopyLog log) {
    this.context = context;
    this.store = store;
    this.log = log;
  }

  /**
   * Reads all the rows. It throws DATA_LOSS if they are damaged and are not to be sent.
   *
   * @param damaged the copies that have told the receiver that their rows are damaged
   */
  void giveWayIfDamaged(String receiver, List<String> damaged) {
    List<CopyPlace> places = context.peers().placesOf(context.identity().shard());
    boolean moving =
        places.stream()
            .anyMatch(place -> place.getNode().equals(receiver) && !place.getReplaces().isEmpty());
    // More hand-overs would only pass the shard back and forth.
    boolean twoGaveWay = damaged.size() > 1;
    if (twoGaveWay && !moving) {
      return;
    }
    String damage = store.awaitDamage();
    if (damage == null) {
      return;
    }

    // The end of an only copy's move deletes the log and backups that could mend its rows.
    if (context.peers().copiesOf(context.identity().shard()).size() < StoreSpec.REPLICATED) {
      throw Status.DATA_LOSS
          .withDescription("Its rows are damaged, so its shard does not move. Restore it first")
          .asRuntimeException();
    }
    if (context.peers().hasOneInSync(context.identity().shard())) {
      throw Status.DATA_LOSS
          .withDescription("Its rows are damaged, so its shard gains no copy. Restore it first")
          .asRuntimeException();
    }
    if (!twoGaveWay && handOver()) {
      throw Status.DATA_LOSS.withDescription("Its rows are damaged").asRuntimeException();
    }
    List<String> unheard =
        places.stream()
            .filter(place -> !place.getWrittenOff())
            .map(CopyPlace::getNode)
            .filter(node -> !node.equals(receiver) && !node.equals(context.identity().node()))
            .filter(node -> !damaged.contains(node))
            .toList();
    if (moving && !unheard.isEmpty()) {
      throw Status.DATA_LOSS
          .withDescription(
              "Its rows are damaged, and the sound ones may be on "
                  + String.join(" or ", unheard)
                  + ". Start that node and rebuild the damaged copies, or write it off")
          .asRuntimeException();
    }
  }

  /** Says whether it has stopped leading. */
  private boolean handOver() {
    Stopwatch waited = Stopwatch.createStarted();
    while (context.identity().node().equals(log.primary())) {
      if (waited.elapsed().compareTo(HAND_OVER_PATIENCE) > 0) {
        return false;
      }
      log.giveWay("its rows are damaged");
      Uninterruptibles.sleepUninterruptibly(POLL);
    }
    return true;
  }
}
