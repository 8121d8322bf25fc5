package dev.cenotaph.store.data;

import dev.cenotaph.core.HistoryTag;
import dev.cenotaph.engines.PurgeMark;
import dev.cenotaph.protocol.config.StoreSpec;
import java.io.IOException;

/** Says whether a copy's engine may borrow a segment of its write log. For one thread. */
final class LendingRule {
  private final CopyContext copy;
  private boolean logIsPurged;

  LendingRule(CopyContext copy) {
    this.copy = copy;
  }

  /** An only copy writes its values twice, because nothing but its log can mend its rows. */
  boolean allows() throws IOException {
    return copy.mayBorrow()
        && copy.peers().copiesOf(copy.identity().shard()).size() >= StoreSpec.REPLICATED
        && logIsPurged();
  }

  /**
   * A log that is less purged than the data, as after a restore from a scrubbed backup, would bring
   * erased bytes back into it. Once the log has caught up it stays so, since it is purged first.
   */
  private boolean logIsPurged() throws IOException {
    logIsPurged =
        logIsPurged
            || new PurgeMark(copy.layout().writes())
                .read()
                .containsAll(HistoryTag.without(new PurgeMark(copy.data().current()).read()));
    return logIsPurged;
  }
}
