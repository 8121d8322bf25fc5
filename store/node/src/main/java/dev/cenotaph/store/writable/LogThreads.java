package dev.cenotaph.store.writable;

import dev.cenotaph.core.Loop;
import dev.cenotaph.core.ThreadLoop;
import dev.cenotaph.protocol.rpc.NetworkThread;
import dev.cenotaph.store.log.LogEnvironment;
import dev.cenotaph.store.log.LogSizes;
import java.security.SecureRandom;
import java.util.function.LongConsumer;

/** The threads on which one opening of a log is written. */
public final class LogThreads implements AutoCloseable {
  private final NetworkThread network = new NetworkThread("log");
  private final ThreadLoop writer = new ThreadLoop(network.executor());
  private final ThreadLoop preparer = new ThreadLoop("log-prepare");

  public LogEnvironment environment(Loop rounds, long segmentBytes, LongConsumer syncNanos) {
    return new LogEnvironment(
        rounds,
        writer,
        preparer,
        new SecureRandom(),
        LogSizes.withSegmentsOf(segmentBytes),
        syncNanos);
  }

  /** The writer's thread, on which a follower also reads its primary's frames. */
  NetworkThread network() {
    return network;
  }

  /** Commits the records that are waiting, and stops. */
  @Override
  public void close() {
    writer.close();
    preparer.close();
  }
}
