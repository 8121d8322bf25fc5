package dev.cenotaph.store.copies;

import com.google.common.collect.Lists;
import dev.cenotaph.store.log.Lineage.Span;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Where a follower's log leaves its primary's. Epoch ids are random, so two logs that know an epoch
 * agree on all that both have of it, and on everything before.
 *
 * @param epochsKept how many of the follower's epochs stay
 * @param end the last offset on which the two agree
 * @param ahead the primary's epochs that the follower has yet to enter
 */
record Fork(int epochsKept, long end, List<Span> ahead) {
  /** Null if the follower's log cannot be cut back to any point of the primary's. */
  static @Nullable Fork of(List<Span> own, long ownEnd, List<Span> theirs) {
    List<Long> theirIds = Lists.transform(theirs, Span::epochId);
    for (int i = own.size() - 1; i >= 0; i--) {
      Span epoch = own.get(i);
      int match = theirIds.lastIndexOf(epoch.epochId());
      if (match >= 0) {
        long end = Math.min(Math.min(ownEnd, epoch.last()), theirs.get(match).last());
        return end < epoch.after()
            ? null
            : new Fork(i + 1, end, theirs.subList(match + 1, theirs.size()));
      }
    }
    // Every log that starts at 0 begins with an epoch of its own, which holds no record.
    return own.get(0).after() == 0 && theirs.get(0).after() == 0 ? new Fork(1, 0, theirs) : null;
  }
}
