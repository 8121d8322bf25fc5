package dev.cenotaph.participant;

import java.io.IOException;
import java.util.Optional;

/**
 * An engine whose rows are kept by another process, such as a database server.
 *
 * <p>A sweep waits only for the writes that its own incarnation admitted. One that an earlier
 * incarnation sent may still be in the network or the server, and would land after the count.
 *
 * <p>Building the engine must change nothing in the store, because a standby does that too.
 */
public interface RemoteEngine extends Engine {
  /**
   * Makes this engine the store's only writer. It is the first call of an incarnation, and is made
   * again only if it fails.
   *
   * <p>When it returns, whatever an engine that called it earlier has sent or will send has either
   * taken effect or never will: a write, a sweep, a commit, fences, a lease or its revocation. Such
   * calls throw from then on. {@link #progress} then gives what is stored now. It must not wait for
   * the earlier process, which may be paused, and should leave a running lease alone.
   *
   * <p>Keep an owner number with the data. Raise it here, and compare it in every transaction that
   * changes anything, under a lock that raising it takes exclusively. Take a new number at each
   * call, so that a call which arrives late lets nobody back in.
   */
  void shutOutEarlierWriters() throws IOException;

  /**
   * Whether {@link #shutOutEarlierWriters} found data that may lack rows which the store once had.
   * No later erasure then says that nothing was found. Any thread may call, and it must not block.
   */
  default boolean mayHaveLostRows() {
    return false;
  }

  @Override
  default Optional<RemoteEngine> asRemote() {
    return Optional.of(this);
  }
}
