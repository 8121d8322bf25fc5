package dev.cenotaph.hub;

import dev.cenotaph.hub.connector.StoreFailure;
import dev.cenotaph.protocol.v1.Directives;
import dev.cenotaph.protocol.v1.HostedStore;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;

/**
 * The answers of "old" on which a store that works in the background may act, for one incarnation.
 * A store's plans rest on them, so whoever is told that one has ended must end the store's run.
 * Thread-safe.
 */
final class OldAnswers {
  private final Turns turns;
  private final Sweeper.Setting setting;
  private final Map<Long, Erased> standing = new ConcurrentHashMap<>();

  /** The erasures about whose rows the store has asked. */
  private final Set<Long> doubted = ConcurrentHashMap.newKeySet();

  /**
   * The count of retries at which each answer was used up. The authority learns of that only with
   * the confirmation, and each new answer raises the count.
   */
  private final Map<Long, Long> usedUpAt = new ConcurrentHashMap<>();

  private final AtomicLong taken = new AtomicLong();

  OldAnswers(Turns turns, Sweeper.Setting setting) {
    this.turns = turns;
    this.setting = setting;
  }

  /** Whether the store may remove rows of this erasure's subject whose age it cannot tell. */
  boolean allows(long erasure) {
    doubted.add(erasure);
    return standing.containsKey(erasure);
  }

  /** How many answers have ever been taken. */
  long taken() {
    return taken.get();
  }

  /**
   * Takes the operator's answer about rows that the store has found. If they are in doubt and there
   * is none, it throws the question.
   */
  void settle(Erased one, long rows) throws IOException {
    if (rows == 0 || one.reopenedAt() == 0 || standing.containsKey(one.position())) {
      return;
    }
    HostedStore listed = setting.listed().get();
    Directives orders = listed.getDirectives();
    if (usedUpAt.getOrDefault(one.position(), -1L) != orders.getRetries()
        && turns.mayDelete(one, setting)) {
      standing.put(one.position(), one);
      taken.incrementAndGet();
    } else if (one.reopenedBefore(listed.getHosting()) || doubted.contains(one.position())) {
      throw Sweeper.names(orders.getNewRows(), one)
          ? new StoreFailure(
              "the subject's rows were called new. Give them generation " + (one.tombstone() + 1))
          : Sweeper.undated(one, listed.getHosting(), rows);
    }
  }

  /** Asks the authority again, and says whether an answer has ended, as it does with a hold. */
  boolean anyRevoked() throws StoreFailure {
    return standing.keySet().removeAll(turns.mayNotDelete(List.copyOf(standing.keySet())));
  }

  /** Uses up the answers whose rows have gone, and says whether there was one. */
  boolean useUp(Predicate<Erased> gone) {
    List<Erased> done = standing.values().stream().filter(gone).toList();
    for (Erased one : done) {
      usedUpAt.put(one.position(), setting.listed().get().getDirectives().getRetries());
      standing.remove(one.position());
      doubted.remove(one.position());
    }
    return !done.isEmpty();
  }
}
