package dev.cenotaph.authority.hosting;

import dev.cenotaph.authority.fences.Catalog;
import dev.cenotaph.authority.fences.PartialCensus;
import dev.cenotaph.authority.progress.Unconfirmed;
import dev.cenotaph.core.Positions;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Counts the settled erasures once every weaker store is retired. They then seldom change, so each
 * stretch of the fence log keeps its count until they do. Any thread may call.
 */
public final class SettledCensus {
  private record Basis(Positions weakened, Unconfirmed unconfirmed, long retainedChanges) {}

  private record Counted(Basis basis, long settled) {}

  /** By the stretch's first position. */
  private final Map<Long, Counted> kept = new ConcurrentHashMap<>();

  /** Reads one stretch at a time, so that other look-ups get their turns. */
  public long count(PartialCensus.Reader state) {
    long total = 0;
    for (var stretch : state.read(view -> stretches(view.catalog())).orElse(Map.of()).entrySet()) {
      Basis basis = stretch.getValue();
      Counted counted = kept.get(stretch.getKey());
      if (counted == null || !counted.basis.equals(basis)) {
        counted =
            new Counted(
                basis, state.read(view -> count(view.catalog(), basis.weakened)).orElseThrow());
        kept.put(stretch.getKey(), counted);
      }
      total += counted.settled;
    }
    return total;
  }

  private static Map<Long, Basis> stretches(Catalog catalog) {
    Map<Long, Basis> stretches = new HashMap<>();
    Unconfirmed unconfirmed = catalog.unconfirmed();
    Map<Long, Long> retainedChanges = catalog.retainedChanges();
    for (long first = 1; first <= catalog.weakened().last(); ) {
      Positions stretch = PartialCensus.stretchFrom(first);
      Positions weakened = catalog.weakened().intersect(stretch);
      stretches.put(
          first,
          new Basis(
              weakened, unconfirmed.within(weakened), retainedChanges.getOrDefault(first, 0L)));
      first = stretch.last() + 1;
    }
    return stretches;
  }

  private static long count(Catalog catalog, Positions weakened) {
    return catalog.entries(weakened).stream()
        .filter(entry -> catalog.awaitsNoStore(entry) && !catalog.isRetained(entry.id()))
        .count();
  }
}
