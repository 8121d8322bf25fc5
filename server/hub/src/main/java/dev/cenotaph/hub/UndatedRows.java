package dev.cenotaph.hub;

import dev.cenotaph.core.FenceLog;
import dev.cenotaph.core.Positions;
import dev.cenotaph.protocol.Generations;
import dev.cenotaph.protocol.StoreLevel;
import dev.cenotaph.protocol.v1.HostedStore;
import dev.cenotaph.protocol.v1.Hosting;
import java.util.stream.LongStream;

/**
 * Says whether a reopened subject's rows under a low guard are known to be old. That is so only if
 * the store was fenced at the reopening. Any other such rows are <em>undated</em>: a writer that
 * raises no guard may have added them since. An operator's answer does not date them, since a
 * restore may have brought others. Thread-safe.
 *
 * <p>Only the writer can look for them safely, since it holds the guard's lock. So the gate never
 * asks the store, and tells the writer instead.
 */
final class UndatedRows {
  /** What a writer does on finding undated rows. */
  enum Writer {
    /** It deletes all rows under a low guard. */
    DELETES,
    SPARES,
    /** It has found some, or reached no hub, and asks for its refusal to be put on record. */
    HAS_REFUSED
  }

  private record Orders(Hosting hosting, Positions joining, Positions answered) {
    static Orders of(HostedStore listed) {
      return new Orders(
          listed.getHosting(),
          Positions.from(listed.getJoining()),
          Positions.from(listed.getDirectives().getOldRows())
              .plus(Positions.from(listed.getDirectives().getNewRows())));
    }

    boolean fenced() {
      return StoreLevel.of(hosting) == StoreLevel.FENCED;
    }
  }

  private final FenceLog fences;
  private volatile Orders orders;

  UndatedRows(FenceLog fences, HostedStore listed) {
    this.fences = fences;
    orders = Orders.of(listed);
  }

  void update(HostedStore listed) {
    orders = Orders.of(listed);
  }

  /** Whether the subject is live, and any rows that it has under a low guard are undated. */
  boolean possible(String subject) {
    if (fences.generation(subject) == Generations.FIRST) {
      return false;
    }
    Orders now = orders;
    Erased latest = Erased.of(subject, fences, Long.MAX_VALUE);
    return now.fenced() ? latest.reopenedBefore(now.hosting) : latest.reopenedAt() != 0;
  }

  /** A fenced store hides them while an operator is asked. In a weaker one nobody is asked. */
  boolean failReads(String subject) {
    return !orders.fenced() && possible(subject);
  }

  /** Whether the gate must refuse a reopened subject's write. */
  boolean holdBack(String subject, Writer writer) {
    Orders now = orders;
    return anyFenceIn(now.joining, subject)
        || switch (writer) {
          case DELETES -> possible(subject) && (!now.fenced() || anyFenceIn(now.answered, subject));
          case SPARES -> false;
          case HAS_REFUSED -> true;
        };
  }

  private boolean anyFenceIn(Positions positions, String subject) {
    return !positions.isEmpty()
        && LongStream.of(fences.history(subject)).anyMatch(positions::contains);
  }
}
