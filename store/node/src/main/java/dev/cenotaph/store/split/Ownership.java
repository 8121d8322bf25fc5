package dev.cenotaph.store.split;

import dev.cenotaph.protocol.v1.ShardState;
import java.util.function.Function;

/** One copy's {@link Portion}, which only ever narrows. Thread-safe. */
public final class Ownership {
  private volatile Portion portion;
  private long version;

  public Ownership(int shard, int laidOut) {
    portion = Portion.first(shard, laidOut);
  }

  public Portion portion() {
    return portion;
  }

  /** A copy must tell this of each state before it leads or serves under it. */
  public synchronized void heard(ShardState state) {
    Portion old = portion;
    int modulus = Math.max(state.getModulus(), old.laidOut());
    if (state.getVersion() > version && modulus >= old.modulus()) {
      version = state.getVersion();
      portion =
          new Portion(
              old.shard(),
              old.laidOut(),
              modulus,
              state.getSplit(),
              state.hasCut() ? state.getCut() : null);
    }
  }

  /**
   * Runs a short step that judges records and queues them for the log. The portion cannot narrow
   * meanwhile. So once it has, any record queued later comes after all of the other half's.
   */
  public synchronized <T> T appending(Function<Portion, T> step) {
    return step.apply(portion);
  }
}
