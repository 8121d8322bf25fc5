package dev.cenotaph.hub;

import dev.cenotaph.core.FenceLog;
import dev.cenotaph.core.Positions;
import dev.cenotaph.hub.connector.ReadableStore;
import dev.cenotaph.participant.Claim;
import dev.cenotaph.protocol.Generations;
import dev.cenotaph.protocol.StoreLevel;
import dev.cenotaph.protocol.v1.HostedStore;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.LongStream;

/**
 * Says which reopened subjects a store must not write yet. Such a subject's first write deletes the
 * rows under a lower guard, and those that the store had when it joined may be new. Thread-safe.
 *
 * <p>That is so until the store has confirmed the subject's erasures. It is so again if rows that
 * an operator called new are restored with their old guard. Only the sweeping hub sees the mark, so
 * for those few subjects every hub asks the store before each write.
 *
 * <p>In a counted store, any reopened subject may have new rows from a writer that raises no guard.
 */
final class UndatedRows {
  private record Orders(Positions joining, Positions calledNew, boolean counted) {}

  private final FenceLog fences;
  private final Set<String> unguarded = ConcurrentHashMap.newKeySet();
  private volatile Orders orders = new Orders(Positions.NONE, Positions.NONE, false);

  UndatedRows(FenceLog fences) {
    this.fences = fences;
  }

  void update(HostedStore listed) {
    orders =
        new Orders(
            Positions.from(listed.getJoining()),
            Positions.from(listed.getDirectives().getNewRows()),
            StoreLevel.of(listed.getHosting()) == StoreLevel.COUNTED);
  }

  boolean holdBack(String subject) {
    return unguarded.contains(subject) || anyFenceIn(orders.joining, subject);
  }

  /** Completes, and never fails, once {@link #holdBack} is right for these writes. */
  CompletableFuture<?> lookBefore(
      List<? extends Claim> writes,
      Function<String, CompletableFuture<ReadableStore.Count>> count) {
    Positions calledNew = orders.calledNew;
    return CompletableFuture.allOf(
        writes.stream()
            .filter(write -> write.generation() > Generations.FIRST)
            .map(Claim::subject)
            .filter(
                subject ->
                    orders.counted
                        ? fences.generation(subject) > Generations.FIRST
                        : anyFenceIn(calledNew, subject))
            .distinct()
            .map(
                subject ->
                    count
                        .apply(subject)
                        .handle(
                            (found, failure) ->
                                note(subject, failure == null && isSafe(subject, found))))
            .toArray(CompletableFuture<?>[]::new));
  }

  private boolean isSafe(String subject, ReadableStore.Count found) {
    Erased latest = Erased.of(subject, fences, Long.MAX_VALUE);
    return found.rows() == 0
        || found.generation() > latest.tombstone()
        || found.generation() == ReadableStore.NO_GUARD
        || !(orders.counted || orders.calledNew.contains(latest.position()));
  }

  private boolean note(String subject, boolean safe) {
    return safe ? unguarded.remove(subject) : unguarded.add(subject);
  }

  private boolean anyFenceIn(Positions positions, String subject) {
    return !positions.isEmpty()
        && LongStream.of(fences.history(subject)).anyMatch(positions::contains);
  }
}
