package dev.cenotaph.store;

import java.util.List;

/**
 * Takes one shard's writes, for as long as the copy that gave it out stays primary. After that it
 * turns every write away, even if the copy leads again. So a stream that keeps one writer never has
 * a later write stored ahead of an earlier one that its client must send again.
 */
public interface ShardWriter {
  /**
   * Checks ids, shard and size, passes the gate, and logs. Accepted writes apply in the order
   * submitted. The list must not be empty, and must not change afterwards.
   */
  void write(List<Write> writes, Outcomes outcomes);
}
