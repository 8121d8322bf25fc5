package dev.cenotaph.participant.maintenance;

import com.google.common.primitives.Longs;
import dev.cenotaph.core.Positions;
import dev.cenotaph.participant.saga.Receipts;
import dev.cenotaph.participant.saga.Saga;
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
 * Tracks <em>lapses</em>: erasures whose confirmation was withdrawn because a patrol or a recheck
 * found one of their rows. Gate loop only.
 *
 * <p>The order is: commit the find, remove the rows, scan the whole store without another find, and
 * only then let the saga sweep and verify. Removing first could lose the alarm in a crash. Letting
 * the saga go first would confirm on the word of a verifier that cannot see an unindexed row.
 */
public final class Lapses {
  private static final Logger LOG = LoggerFactory.getLogger(Lapses.class);

  /** Lets slow work learn which erasures had a find while it ran. */
  static final class FindTracker {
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
  private final List<FindTracker> trackeres = new ArrayList<>();

  /** The lapsed erasures, which the saga may not confirm yet. */
  private Positions held = Positions.NONE;

  private Positions committed = Positions.NONE;

  /** Every erasure that has ever lapsed on this node. */
  private Positions ever = Positions.NONE;

  /**
   * Erasures that a recovery of the authority has withdrawn as a precaution, though no row was
   * found.
   */
  private Positions doubted = Positions.NONE;

  public Lapses(Receipts receipts, Saga saga, MeterRegistry metrics) {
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
    // A scan or a purge that is already under way began too early to vouch for these erasures.
    unsettle(recovered);
    ever = ever.plus(Positions.from(record.getEverLapsed()));
    saga.hold(held);
  }

  /** Lapses that the authority has committed, and that no later confirmation has ended. */
  Positions withdrawn() {
    return ever.minus(receipts.confirmed()).minus(doubted);
  }

  /** Reports again those lapses that a recovered authority has forgotten. */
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

  FindTracker trackFinds() {
    FindTracker tracker = new FindTracker();
    trackeres.add(tracker);
    return tracker;
  }

  /** The confirmations that the authority holds, and that no find has withdrawn. */
  Positions standing() {
    return receipts.confirmed().minus(held);
  }

  /**
   * The erasures of which no row should be left. In quarantine that leaves out the lapsed ones,
   * which the node may have yet to sweep.
   */
  Positions swept() {
    return saga.quarantined() ? standing() : standing().plus(held);
  }

  Positions held() {
    return held;
  }

  /**
   * The lapses that the authority has committed. A clean scan that begins now may {@link #release}
   * them.
   */
  Positions committed() {
    return committed;
  }

  Positions ever() {
    return ever;
  }

  /**
   * Reports how many rows were found of each confirmed or lapsed erasure, by its position. Runs
   * {@code then} once the authority has committed the report.
   */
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

  /** Keeps any scan or purge that is already under way from vouching for these erasures. */
  void unsettle(Positions positions) {
    trackeres.forEach(tracker -> tracker.seen = tracker.seen.plus(positions));
  }

  /** Hands erasures back to the saga. */
  void release(Positions positions) {
    held = held.minus(positions);
    committed = committed.minus(positions);
    saga.redo(positions);
  }
}
