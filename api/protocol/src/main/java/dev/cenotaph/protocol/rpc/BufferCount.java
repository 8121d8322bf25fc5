package dev.cenotaph.protocol.rpc;

import dev.cenotaph.protocol.capacity.ClientConnection;
import dev.cenotaph.protocol.capacity.ResourcePool;

/** What one connection has read of unfinished messages. It is not thread-safe. */
final class BufferCount implements AutoCloseable {
  /** Counting in whole steps keeps ordinary traffic away from the pool's lock. */
  private static final int STEP_BYTES = 32 << 10;

  private final ClientConnection connection;
  private final ResourcePool.Claim claim;
  private long steps;

  BufferCount(ResourcePool pool, ClientConnection connection) {
    this.connection = connection;
    claim = pool.claim(connection, connection);
  }

  /** A call that has been opened and still lacks its one request is unfinished too. */
  void set(long bytes, int unfinishedCalls) {
    long held = bytes + (long) unfinishedCalls * CallCosts.CALL_BYTES;
    long now = connection.isTrusted() ? 0 : held / STEP_BYTES;
    if (now != steps) {
      steps = now;
      claim.buffer(now * STEP_BYTES);
    }
  }

  @Override
  public void close() {
    claim.close();
  }
}
