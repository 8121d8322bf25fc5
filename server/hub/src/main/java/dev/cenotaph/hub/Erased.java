package dev.cenotaph.hub;

import com.google.protobuf.ByteString;
import dev.cenotaph.core.FenceLog;
import dev.cenotaph.hub.connector.Fences;
import dev.cenotaph.participant.RowScan;
import dev.cenotaph.participant.Target;
import dev.cenotaph.protocol.Generations;
import dev.cenotaph.protocol.v1.Hosting;
import java.util.Arrays;
import java.util.function.LongPredicate;

/**
 * Where a subject that has been erased stands, as far as a store may act on it.
 *
 * @param tombstone the generation of its latest erasure
 * @param position that erasure's place in the fence log
 * @param reopenedAt the place of the reopening that followed, or 0
 */
record Erased(String subject, long tombstone, long position, long reopenedAt) {
  /** By the fences up to a position, which must include one of the subject's. */
  static Erased of(String subject, FenceLog fences, long through) {
    long[] history = fences.historyOfErased(subject);
    if (history[history.length - 1] > through) {
      history = Arrays.stream(history).filter(at -> at <= through).toArray();
    }
    // Erasures and reopenings alternate, and the first fence has generation 2.
    int last = (history.length - 1) / 2 * 2;
    return new Erased(
        subject, last + 2L, history[last], last + 1 < history.length ? history[last + 1] : 0);
  }

  /** Whether the subject had been erased and reopened before. */
  boolean again() {
    return tombstone > Generations.FIRST + 1;
  }

  /** No hub admitted a write to the store before it joined, so none can be on its way. */
  boolean before(Hosting store) {
    return position <= store.getJoinedAt();
  }

  /**
   * Rows from before the store was fenced may then be from before the erasure, or from after it.
   */
  boolean reopenedBefore(Hosting store) {
    return reopenedAt != 0 && reopenedAt <= Math.max(store.getJoinedAt(), store.getRaisedAt());
  }

  /**
   * What the subject's rows of a generation, or under a guard, are. Those in doubt stay, and keep
   * the erasure partial until an operator has answered.
   */
  Fences.Fate fateOf(long generation, Hosting store, LongPredicate calledOld) {
    if (generation > tombstone) {
      return reopenedAt == 0 ? Fences.Fate.DISPUTED : Fences.Fate.LIVE;
    }
    return reopenedBefore(store) && !calledOld.test(position)
        ? Fences.Fate.DISPUTED
        : Fences.Fate.DEAD;
  }

  /**
   * Whether the target names rows above this tombstone. "Any generation" holds only for its own.
   */
  boolean isExceededBy(Target target) {
    return target.throughGeneration() > tombstone
        && (target.throughGeneration() != Long.MAX_VALUE || target.tombstone() == tombstone);
  }

  /** The one row that stands for all of the subject's in a patrol. */
  RowScan.Row rowsUnder(long guard) {
    return new RowScan.Row(subject, Math.max(guard, tombstone), ByteString.EMPTY);
  }
}
