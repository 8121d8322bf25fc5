package dev.cenotaph.store.copies;

import dev.cenotaph.protocol.v1.CopyProcess;
import java.util.List;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Which followers count. One follower of the set is enough. While a change of the set is undecided,
 * one of each set is needed, since a takeover may go by either.
 *
 * @param accepted the set at the authority, with the primary first
 */
record CommitRule(List<CopyProcess> accepted, @Nullable List<CopyProcess> proposed) {
  /** The highest number that enough followers have reached. A primary alone needs none. */
  long reached(ToLongFunction<CopyProcess> byFollower) {
    long reached = reachedIn(accepted, byFollower);
    return proposed == null ? reached : Math.min(reached, reachedIn(proposed, byFollower));
  }

  static long reachedIn(List<CopyProcess> set, ToLongFunction<CopyProcess> byFollower) {
    long reached = set.size() == 1 ? Long.MAX_VALUE : -1;
    for (int i = 1; i < set.size(); i++) {
      reached = Math.max(reached, byFollower.applyAsLong(set.get(i)));
    }
    return reached;
  }
}
