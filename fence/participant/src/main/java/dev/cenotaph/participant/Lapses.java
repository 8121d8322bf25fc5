package dev.cenotaph.participant;

import com.google.common.primitives.Longs;
import dev.cenotaph.core.Positions;
import dev.cenotaph.protocol.v1.Find;
import dev.cenotaph.protocol.v1.Finds;
import dev.cenotaph.protocol.v1.NodeCustody;
import dev.cenotaph.protocol.v1.Observation;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The erasures whose confirmation a find has withdrawn. Gate loop only.
 *
 * <p>The order is: commit the find, remove the rows, scan the whole store without another find, and
 * only then let the saga sweep and verify. Removing first could lose the alarm in a crash. Letting
 * the saga go first would confirm on the word of a verifier that cannot see an unindexed row.
 */
final class Lapses {
  private static final Logger LOG = LoggerFactory.getLogger(Lapses.class);

  /** Lets slow work learn which erasures had a find while it ran. */
  static final class Witness {
    private Positions seen = Positions.NONE;

    void reset() {
      seen = Positions.NONE;
    }

    Positions seen() {
      return seen;
    }
  }

  private final Receipts receipts;
  private final Saga saga;
  private final Counter alarms;
  private final List<Witness> witnesses = new ArrayList<>();

  /** Kept from the saga, and those of them whose find the authority has committed. */
  private Positions held = Positions.NONE;

  private Positions committed = Positions.NONE;
  private Positions ever = Positions.NONE;

  /** Withdrawn by a recovery of the authority alone, with no find that is still open. */
  private Positions doubted = Positions.NONE;

  Lapses(Receipts receipts, Saga saga, MeterRegistry metrics) {
    this.receipts = receipts;
    this.saga = saga;
    alarms = metrics.counter("cenotaph.lapses");
  }

  /** Takes in the authority's record, at a start or after the authority's recovery. */
  void adopt(NodeCustody record) {
    Positions lapsed = Positions.from(record.getLapsed());
    Positions recovered = Positions.from(record.getDoubted());
    doubted = recovered.minus(lapsed);
    held = held.plus(lapsed).plus(doubted);
    committed = committed.plus(lapsed).plus(doubted);
    // A scan or a purge that is under way began too early to count for them.
    unsettle(recovered);
    ever = ever.plus(Positions.from(record.getEverLapsed()));
    saga.hold(held);
  }

  /** Lapses that the authority has committed, and that no later confirmation has ended. */
  Positions withdrawn() {
    return ever.minus(receipts.confirmed()).minus(doubted);
  }

  /** Withdraws again those of them that a recovered authority does not know of. */
  void reportAgain(Positions withdrawn) {
    Positions forgotten = withdrawn.intersect(receipts.confirmed().plus(doubted));
    if (forgotten.isEmpty()) {
      return;
    }
    committed = committed.minus(forgotten);
    SortedMap<Long, Long> uncounted = new TreeMap<>();
    forgotten.forEachRange(
        (first, last) -> LongStream.rangeClosed(first, last).forEach(at -> uncounted.put(at, 0L)));
    found(uncounted, Find.Finder.RECOVERY, () -> {});
  }

  Witness witness() {
    Witness witness = new Witness();
    witnesses.add(witness);
    return witness;
  }

  /** The confirmations that the authority holds, and that no find has withdrawn. */
  Positions standing() {
    return receipts.confirmed().minus(held);
  }

  /** Those of which no row should be left. Until its quarantine ends, a node owes some sweeps. */
  Positions swept() {
    return saga.quarantined() ? standing() : standing().plus(held);
  }

  Positions held() {
    return held;
  }

  /** Those that a scan which begins now may {@link #release}. */
  Positions committed() {
    return committed;
  }

  Positions ever() {
    return ever;
  }

  /** Reports rows by position, each standing or held. Runs {@code then} at the commit. */
  void found(SortedMap<Long, Long> rows, Find.Finder finder, Runnable then) {
    Positions positions = Positions.of(Longs.toArray(rows.keySet()));
    Positions fresh = positions.minus(held.minus(doubted));
    if (!fresh.isEmpty()) {
      alarms.increment((double) fresh.size());
      LOG.error(
          "ALARM: a {} found rows of confirmed erasures {}; they are partial again", finder, fresh);
    }
    held = held.plus(positions);
    ever = ever.plus(positions);
    doubted = doubted.minus(positions);
    unsettle(positions);
    Finds.Builder finds = Finds.newBuilder();
    rows.forEach(
        (position, count) ->
            finds.addFindsBuilder().setPosition(position).setRows(count).setFinder(finder));
    saga.hold(positions);
    receipts.withdraw(positions);
    receipts.observe(
        Observation.newBuilder().setFound(finds),
        () -> {
          committed = committed.plus(positions);
          then.run();
        });
  }

  /** Says that no scan or purge that has begun by now counts for these erasures. */
  void unsettle(Positions positions) {
    witnesses.forEach(witness -> witness.seen = witness.seen.plus(positions));
  }

  /** Hands erasures back to the saga. */
  void release(Positions positions) {
    held = held.minus(positions);
    committed = committed.minus(positions);
    saga.redo(positions);
  }
}
