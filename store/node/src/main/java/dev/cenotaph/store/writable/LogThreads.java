package dev.cenotaph.store.writable;

import dev.cenotaph.core.Loop;
import dev.cenotaph.core.ThreadLoop;
import dev.cenotaph.protocol.rpc.NetworkThread;
import dev.cenotaph.store.log.LogEnvironment;
import dev.cenotaph.store.log.LogSizes;
import java.security.SecureRandom;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.LongConsumer;

/** The threads on which one opening of a log is written. */
public final class LogThreads implements AutoCloseable {
  /** A node with more logs lets them share threads. A disk gains little from more syncs at once. */
  private static final int MOST_WRITERS = 32;

  /** The process's writers, each with the number of its open logs. It is its own lock. */
  private static final Map<NetworkThread, Integer> WRITERS = new LinkedHashMap<>();

  private final NetworkThread network = leastBusyWriter();
  private final ThreadLoop writer = ThreadLoop.sharing(network.executor());
  private final ThreadLoop preparer = new ThreadLoop("log-prepare");

  private static NetworkThread leastBusyWriter() {
    synchronized (WRITERS) {
      if (WRITERS.size() < MOST_WRITERS && !WRITERS.containsValue(0)) {
        WRITERS.put(new NetworkThread("log"), 0);
      }
      NetworkThread chosen =
          Collections.min(WRITERS.entrySet(), Map.Entry.comparingByValue()).getKey();
      WRITERS.merge(chosen, 1, Integer::sum);
      return chosen;
    }
  }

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
    synchronized (WRITERS) {
      WRITERS.merge(network, -1, Integer::sum);
    }
  }
}
