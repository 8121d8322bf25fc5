package dev.cenotaph.authority.state;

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

  /** {@code oldestAtMs} is {@link Long#MAX_VALUE} if none is partial. */
  public record Tally(long partial, long atRisk, long overdue, long oldestAtMs) {
    static final Tally NONE = new Tally(0, 0, 0, Long.MAX_VALUE);

    Tally plus(Tally more) {
      return new Tally(
          partial + more.partial,
          atRisk + more.atRisk,
          overdue + more.overdue,
          Math.min(oldestAtMs, more.oldestAtMs));
    }
  }

  /** Runs a function on the present state. The result is empty if there is none yet. */
  public interface Reader {
    <T> Optional<T> read(Function<View, T> function);
  }

  /** A stretch's tally, and the confirmations and the span of time for which it holds. */
  private record Counted(Tally tally, Unconfirmed under, long fromMs, long untilMs) {
    boolean holds(Unconfirmed now, long nowMs) {
      return fromMs <= nowMs && nowMs < untilMs && under.equals(now);
    }
  }

  /** By the stretch's first position. */
  private final Map<Long, Counted> kept = new ConcurrentHashMap<>();

  /** Reads one stretch at a time, so that other look-ups get their turns. */
  public Tally count(Reader state, long nowMs) {
    Unconfirmed all = state.read(view -> view.catalog().unconfirmed()).orElse(null);
    if (all == null) {
      return Tally.NONE;
    }
    Positions unsettled = all.anywhere();
    kept.keySet().removeIf(first -> unsettled.intersect(stretchFrom(first)).isEmpty());
    Tally total = Tally.NONE;
    for (Positions left = unsettled; !left.isEmpty(); ) {
      long first = (left.lowest(1).last() - 1) / STRETCH * STRETCH + 1;
      Positions stretch = stretchFrom(first);
      Counted counted = kept.get(first);
      if (counted == null || !counted.holds(all.within(stretch), nowMs)) {
        counted = state.read(view -> count(view.catalog(), stretch, nowMs)).orElse(null);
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

  private static Positions stretchFrom(long first) {
    return Positions.range(first, first + STRETCH - 1);
  }

  private static Counted count(Catalog catalog, Positions stretch, long nowMs) {
    Unconfirmed under = catalog.unconfirmed().within(stretch);
    Tally tally = Tally.NONE;
    long untilMs = Long.MAX_VALUE;
    for (Catalog.Entry entry : catalog.entries(under.anywhere())) {
      if (under.byStores().contains(entry.id()) || !catalog.isComplete(entry)) {
        long dueAtMs = Terms.dueAtMs(entry.intent());
        boolean atRisk = Terms.atRisk(dueAtMs, nowMs);
        boolean overdue = dueAtMs < nowMs;
        tally = tally.plus(new Tally(1, atRisk ? 1 : 0, overdue ? 1 : 0, entry.intent().getAtMs()));
        if (!overdue) {
          untilMs = Math.min(untilMs, atRisk ? dueAtMs + 1 : Terms.atRiskFromMs(dueAtMs));
        }
      }
    }
    return new Counted(tally, under, nowMs, untilMs);
  }
}
