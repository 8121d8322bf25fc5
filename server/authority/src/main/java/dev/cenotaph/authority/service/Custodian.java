package dev.cenotaph.authority.service;

import com.google.common.collect.Comparators;
import dev.cenotaph.authority.replication.Budget;
import dev.cenotaph.authority.state.View;
import dev.cenotaph.authority.state.v1.Change;
import dev.cenotaph.authority.state.v1.Declaration;
import dev.cenotaph.authority.state.v1.Outcome;
import dev.cenotaph.core.Loop;
import dev.cenotaph.protocol.Ids;
import dev.cenotaph.protocol.Limits;
import dev.cenotaph.protocol.v1.Aftermath;
import dev.cenotaph.protocol.v1.Lapse;
import dev.cenotaph.protocol.v1.RecheckOrder;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * What operators ask about erasures after they are confirmed. Calls throw and fail as {@link
 * Authority}'s do.
 */
public final class Custodian {
  private static final Duration LONGEST_WAIT = Duration.ofMinutes(1);
  private static final Duration POLL = Duration.ofMillis(50);
  private static final int RECHECKS_WAITING = 256;

  /** For each store that is not retired, its answer, or empty if none came in time. */
  public record Rechecked(long erasureId, Map<String, Optional<Aftermath>> stores) {}

  private final Loop loop;
  private final Access access;
  private final CallSender calls;
  private final Budget waiting =
      new Budget(RECHECKS_WAITING, () -> UnavailableException.tooMany("rechecks"));

  Custodian(Loop readLoop, Access access, CallSender calls) {
    this.loop = readLoop;
    this.access = access;
    this.calls = calls;
  }

  /**
   * Has a store, or every store if the name is empty, purge all erasures so far without waiting for
   * its deadline. Gives the fence log position that this reaches. A conflict if the store is
   * unknown or retired.
   */
  public CompletableFuture<Long> purge(String store, Requester caller) {
    return calls
        .send(Change.newBuilder().setPurge(store).setCountsPurge(true), caller)
        .thenApply(Outcome::getPurgeThrough);
  }

  /**
   * Has every store count the rows of the subject's latest erasure again. A conflict if it has
   * never been erased. The wait is capped at a minute; a store that is late still answers later.
   */
  public CompletableFuture<Rechecked> recheck(String subject, Duration wait, Requester caller) {
    Change.Builder change = Change.newBuilder().setRecheck(Ids.subject(subject));
    long endsAtNanos = loop.nanos() + Comparators.min(wait, LONGEST_WAIT).toNanos();
    return waiting.spend(
        1,
        () ->
            calls
                .send(change, caller)
                .thenCompose(outcome -> answers(outcome.getRecheck(), endsAtNanos)));
  }

  /**
   * Records that the rows under another spelling are someone else's. A conflict if there are none.
   */
  public CompletableFuture<?> declare(Declaration declaration, Requester caller) {
    return calls.send(Change.newBuilder().setDeclare(declaration), caller);
  }

  /** Runs a function on the state, as of everything acknowledged before the call. */
  public <T> CompletableFuture<T> read(Function<View, T> reader) {
    return access.read(reader);
  }

  /** An erasure's history in each store that is not retired, or has confirmed it. */
  public CompletableFuture<List<Aftermath>> aftermath(long erasureId) {
    return access.read(view -> view.aftermath(erasureId));
  }

  /** The lapses, of all erasures, whose numbers follow one. At most 1,000. */
  public CompletableFuture<List<Lapse>> lapses(long afterNumber, int limit) {
    return access.read(view -> view.lapses(afterNumber, Math.min(limit, Limits.PAGE_ROWS)));
  }

  private CompletableFuture<Rechecked> answers(RecheckOrder order, long endsAtNanos) {
    return access
        .read(
            view -> {
              Map<String, Optional<Aftermath>> stores = new LinkedHashMap<>();
              for (Aftermath store : view.aftermath(order.getPosition())) {
                boolean answered = store.getRecheck().getResult().getNumber() >= order.getNumber();
                if (!view.isRetired(store.getStore())) {
                  stores.put(store.getStore(), answered ? Optional.of(store) : Optional.empty());
                }
              }
              return new Rechecked(order.getPosition(), stores);
            })
        .thenCompose(
            soFar -> {
              if (!soFar.stores.containsValue(Optional.<Aftermath>empty())
                  || loop.nanos() - endsAtNanos >= 0) {
                return CompletableFuture.completedFuture(soFar);
              }
              return CompletableFuture.runAsync(() -> {}, task -> loop.schedule(POLL, task))
                  .thenCompose(later -> answers(order, endsAtNanos));
            });
  }
}
