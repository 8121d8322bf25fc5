package dev.cenotaph.bench.check;

import static dev.cenotaph.bench.history.Event.NEVER;

import dev.cenotaph.bench.history.Event;
import dev.cenotaph.bench.history.Event.Count;
import dev.cenotaph.bench.history.Event.Row;
import java.util.List;

/**
 * At the end, every copy of a shard counts exactly the rows that the scan of its primary found.
 * {@link RowRules} holds those to the writes, so this holds the followers to them too.
 */
record CopyRules(CheckContext context, Timeline timeline) {
  void check(List<Event> events) {
    long completeThrough = timeline.completeThrough(NEVER);
    if (timeline.maybeErased(completeThrough + 1, NEVER)) {
      // Each copy sweeps at its own pace, so an unfinished erasure leaves any count possible.
      return;
    }
    for (Event event : events) {
      if (event instanceof Count count
          && count.last()
          && context.stores().replicated(count.store())) {
        long scanned =
            events.stream()
                .filter(e -> e instanceof Row row && row.store() == count.store())
                .count();
        // After an erasure, ErasureRules reports the rows that are too many.
        if (count.rows() < scanned || (count.rows() > scanned && completeThrough == 0)) {
          context.report(Violation.COPIES_DIFFER, count.store(), count.node(), count);
        }
      }
    }
  }
}
