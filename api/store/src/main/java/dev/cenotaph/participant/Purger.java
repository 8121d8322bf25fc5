package dev.cenotaph.participant;

import dev.cenotaph.core.Positions;
import java.io.IOException;

/** Removes from a node's files the bytes that sweeps leave behind. Backups are left alone. */
public interface Purger {
  /**
   * When this returns, nothing of a row swept before the call (its value, its key, or terms made
   * from them) is left in the node's data or log. However it fails, or whenever it crashes, it
   * costs no other row, no replica's position and no ability to restore or roll forward.
   *
   * <p>It blocks, perhaps for many minutes, alongside writes and sweeps, so it needs a thread of
   * its own. One runs at a time, and only once the node has served. After a failure it is simply
   * called again. It throws {@link java.util.concurrent.CancellationException} if the throttle
   * does, or if the store is closing.
   *
   * @param swept erasures whose sweeps had finished before the call; they become {@link #purged}
   */
  void purge(Positions swept, Tombstones tombstones, Throttle throttle) throws IOException;

  /**
   * The {@code swept} positions of the last purge of the files now present. The answer survives a
   * restart. A restore, a reseed or an older copy of the log brings old bytes back, and must bring
   * back the older answer too. Any thread may call.
   */
  Positions purged() throws IOException;

  /**
   * About how many bytes a purge would write, or 0 if that is not known. A large store is purged
   * earlier and faster, to meet its deadline. It may block.
   */
  default long bytes() throws IOException {
    return 0;
  }
}
