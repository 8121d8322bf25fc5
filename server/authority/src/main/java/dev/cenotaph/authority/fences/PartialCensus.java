package dev.cenotaph.authority.fences;

import dev.cenotaph.authority.progress.Unconfirmed;
import dev.cenotaph.authority.requests.RequestTerms;
import dev.cenotaph.authority.state.View;
import dev.cenotaph.core.Positions;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;

/**
 * Counts the partial erasures. A new store makes every erasure partial at once, so the count of
 * each stretch of the fence log is kept until a receipt or a due date changes it. Any thread may
 * call.
 */
public final class PartialCensus {
  private static final int STRETCH = 8192;

  /**
   * Of the erasures that wait for a store.
   *
   * @param oldestAtMs {@link Long#MAX_VALUE} if there is none
   * @param retained those of which some store keeps rows too
   */
  public record Tally(long partial, long atRisk, long overdue, long oldestAtMs, long retained) {
    public static final Tally NONE = new Tally(0, 0, 0, Long.MAX_VALUE, 0);

    Tally plus(Tally more) {
      return new Tally(
          partial + more.partial,
          atRisk + more.atRisk,
          overdue + more.overdue,
          Math.min(oldestAtMs, more.oldestAtMs),
          retained + more.retained);
    }
  }

  /** Runs a function on the present state. The result is empty if there is none yet. */
  public interface Reader {
    <T> Optional<T> read(Function<View, T> function);
  }

  /** Each rises with a change, to a stretch's kept rows or to any due date. */
  private record Changes(long retained, long dueDates) {}

  /** A stretch's tally, and the confirmations and the span of time for which it holds. */
  private record Counted(
      Tally tally, Unconfirmed under, Changes changes, long fromMs, long untilMs) {
    boolean holds(Unconfirmed now, Changes latest, long nowMs) {
      return latest.equals(changes) && fromMs <= nowMs && nowMs < untilMs && under.equals(now);
    }
  }

  /** All that a kept tally depends on, apart from the time. */
  private record Basis(
      Unconfirmed unconfirmed, Map<Long, Long> retainedChanges, long dueDatesChangedIn) {}

  /** By the stretch's first position. */
  private final Map<Long, Counted> kept = new ConcurrentHashMap<>();

  /** Reads one stretch at a time, so that other look-ups get their turns. */
  public Tally count(Reader state, long nowMs) {
    Basis basis =
        state
            .read(
                view ->
                    new Basis(
                        view.catalog().unconfirmed(),
                        view.catalog().retainedChanges(),
                        view.catalog().dueDatesChangedIn()))
            .orElse(null);
    if (basis == null) {
      return Tally.NONE;
    }
    Unconfirmed all = basis.unconfirmed;

    Positions unsettled = all.anywhere();
    kept.keySet().removeIf(first -> unsettled.intersect(stretchFrom(first)).isEmpty());
    Tally total = Tally.NONE;
    for (Positions left = unsettled; !left.isEmpty(); ) {
      long first = firstOfStretch(left.lowest(1).last());
      Changes changed =
          new Changes(basis.retainedChanges.getOrDefault(first, 0L), basis.dueDatesChangedIn);
      Positions stretch = stretchFrom(first);
      Counted counted = kept.get(first);
      if (counted == null || !counted.holds(all.within(stretch), changed, nowMs)) {
        counted = state.read(view -> count(view.catalog(), stretch, changed, nowMs)).orElse(null);
        if (counted == null) {
          return Tally.NONE;
        }
        kept.put(first, counted);
      }
      total = total.plus(counted.tally);
      left = left.minus(stretch);
    }
    return total;
  }

  public static long firstOfStretch(long position) {
    return (position - 1) / STRETCH * STRETCH + 1;
  }

  public static Positions stretchFrom(long first) {
    return Positions.range(first, first + STRETCH - 1);
  }

  private static Counted count(Catalog catalog, Positions stretch, Changes changed, long nowMs) {
    Unconfirmed under = catalog.unconfirmed().within(stretch);
    Tally tally = Tally.NONE;
    long untilMs = Long.MAX_VALUE;
    for (Catalog.Entry entry : catalog.entries(under.anywhere())) {
      if (under.byStores().contains(entry.id()) || !catalog.awaitsNoStore(entry)) {
        long dueAtMs = RequestTerms.dueAtMs(entry.intent());
        boolean atRisk = RequestTerms.atRisk(dueAtMs, nowMs);
        boolean overdue = dueAtMs < nowMs;
        tally =
            tally.plus(
                new Tally(
                    1,
                    atRisk ? 1 : 0,
                    overdue ? 1 : 0,
                    entry.intent().getAtMs(),
                    changed.retained > 0 && catalog.isRetained(entry.id()) ? 1 : 0));
        if (!overdue) {
          untilMs = Math.min(untilMs, atRisk ? dueAtMs + 1 : RequestTerms.atRiskFromMs(dueAtMs));
        }
      }
    }
    return new Counted(tally, under, changed, nowMs, untilMs);
  }
}
