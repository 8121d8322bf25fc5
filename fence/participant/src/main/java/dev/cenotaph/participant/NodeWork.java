package dev.cenotaph.participant;

import dev.cenotaph.protocol.v1.Directives;
import dev.cenotaph.protocol.v1.Fence;
import dev.cenotaph.protocol.v1.Incarnation;
import dev.cenotaph.protocol.v1.StartReply;
import java.util.List;

/**
 * What a node does about erasures, as its {@link LifeCycle} drives it. That is the saga of its own
 * copy, or the sagas of the guests on its {@link Host}. The defaults do nothing. Gate loop only.
 */
interface NodeWork {
  /** For a copy that has yet to get its incarnation. */
  NodeWork NONE = new NodeWork() {};

  /** Hears of fences that have just been appended. */
  default void fetched(List<Fence> fresh) {}

  /** Is called after each change, before the gate lets any request pass. */
  default void beforeAdmitting(boolean serving) {}

  /** Is called after each change, while the node may sweep its own rows. */
  default void sweep(Directives directives) {}

  /** Looks for faults in the node's own store. It is called at each tick in good standing. */
  default void survey() {}

  default void tick(boolean serving, Directives directives) {}

  /** Goes on under a recovered authority. */
  default void rejoin(StartReply record, Incarnation self) {}

  /** The best condition that the node's own rows allow. */
  default Condition allows() {
    return Condition.SERVING;
  }

  default long backlog() {
    return 0;
  }

  default int exceptions() {
    return 0;
  }

  /** Runs {@code then} once the authority has the counts of the node's own sweeps. */
  default void stop(Runnable then) {
    then.run();
  }
}
